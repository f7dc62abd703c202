// Compare-and-swaps that compete for one word, under the fault simulator's faults.
#include <gtest/gtest.h>

#include "sim/faults/faults.h"
#include "sim/snapshot_programs.h"

namespace ff::sim {
namespace {

// Each swap offers a new value in place of one that was read, which is its parent. At most one
// child of a value may win, so the values that are ever read must form one line of descent.
class Descent {
 public:
  std::uint32_t offer(std::uint32_t parent) {
    offers_.push_back({offers_[parent].depth + 1});
    return offers_.size() - 1;
  }
  // After a success the word has moved on, whichever swap won.
  void note_answer(std::uint32_t value, ff_status status) {
    if (status == FF_OK) least_depth_ = std::max(least_depth_, offers_[value].depth);
    offers_[value].is_refused = status != FF_OK && status != FF_WRITE_UNKNOWN;
  }
  // `least` is what least_depth() gave when the read began.
  void note_read(std::uint32_t value, std::size_t least) {
    if (value >= offers_.size()) fail(FF_INTERNAL, "nobody offered {}", value);
    const std::size_t depth = offers_[value].depth;
    if (depth == line_.size()) line_.push_back(value);
    if (line_[depth] != value) fail(FF_INTERNAL, "both {} and {} won", line_[depth], value);
    if (depth < least) fail(FF_INTERNAL, "{} was read after it had been replaced", value);
    least_depth_ = std::max(least_depth_, depth);
  }

  [[nodiscard]] std::size_t least_depth() const { return least_depth_; }
  [[nodiscard]] std::size_t losers() const { return offers_.size() - line_.size(); }
  [[nodiscard]] bool has_refused_winner() const {
    return std::ranges::any_of(line_, [&](auto value) { return offers_[value].is_refused; });
  }

 private:
  struct Offer {
    std::size_t depth = 0;
    bool is_refused = false;
  };

  std::vector<Offer> offers_{Offer{}};  // By value. The word begins as 0.
  std::vector<std::uint32_t> line_{0};
  std::size_t least_depth_ = 0;
};

// It reads the word and tries to replace what it found, again and again.
class Swapper final : public SourceUser {
 public:
  Swapper(Stage& stage, NodeHost& node, const RegionInfo& region, Descent& descent,
          std::uint64_t seed)
      : SourceUser(stage, node, {&region, 1}, seed), key_{region.id, 0}, descent_(descent) {}

 private:
  enum class Phase : std::uint8_t { kToRead, kReading, kToSwap, kSwapping };

  void on_agent_lost(Nanos /*now*/) override { phase_ = Phase::kToRead; }

  void act(Nanos now, Nanos clock) override {
    due_ = now + spread(random_, kMillisecond, 50 * kMillisecond);
    const Nanos timeout_ns = spread(random_, 20 * kMillisecond, 2 * kSecond);
    if (phase_ == Phase::kToSwap) return swap(clock, timeout_ns);
    if (phase_ != Phase::kToRead) return;
    phase_ = Phase::kReading;
    least_depth_ = descent_.least_depth();
    job_->read(0, key_, timeout_ns);
  }

  void swap(Nanos clock, Nanos timeout_ns) {
    phase_ = Phase::kSwapping;
    const std::array values{value_, descent_.offer(value_)};
    value_ = values.back();
    const Bytes both = std::as_bytes(std::span(values));
    std::vector<std::byte> patches;
    append_head(patches, BlockHead{.bytes = sizeof(PatchHead) + sizeof values});
    append_head(patches,
                PatchHead{0, sizeof values, patch_checksum(key_, PatchOp::kSwap, 0, both)});
    patches.insert(patches.end(), both.begin(), both.end());
    batches_.write(*job_, {.key = key_, .deadline = clock + timeout_ns}, PatchOp::kSwap, patches,
                   clock);
  }

  void complete(std::uint64_t /*token*/, ff_status status, Bytes data) override {
    if (!stage_.excuses(status, false)) fail(status, "status {}", static_cast<int>(status));
    if (std::exchange(phase_, Phase::kToRead) == Phase::kSwapping) {
      descent_.note_answer(value_, status);
      stage_.marks["swaps in doubt"] += status == FF_WRITE_UNKNOWN ? 1 : 0;
    } else if (status == FF_OK) {
      value_ = read_head<std::uint32_t>(data);
      descent_.note_read(value_, least_depth_);
      phase_ = Phase::kToSwap;
    }
  }

  BlockKey key_;
  Descent& descent_;
  Batches batches_;
  Phase phase_ = Phase::kToRead;
  std::uint32_t value_ = 0;  // The last that it read or offered.
  std::size_t least_depth_ = 0;
};

void run_swap_trial(std::uint64_t seed, Marks& marks) {
  Random random(seed);
  Stage stage({.world = {.seed = random(),
                         .delay_ns = kMillisecond,
                         .jitter_ns = 2 * kMillisecond,
                         .straggler_odds = 50,
                         .straggle_ns = 100 * kMillisecond},
               .servers = random.between(2, 4),
               .nodes = 3,
               .shards = 2},
              nullptr);
  stage.regions.push_back(stage.create_region(RegionKind::kShared));  // For faults to replace.
  const RegionInfo region = stage.create_region(RegionKind::kShared);
  Descent descent;
  std::deque<Swapper> swappers;
  for (NodeHost& node : stage.cluster.nodes) {
    swappers.emplace_back(stage, node, region, descent, random());
  }
  Faults faults(stage, random());
  faults.run_for(4 * kSecond);
  faults.repair_all();
  const std::size_t wanted = descent.least_depth() + 10;
  EXPECT_TRUE(stage.cluster.run_until([&] { return descent.least_depth() >= wanted; },
                                      10 * kMillisecond, 60 * kSecond));
  EXPECT_FALSE(descent.has_refused_winner());
  marks["swaps that won"] += descent.least_depth();
  marks["swaps that lost"] += descent.losers();
  marks["swaps in doubt"] += stage.marks["swaps in doubt"];
}

TEST(Swaps, OfOneValueHaveOneWinnerUnderRandomFaults) {
  Marks marks;
  for (std::uint64_t seed = 1; seed <= 50; ++seed) {
    SCOPED_TRACE(seed);
    ASSERT_NO_THROW(run_swap_trial(seed, marks));
  }
  for (const auto& [name, times] : marks) {
    EXPECT_GT(times, 0) << name;
    RecordProperty(name, std::to_string(times));
  }
}

}  // namespace
}  // namespace ff::sim
