#include <gtest/gtest.h>

#include "known_issue.h"
#include "protocol/state_layout.h"
#include "server/lone_server.h"
#include "server/payment.h"

namespace ff {
namespace {

constexpr BlockKey kRows{1, 0};
constexpr BlockKey kStates{2, 1};

RegionShape shape_of(std::uint64_t size_bytes, ByteLayout layout) {
  return {size_bytes, static_cast<std::uint32_t>(layout.block_bytes()),
          static_cast<std::uint32_t>(layout.first_block_bytes())};
}

Stepping stepping_of(const StepTerms& terms, const StateLayout& state) {
  return {terms, kStates.region, shape_of(state.size_bytes(), state.bytes()), state.extents()};
}

void expect_states_beside_rows(const StepTerms& terms, std::uint64_t first_byte) {
  const std::uint64_t rows = 3 * kExtentBlocks * kBlockBytes / terms.row_bytes();
  const std::uint64_t size_bytes = first_byte + rows * terms.row_bytes();
  const ByteLayout layout = ByteLayout::for_rows(terms.row_bytes(), size_bytes);
  const RegionShape shape = shape_of(size_bytes, layout);
  const StateLayout state = StateLayout::of({.size_bytes = size_bytes,
                                             .block_bytes = shape.block_bytes,
                                             .first_block_bytes = shape.first_block_bytes},
                                            first_byte, terms)
                                .value();
  ASSERT_TRUE(state.extents().is_sound());
  for (std::uint64_t row = 0; row < rows; ++row) {
    const std::uint64_t at = first_byte + row * terms.row_bytes();
    const std::uint32_t block = layout.block_of(at);
    const std::int64_t offset = state.first_byte() + row * state_stride(terms);
    ASSERT_EQ(BlockStates(shape, stepping_of(terms, state), block).find(layout.within_block(at)),
              offset);
    ASSERT_EQ(state.extents().of(state.bytes().block_of(offset)), block / kExtentBlocks);
  }
}

TEST(StateLayout, AServerFindsEachStateWhereAReaderDoes) {
  for (const StepRule rule : {StepRule::kAdagrad, StepRule::kRowWiseAdagrad, StepRule::kAdam}) {
    for (const std::uint32_t columns : {1, 3, 64, 100, 333, 683, 1021, 1031, 2039, 2048}) {
      for (const std::uint64_t first_byte : {0, 128, 4096, 9000}) {
        expect_states_beside_rows({rule, PatchOp::kAddFloat16, 0, columns}, first_byte);
      }
    }
  }
}

// Stored states have no padding, so only the widths that could never be stored may have any.
TEST(StateLayout, EveryWidthHasOneAndOnlyLargePrimesArePadded) {
  for (const StepRule rule : {StepRule::kAdagrad, StepRule::kAdam}) {
    std::size_t padded = 0;
    for (std::uint32_t columns = 256; columns <= 2048; ++columns) {
      const StepTerms terms{rule, PatchOp::kAddFloat16, 0, columns};
      expect_states_beside_rows(terms, 0);
      padded += state_stride(terms) != terms.state_bytes() ? 1 : 0;
    }
    EXPECT_EQ(padded, 137);  // The primes from 1,031 to 2,039.
  }
}

class Steps : public testing::Test, protected LoneServer {
 protected:
  // Of Adagrad with a gradient of ones, so the state counts the steps.
  void step(std::uint32_t columns = 2, std::size_t offset = 0, BlockKey key = kRows) {
    const std::vector gradient(columns, 1.0F);
    const Bytes bytes = std::as_bytes(std::span(gradient));
    const StepTerms terms{.rule = StepRule::kAdagrad, .columns = columns, .rate = 1};
    std::vector<std::byte> buffer;
    Write write = write_of(++id_, key, offset, bytes, 1, buffer);
    auto patch = read_head<PatchHead>(Bytes(buffer).subspan(sizeof(BlockHead)));
    patch.crc = patch_checksum(key, write.op = PatchOp::kStep, offset, bytes);
    std::memcpy(&buffer[sizeof(BlockHead)], &patch, sizeof patch);
    write.write.slot = id_;
    const RegionInfo table{.size_bytes = key.block * kBlockBytes + 1024};
    write.stepping = {stepping_of(terms, StateLayout::of(table, 0, terms).value())};
    tell(kWriter, write);
    run_for();
  }
  std::span<std::byte> bytes_of(BlockKey key) {
    return server.store().frames().writable(server.store().find(0, key)->frame);
  }
  float steps() { return read_head<float>(bytes_of(kStates)); }
  std::size_t debt_bytes() { return server.store().next(0, kRows).value().debts.size(); }
  void take_second_map(const ClusterMap& map) {
    tell(kWriter, update_to(map));
    tell(kWriter, Renew{.map_epoch = 2, .node = 1});
    tell(kSharer, Renew{.map_epoch = 2, .node = 2});
  }
  const Answer& ask_for_state(Epoch map_epoch = 1) {
    return read(gather_of(kStates.region, std::array{piece_at(kStates.block)}, session, map_epoch));
  }
  // Under that map.
  std::optional<float> steps_read() {
    const Answer& answer = ask_for_state(2);
    return answer.has(0) ? std::optional(read_head<float>(answer.bytes)) : std::nullopt;
  }

 private:
  std::uint32_t id_ = 0;
};

TEST_F(Steps, TheStateIsOwedUntilTheRowIsCommitted) {
  step();
  read(gather_of(kRows.region, std::array{piece_at(0)}, session));
  step();
  step();
  step(/*columns=*/4);  // Its debt would overlap the others.
  EXPECT_EQ(steps(), 1);
  EXPECT_NE(debt_bytes(), 0);
  confirm();
  EXPECT_EQ(steps(), 3);
  EXPECT_EQ(debt_bytes(), 0);
}

TEST_F(Steps, AFreshStateIsZerosThoughTheServersZerosAreDamaged) {
  std::ranges::fill(server.store().frames().writable(FramePool::kZeros), std::byte{0x40});
  step();
  EXPECT_EQ(steps(), 1);
}

TEST_F(Steps, RowsAloneReplaceNoDamagedBlockThatHasTheirStates) {
  constexpr std::size_t kRowBytes = kBlockBytes / 2;
  write(kRows, 7);
  bytes_of(kRows)[0] ^= std::byte{1};
  std::vector<std::byte> buffer;
  Write rows = write_of(99, kRows, 0, std::vector(kRowBytes, std::byte{5}), 1, buffer);
  rows.shape = {2 * kRowBytes, kRowBytes, kRowBytes};
  rows.has_inline_states = true;
  tell(kWriter, rows);
  run_for();
  EXPECT_EQ(bytes_of(kRows)[kRowBytes], std::byte{7});
}

// See journal/bugs/damage-passes-through-states.md.
TEST_F(Steps, RowsAloneGiveALostBlockNoFreshStates) {
  constexpr std::size_t kRowBytes = kBlockBytes / 2;
  ClusterMap map = lone_map(2);
  for (ShardConfig& shard : map.shards) shard.lost_below = kRows.region + 1;
  take_second_map(map);
  std::vector<std::byte> buffer;
  Write rows = write_of(99, kRows, 0, std::vector(kRowBytes, std::byte{5}), 1, buffer);
  rows.shape = {2 * kRowBytes, kRowBytes, kRowBytes};
  rows.has_inline_states = true;
  tell(kWriter, rows);
  run_for();
  const std::array states{piece_at(0, kRowBytes, 8)};
  expect_known_issue(
      [&] { EXPECT_FALSE(read(gather_of(kRows.region, states, session, 2)).has(0)); });
}

// The new epoch abandons the second step's commit, and nobody tries that step again.
TEST_F(Steps, NoReaderOfAStateMissesAStepThatAFailureHasLeft) {
  step();
  read(gather_of(kRows.region, std::array{piece_at(0)}, session));
  step();
  take_second_map(lone_map(2, /*shard_epoch=*/2));
  EXPECT_NE(steps_read(), 1);
  confirm();
  run_for(100 * kMillisecond);
  EXPECT_EQ(steps_read(), 2);
  EXPECT_EQ(debt_bytes(), 0);
}

TEST_F(Steps, AStateIsCorruptWhileTheRowOfItsUnfinishedStepIs) {
  step();
  read(gather_of(kRows.region, std::array{piece_at(0)}, session));
  step();
  bytes_of(kRows)[5] ^= std::byte{1};
  take_second_map(lone_map(2, /*shard_epoch=*/2));
  confirm();
  run_for(100 * kMillisecond);
  const std::array pieces{piece_at(kStates.block)};
  EXPECT_EQ(read(gather_of(kStates.region, pieces, session, 2)).gaps.at(0), Reason::kCorrupt);
}

// A payment with nothing to write would drop the debts.
TEST_F(Steps, APaymentFailsIfARepairHasReplacedItsDebtsMeanwhile) {
  read(gather_of(kRows.region, std::array{piece_at(0)}, session));
  step();
  const BlockCopy copy = server.store().next(0, kRows).value();
  BlockDebts debts;
  debts.replace(0, kRows, std::as_bytes(std::span(copy.debts)));
  const PaidBlock block{{kRows.block}, copy.version.sequence};
  Payment payment{.paid = {kRows.region, kStates.region, {block}}};
  EXPECT_FALSE(payment.patches(debts, {2 * kBlockBytes}, {}));
  debts.make_due(kRows, block.sequence);
  EXPECT_FALSE(payment.patches(debts, {2 * kBlockBytes}, {}).value().empty());
}

// A rebuild brings a new map for every few shards.
TEST_F(Steps, AMapThatLeavesAShardAloneWithholdsNoneOfItsStates) {
  step();
  read(gather_of(kRows.region, std::array{piece_at(0)}, session));
  step();
  take_second_map(lone_map(2));
  // A state in arrears would be refused. This read waits for the step's own payment.
  const Answer& answer = ask_for_state(2);
  EXPECT_TRUE(answer.gaps.empty());
  confirm();
  confirm();
  ASSERT_TRUE(answer.has(0));
  EXPECT_EQ(read_head<float>(answer.bytes), 2);
  EXPECT_EQ(server.counters().doubts_settled, 0);
}

TEST_F(Steps, AReadOfAStateWaitsForNoStepThatCameAfterIt) {
  read(gather_of(kRows.region, std::array{piece_at(0)}, session));
  step();
  const Answer& answer = ask_for_state();
  step();
  confirm();
  confirm();
  ASSERT_TRUE(answer.has(0));
  EXPECT_EQ(read_head<float>(answer.bytes), 1);
  confirm();
  confirm();
  EXPECT_EQ(steps(), 2);
}

TEST_F(Steps, AStateMayBeOwedMoreThanItsBlockCanCount) {
  constexpr std::size_t kSteps = Block::kMostUnpaidSteps + 10;
  read(gather_of(kRows.region, std::array{piece_at(0)}, session));
  for (std::size_t count = 0; count < kSteps; ++count) step();
  EXPECT_EQ(server.store().find(0, kStates)->unpaid_steps, Block::kMostUnpaidSteps);
  confirm();
  EXPECT_EQ(steps(), kSteps);
  EXPECT_TRUE(ask_for_state().has(0));
}

TEST_F(Steps, ArrearsArePaidAFewAtATime) {
  constexpr std::uint32_t kDebtors = 100;
  for (std::uint32_t block = 0; block < kDebtors; ++block) {
    ask(gather_of(kRows.region, std::array{piece_at(block)}, session));
    run_for();
    step(2, 0, {kRows.region, block});
  }
  take_second_map(lone_map(2, /*shard_epoch=*/2));
  run_for(1);
  EXPECT_LT(server.counters().doubts_settled, kDebtors / 2);
  run_for();
  EXPECT_EQ(server.counters().doubts_settled, kDebtors);
  run_for(kSecond);
  for (std::uint32_t block = 0; block < kDebtors; ++block) {
    ASSERT_TRUE(server.store().next(shard_of(block), {kRows.region, block}).value().debts.empty())
        << block;
  }
}

TEST(LongWrites, AreAppliedAFewHundredBlocksAtATime) {
  constexpr std::uint32_t kBlocks = 2000;
  LoneServer lone(2 * kBlocks);
  std::vector<std::byte> patches;
  Write write;
  for (std::uint32_t block = 0; block < kBlocks; ++block) {
    std::vector<std::byte> patch;
    write = write_of(1, {kRows.region, block}, 0, std::array{std::byte{1}}, 1, patch);
    patches.insert(patches.end(), patch.begin(), patch.end());
  }
  write.shape = {kBlocks * kBlockBytes};
  write.patches = {patches};
  lone.tell(LoneServer::kWriter, write, Lane::kBulk);
  for (std::size_t turn = 0; turn < kBlocks && lone.acknowledged_writes == 0; ++turn) {
    const std::size_t before = lone.server.store().size();
    lone.run_for(1);
    ASSERT_LE(lone.server.store().size() - before, 512);
  }
  EXPECT_EQ(lone.acknowledged_writes, 1);
  EXPECT_EQ(lone.server.store().size(), kBlocks);
}

TEST_F(Steps, NoCacheKeepsAStateWhosePaymentHasFailed) {
  read(gather_of(kStates.region, std::array{piece_at(kStates.block)}, session));
  read(gather_of(kRows.region, std::array{piece_at(0)}, session));
  step();
  for (std::uint32_t block = 0; block < 256; ++block) write({3, block}, 1);  // Until it is full.
  confirm();
  ASSERT_NE(debt_bytes(), 0);
  EXPECT_EQ(invalidations.back().region, kStates.region);
}

TEST_F(Steps, ARowThatIsGivenBackAfterALossBringsWhatItOwes) {
  step();
  read(gather_of(kRows.region, std::array{piece_at(0)}, session));
  step();
  std::vector<std::pair<BlockCopy, std::vector<std::byte>>> saved;
  for (const BlockKey key : {kRows, kStates}) {
    const BlockCopy copy = server.store().next(0, key).value();
    saved.emplace_back(copy, std::vector(copy.data.begin(), copy.data.end()));
  }
  ClusterMap map = lone_map(2, /*shard_epoch=*/2);
  map.shards[0].reset_epoch = map.in_force = 2;
  map.shards[0].lost_below = 3;
  map.shards[0].eras = {{.end = 2}, {}};
  take_second_map(map);
  run_for(20 * kSecond);
  ASSERT_EQ(server.store().size(), 0);
  for (auto& [copy, data] : saved) {
    copy.data = data;
    tell(kWriter, Salvage{.reset_epoch = 2, .era_end = 2, .block = copy});
  }
  run_for(kSecond);
  tell(kSharer, Renew{.map_epoch = 2, .node = 2});
  EXPECT_EQ(steps_read(), 2);
}

TEST_F(Steps, NoneIsBuiltOnADamagedRow) {
  step();
  step();
  bytes_of(kRows)[5] ^= std::byte{1};
  step();
  EXPECT_EQ(steps(), 2);
}

TEST_F(Steps, NoneIsBuiltOnADamagedState) {
  step();
  bytes_of(kStates)[5] ^= std::byte{1};
  step();
  EXPECT_EQ(read_head<float>(bytes_of(kRows)), -1);
}

// The row's block is new, so the state's sector is the last whose sum the first step checks.
TEST_F(Steps, NoneIsBuiltOnAStateThatWasDamagedWhileItsPaymentWaited) {
  write(kStates, 0);
  read(gather_of(kStates.region, std::array{piece_at(kStates.block, 0, 64)}, /*session=*/0));
  read(gather_of(kRows.region, std::array{piece_at(0)}, session));
  step();
  bytes_of(kStates)[11] ^= std::byte{0x40};
  confirm();
  step(2, /*offset=*/8);
  EXPECT_EQ(read_head<float>(bytes_of(kRows)), -1);
  EXPECT_EQ(read_head<float>(bytes_of(kRows).subspan(8)), 0);
}

TEST_F(Steps, NoneReachesPastItsBlockOrItsState) {
  step(2, kBlockBytes - 4);
  step(2, 1024);
  EXPECT_EQ(server.store().size(), 0);
}

}  // namespace
}  // namespace ff
