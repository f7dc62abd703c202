// The fence of an append's writes, under the fault simulator's faults. See spec/appends.pml.
#include <gtest/gtest.h>

#include "sim/faults/faults.h"
#include "sim/snapshot_programs.h"

namespace ff::sim {
namespace {

// One word, which a claimant and then its successor write, each with a higher number than the last.
struct Row {
  RegionInfo region;
  std::uint32_t number = 0;
  Nanos free_at = kNever;  // By the world's clock. kNever while it has no claim.
  std::size_t checks = 0;
};

class RowWriter : public SourceUser {
 public:
  RowWriter(Stage& stage, std::size_t node, Row& row, std::uint64_t seed)
      : SourceUser(stage, stage.cluster.nodes[node], {&row.region, 1}, seed), row_(row) {}

 protected:
  static constexpr Nanos kTimeoutNs = 2 * kSecond;

  void write(std::uint32_t number, Nanos fence, Nanos clock) {
    const BlockKey key{row_.region.id, 0};
    const Bytes bytes = std::as_bytes(std::span(&number, 1));
    std::vector<std::byte> patch;
    append_patch(patch, 0, 0, bytes, patch_checksum(key, PatchOp::kSet, 0, bytes));
    is_waiting_ = true;
    batches_.write(*job_, {.key = key, .deadline = clock + kTimeoutNs, .fence = fence},
                   PatchOp::kSet, patch, clock);
  }
  void on_agent_lost(Nanos now) override {
    is_waiting_ = false;
    due_ = now + 2 * stage_.cluster.options.timing.lease_ns;
  }

  Row& row_;
  bool is_waiting_ = false;

 private:
  Batches batches_;
};

// It may be paused between its claim and its write.
class Claimant final : public RowWriter {
 public:
  using RowWriter::RowWriter;

 private:
  void act(Nanos now, Nanos clock) override {
    if (is_waiting_) return;
    if (fence_ != kNever) return write(number_, std::exchange(fence_, kNever), clock);
    if (row_.free_at != kNever) return;
    const Nanos term_ns = spread(random_, 20 * kMillisecond, 200 * kMillisecond);
    number_ = ++row_.number;
    fence_ = clock + term_ns;
    row_.free_at = now + term_ns + term_ns / 20;
    due_ = now + spread(random_, kMillisecond, 2 * term_ns);
  }
  void complete(std::uint64_t /*token*/, ff_status status, Bytes /*data*/) override {
    is_waiting_ = false;
    ++stage_.marks[status == FF_OK ? "in time" : "fenced off"];
  }

  std::uint32_t number_ = 0;
  Nanos fence_ = kNever;
};

// It waits out the term, writes the row, and a little later must still find its own number there.
class Successor final : public RowWriter {
 public:
  using RowWriter::RowWriter;

 private:
  void act(Nanos now, Nanos clock) override {
    if (is_waiting_ || now < row_.free_at) return;
    if (!has_written_) return write(++row_.number, kNever, clock);
    is_waiting_ = true;
    job_->read(0, {row_.region.id, 0}, kTimeoutNs);
  }
  void complete(std::uint64_t /*token*/, ff_status status, Bytes data) override {
    is_waiting_ = false;
    if (status != FF_OK) return;
    has_written_ = !has_written_;
    if (has_written_) {
      due_ = node_.host().now() + 200 * kMillisecond;
      return;
    }
    EXPECT_EQ(read_head<std::uint32_t>(data), row_.number);
    ++row_.checks;
    row_.free_at = kNever;
  }

  bool has_written_ = false;
};

void run_fence_trial(std::uint64_t seed, Marks& marks) {
  SCOPED_TRACE(seed);
  Random random(seed);
  Stage stage({.world = {.seed = random(),
                         .delay_ns = kMillisecond,
                         .straggler_odds = 20,
                         .straggle_ns = 150 * kMillisecond},
               .shards = 2,
               .max_drift_ppm = 10'000},
              nullptr);
  stage.regions.push_back(stage.create_region(RegionKind::kShared));  // For faults to replace.
  Row row{stage.create_region(RegionKind::kShared)};
  Claimant claimant(stage, 0, row, random());
  Successor successor(stage, 1, row, random());
  Faults faults(stage, random());
  faults.run_for(4 * kSecond);
  faults.repair_all();
  const std::size_t wanted = row.checks + 5;
  EXPECT_TRUE(stage.cluster.run_until([&] { return row.checks >= wanted; }, 10 * kMillisecond,
                                      60 * kSecond));
  for (const char* name : {"in time", "fenced off"}) marks[name] += stage.marks[name];
}

TEST(AppendFence, KeepsALateWriteFromItsSuccessorsRowUnderRandomFaults) {
  Marks marks;
  for (std::uint64_t seed = 1; seed <= 50 && !HasFailure(); ++seed) run_fence_trial(seed, marks);
  for (const auto& [name, times] : marks) EXPECT_GT(times, 0) << name;
}

}  // namespace
}  // namespace ff::sim
