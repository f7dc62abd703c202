// Whoever has seen a row's step must find that step in its state too.
#include <gtest/gtest.h>

#include "sim/faults/step_ledger.h"
#include "sim/scripted_job.h"

namespace ff::sim {
namespace {

constexpr std::uint32_t kBlockRows = kShortBlockBytes / sizeof(StepLedger::Row);
constexpr std::uint32_t kStateBlocks =
    kExtentBlocks * kBlockRows * sizeof(float) / kShortBlockBytes;

// Two blocks of rows, whose states lie in one block.
class OwedState : public testing::Test {
 protected:
  OwedState() { trainer.attachment().open(state); }

  RegionInfo create_table() {
    RegionInfo info = ScriptedJob::shared_region(cluster, 1);
    info.block_bytes = info.first_block_bytes = kShortBlockBytes;
    info.size_bytes = 2 * kShortBlockBytes;
    return info;
  }
  RegionInfo create_state() {
    RegionInfo info = table;
    info.id = cluster.create_region();
    info.hashed_as = info.state_of = table.id;
    info.extents = {kStateBlocks, 1 + kStateBlocks};
    return info;
  }
  // Of each block's first row.
  ScriptedJob::Ticket start_step(const std::vector<std::uint32_t>& blocks) {
    const Bytes gradient = std::as_bytes(std::span(StepLedger::kGradient));
    std::vector<std::byte> patches;
    for (const std::uint32_t block : blocks) {
      append_patch(patches, block, 0, gradient,
                   patch_checksum({table.id, block}, PatchOp::kStep, 0, gradient));
    }
    return trainer.start_section({{.region = table.id,
                                   .op = PatchOp::kStep,
                                   .state = state.full_id(),
                                   .terms = StepLedger::kTerms},
                                  patches});
  }
  static float steps_in(const ScriptedJob::Answer& state_block, std::uint32_t block) {
    EXPECT_EQ(state_block.status, FF_OK);
    const Bytes bytes = std::as_bytes(std::span(state_block.row));
    return read_head<float>(bytes.subspan(sizeof(float) * kBlockRows * block));
  }
  ServerHost& primary() { return cluster.servers[cluster.map().shards[0].primary]; }
  // The third node hears of no invalidation, and its lease runs on.
  void deafen() { cluster.nodes[2].host().stall(primary().host().id(), Lane::kDemand); }
  bool has_cached_state(ScriptedJob& job) {
    ShortBlock block;
    const auto sighting = job.attachment().copy({state.id, 1}, block);
    return sighting && job.attachment().confirm(*sighting, cluster.nodes[2].host().clock());
  }

  ScriptedCluster cluster{{.servers = 2, .nodes = 3, .shards = 1}};
  RegionInfo table = create_table();
  RegionInfo state = create_state();
  ScriptedJob trainer{cluster, 0, table};
  ScriptedJob rows{cluster, 1, table};
  ScriptedJob states{cluster, 1, state};
};

// The step's other block waits for a sharer, and so does its payment.
TEST_F(OwedState, IsNotServedBehindARowThatIsCommitted) {
  ASSERT_EQ(trainer.await(start_step({0, 1})).status, FF_OK);
  const ScriptedJob::Answer before = rows.read(0);
  ScriptedJob sharer{cluster, 2, table};
  ASSERT_EQ(sharer.read(1).status, FF_OK);
  deafen();
  start_step({1});
  const auto step = start_step({0, 1});
  cluster.wait(kMillisecond);
  ASSERT_NE(rows.read(0), before);
  ASSERT_FALSE(trainer.is_done(step));
  EXPECT_EQ(steps_in(states.read(1), 0), 2);
}

// The second step must wait too, though the first has told the state's sharer already.
TEST_F(OwedState, IsInNoCacheOnceItsRowCanBeRead) {
  ScriptedJob sharer{cluster, 2, state};
  ASSERT_EQ(steps_in(sharer.read(1), 0), 0);
  cluster.wait(kMillisecond);
  ASSERT_TRUE(has_cached_state(sharer));
  deafen();
  start_step({0});
  start_step({1});
  cluster.wait(kMillisecond);
  ASSERT_NE(rows.read(1).row[0], 0);
  EXPECT_FALSE(has_cached_state(sharer));
}

TEST_F(OwedState, IsReadBesideStepsThatNeverPause) {
  start_step({0});
  cluster.wait(20 * kMicrosecond);
  const auto read = states.start_read(1);
  for (int count = 0; count < 50 && !states.is_done(read); ++count) {
    start_step({0});
    cluster.wait(10 * kMicrosecond);
  }
  ASSERT_TRUE(states.is_done(read));
  EXPECT_GE(steps_in(states.await(read), 0), 1);
}

// The servers stop during a step, and their debts are put as that release saved them.
TEST_F(OwedState, IsPaidBeforeItIsReadAfterAnUpgradeFromRelease030) {
  ScriptedJob sharer{cluster, 2, table};
  ASSERT_EQ(sharer.read(0).status, FF_OK);
  deafen();
  start_step({0});
  cluster.wait(kMillisecond);
  cluster.nodes[0].stop(/*host_stays_up=*/true);
  Attachment& reader = states.attachment();
  reader.agent().close(reader.job(), state.id, cluster.nodes[1].host().clock());
  std::size_t debts = 0;
  for (ServerHost& server : cluster.servers) {
    SavedData saved = server.save();
    for (SavedData::Block& block : saved.blocks) {
      Bytes rest = std::as_bytes(std::span(block.copy.debts));
      auto debt = take_debt(rest);
      if (!debt) continue;
      debt->head.state_block_bytes = 0;
      std::memcpy(block.copy.debts.data(), &debt->head, sizeof debt->head);
      debt->head.crc = debt->checksum();
      std::memcpy(block.copy.debts.data(), &debt->head, sizeof debt->head);
      ++debts;
    }
    server.stop(/*host_stays_up=*/true);
    server.start(&saved);
  }
  ASSERT_EQ(debts, 2);
  rows.timeout_ns = 10 * kSecond;
  ASSERT_NE(rows.read(0).row[0], 0);
  reader.open(state);  // So no agent has been able to tell the length of its blocks.
  EXPECT_EQ(steps_in(states.read(1), 0), 1);
}

}  // namespace
}  // namespace ff::sim
