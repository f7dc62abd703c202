// Steps at a primary and its backup, whose tasks are prepared and handed back in a random order.
#include <gtest/gtest.h>

#include "base/random.h"
#include "protocol/codec.h"
#include "protocol/state_layout.h"
#include "protocol/step_rules.h"
#include "server/gathers.h"
#include "server/server.h"

namespace ff {
namespace {

// One end of the link between the two. It has the test for its agent.
class CopyHost : Network {
 public:
  static constexpr LinkId kAgent = 1;
  static constexpr LinkId kPeer = 2;

  explicit CopyHost(ServerId id)
      : server({.id = id, .entry = {.incarnation = kIncarnation + id, .capacity_blocks = 1024}},
               *this) {
    server.set_writes_apart();
    const ShardConfig shard{.epoch = 1, .primary = 0, .backup = 1};
    tell(update_to({.epoch = 1,
                    .servers = {{.incarnation = kIncarnation, .up = true},
                                {.incarnation = kIncarnation + 1, .up = true}},
                    .shards = std::vector(kShards, shard)}));
    tell(Renew{.map_epoch = 1, .node = 1});
  }

  void tell(const Message& message) { server.on_message(kAgent, Lane::kBulk, message, now_); }
  // Takes what the other has sent, and then moves one task on.
  void take_turn(CopyHost& other, Random& random) {
    now_ += kMicrosecond;
    for (const auto& [lane, frame] : std::exchange(other.frames, {})) {
      server.on_message(kPeer, lane, decode(frame), now_);
    }
    for (const Lane lane : {Lane::kDemand, Lane::kBulk}) server.advance(lane, now_);
    auto& [task, is_prepared] = threads_[random.below(threads_.size())];
    if (task == nullptr) {
      task = server.take_task(now_);
      is_prepared = false;
    } else if (!std::exchange(is_prepared, true)) {
      task->prepare();
    } else {
      server.finish_task(*std::exchange(task, nullptr), now_);
    }
  }

  Server server;
  std::vector<std::pair<Lane, std::vector<std::byte>>> frames;  // For the other.
  std::size_t sent_bytes = 0;
  std::uint64_t acknowledged = 0;

 private:
  void send(LinkId link, Lane lane, const Message& message) override {
    if (const auto* written = std::get_if<Written>(&message); written != nullptr) {
      acknowledged += written->refusals.empty() ? 1 : 0;
    }
    if (link != kPeer) return;
    std::string head;
    const Bytes payload = encode(message, head);
    std::vector<std::byte>& frame = frames.emplace_back(lane, std::vector<std::byte>()).second;
    for (const Bytes part : {Bytes(std::as_bytes(std::span(head))), payload}) {
      frame.insert(frame.end(), part.begin(), part.end());
    }
    sent_bytes += frame.size();
  }
  LinkId connect(const std::string& /*address*/) override { return kPeer; }
  void close(LinkId /*link*/) override {}
  WireLoad wire(Nanos /*now*/) override { return {}; }

  Nanos now_ = kSecond;
  std::array<std::pair<Task*, bool>, 4> threads_{};
};

class TwoCopies : public testing::TestWithParam<std::tuple<StepRule, PatchOp>> {
 protected:
  static constexpr RegionId kTable = 1;
  static constexpr std::uint32_t kTableBlocks = 100;
  static constexpr std::size_t kVectors = 20;

  void send_vectors() {
    std::vector<std::byte> bytes;
    for (float& number : vectors_) {
      append_head(bytes, number = static_cast<float>(random_.below(2001)) / 1000 - 1);
    }
    append_head(bytes, vectors_checksum(bytes));
    primary_.tell(BagGradients{++batch_, 0, {bytes}});
  }

  // Appends a patch for it, and takes the step on the test's own copy.
  void step_row_at(std::uint32_t block, std::uint16_t offset, std::vector<std::byte>& patches) {
    std::vector<VectorNumber> list(random_.below(4) == 0 ? 3 : 1);
    std::vector<float> gradient(terms_.columns);
    for (VectorNumber& number : list) {
      number = static_cast<VectorNumber>(random_.below(kVectors));
      for (std::size_t at = 0; at < gradient.size(); ++at) {
        gradient[at] += vectors_[number * gradient.size() + at];
      }
    }
    const Bytes sum = std::as_bytes(std::span(gradient));
    const Bytes given = batch_ != 0 ? std::as_bytes(std::span(std::as_const(list))) : sum;
    append_head(patches, PatchHead{offset, static_cast<std::uint16_t>(given.size()),
                                   patch_checksum({kTable, block}, PatchOp::kStep, offset, given)});
    patches.insert(patches.end(), given.begin(), given.end());
    std::byte* const bytes = expected_[block].data();
    step_row(terms_, sum.data(), bytes + offset,
             states_ ? bytes + states_.offset_for(offset, rows_end_) : nullptr);
  }

  // Of one row in each of about half of the blocks.
  void step(std::size_t row) {
    std::vector<std::byte> all;
    for (std::uint32_t block = 0; block < kTableBlocks; block += random_.between(1, 3)) {
      std::vector<std::byte> own;
      step_row_at(block, static_cast<std::uint16_t>(row * terms_.row_bytes()), own);
      BlockPatches{{block, 1, shard_of(block), static_cast<std::uint16_t>(own.size())}, own}
          .append_to(all);
      outcome_bytes_ += terms_.row_bytes() + terms_.state_bytes();
    }
    ++writes_;
    primary_.tell(Write{.write = {writes_, static_cast<std::uint32_t>(row)},
                        .region = kTable,
                        .shape = {kTableBlocks * rows_end_, rows_end_, rows_end_},
                        .term = {kNever, kNever},
                        .origin = {.alive_at = kNever},  // So no agent need be asked.
                        .op = PatchOp::kStep,
                        .stepping = {{.terms = terms_,
                                      .state = states_ ? kTable + 1 : 0,
                                      .inline_states = states_,
                                      .bags = batch_}},
                        .patches = {all}});
  }

  // Its writes are of different rows of the same blocks, so their order changes nothing.
  void take_round(const std::function<void()>& meddle = [] {}) {
    for (std::size_t row = 0; row < 5; ++row) step(row);
    for (int turn = 0; turn < 100'000 && primary_.acknowledged < writes_; ++turn) {
      primary_.take_turn(backup_, random_);
      meddle();
      backup_.take_turn(primary_, random_);
    }
    ASSERT_EQ(primary_.acknowledged, writes_);
  }

  void expect_right_copies() {
    for (const CopyHost* host : {&primary_, &backup_}) {
      for (std::uint32_t block = 0; block < kTableBlocks; ++block) {
        const BlockCopy copy = host->server.store().next(shard_of(block), {kTable, block}).value();
        ASSERT_TRUE(std::ranges::equal(copy.data, expected_[block])) << block;
        ASSERT_EQ(copy.crc, checksum(copy.key, copy.data));
      }
    }
  }
  [[nodiscard]] std::uint64_t whole_blocks() const {
    return primary_.server.counters().whole_blocks_replicated;
  }

  const StepTerms terms_{
      std::get<0>(GetParam()), std::get<1>(GetParam()), 0, 64, 0.01, 1e-8, 0.9, 0.999};
  const InlineStates states_ = inline_states_for(terms_);
  const std::uint32_t rows_end_ = states_ ? table_layout_for(states_).block_bytes() : kBlockBytes;
  Random random_{1};
  CopyHost primary_{0};
  CopyHost backup_{1};
  std::size_t outcome_bytes_ = 0;

 private:
  std::vector<float> vectors_ = std::vector(kVectors * terms_.columns, 0.5F);
  std::vector<std::array<std::byte, kBlockBytes>> expected_{kTableBlocks};
  std::uint32_t batch_ = 0;
  std::uint64_t writes_ = 0;
};

TEST_P(TwoCopies, StepsThatWerePreparedOnOneVersionAllCount) {
  for (int round = 0; round < 20; ++round) take_round();
  expect_right_copies();
  EXPECT_EQ(whole_blocks(), 0);
}

TEST_P(TwoCopies, EachVectorGoesToTheBackupOnce) {
  for (int round = 0; round < 20; ++round) {
    send_vectors();
    take_round();
  }
  expect_right_copies();
  EXPECT_EQ(whole_blocks(), 0);
  EXPECT_LT(primary_.sent_bytes, outcome_bytes_ * 2 / 3);
}

// A vector that is damaged on its way spoils all the later rows that list it, too.
TEST_P(TwoCopies, ABackupKeepsNothingThatDiffersFromThePrimarys) {
  const auto damage = [&] {
    for (auto& [lane, frame] : primary_.frames) {
      const Message message = decode(frame);
      const auto* copy = std::get_if<ReplicatePatches>(&message);
      if (copy == nullptr || copy->op != PatchOp::kStep) continue;
      frame.end()[-static_cast<std::ptrdiff_t>(random_.between(1, copy->patches.size()))] ^=
          std::byte{0x40};
    }
  };
  for (int round = 0; round < 20; ++round) {
    if (round >= 10) send_vectors();
    take_round(damage);
  }
  expect_right_copies();
  EXPECT_GT(whole_blocks(), 0);
}

INSTANTIATE_TEST_SUITE_P(
    Rules, TwoCopies,
    testing::Combine(testing::Values(StepRule::kSgd, StepRule::kAdagrad, StepRule::kRowWiseAdagrad,
                                     StepRule::kAdam),
                     testing::Values(PatchOp::kAddFloat32, PatchOp::kAddBfloat16)));

}  // namespace
}  // namespace ff
