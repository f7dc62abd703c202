// A program is killed during a write, and its successor writes the same block.
#include <gtest/gtest.h>

#include "sim/scripted_job.h"

namespace ff::sim {
namespace {

class EndedProgram : public testing::Test {
 protected:
  ServerHost& primary() { return cluster.servers[cluster.map().shards[0].primary]; }
  Host& first_node() { return cluster.nodes[0].host(); }
  std::uint64_t questions() { return primary().server()->counters().writes_checked; }

  // The first program's node has been cut off from the primary for so long when it writes.
  std::uint64_t last_value(Nanos cut_ns) {
    set_cut(first_node(), primary().host(), true);
    cluster.wait(cut_ns);
    first.start_write({0}, {1});
    cluster.wait(kMillisecond);
    first.is_killed = true;
    EXPECT_EQ(successor.write(0, {2}), FF_OK);
    set_cut(first_node(), primary().host(), false);
    cluster.wait(kSecond);
    return successor.read(0).row[0];
  }

  std::uint64_t value_after_a_later_add() {
    hold_up();
    first.start_write({0}, {1});
    cluster.wait(kMillisecond);
    first.is_killed = true;
    EXPECT_EQ(successor.add(0, 10), FF_OK);
    let_arrive();
    cluster.wait(kSecond);
    return successor.read(0).row[0];
  }

  // Of 1, by the first program.
  void start_bulk_write() {
    std::vector<std::byte> patches;
    const ScriptedJob::Row row{1};
    const Bytes bytes = std::as_bytes(std::span(row));
    append_patch(patches, 0, 0, bytes, patch_checksum({region.id, 0}, PatchOp::kSet, 0, bytes));
    first.start_section({{.region = region.id, .wants_cache = 1}, patches});
  }
  // What the first node sends waits until `let_arrive`.
  void hold_up() { primary().host().stall(first_node().id(), Lane::kDemand); }
  void let_arrive() { primary().host().release(first_node().id(), Lane::kDemand); }
  // The first program's write of 1 comes after one of 2, and its agent has yet to hear the
  // question.
  ScriptedJob::Ticket start_held_write() {
    hold_up();
    const auto write = first.start_write({0}, {1});
    EXPECT_EQ(successor.write(0, {2}), FF_OK);
    first_node().stall(primary().host().id(), Lane::kDemand);
    let_arrive();
    cluster.wait(kMillisecond);
    EXPECT_EQ(questions(), 1);
    return write;
  }
  // Its agent answers that the program lives, and that answer waits until `let_arrive`.
  void hold_up_the_answer() {
    hold_up();
    first_node().release(primary().host().id(), Lane::kDemand);
    cluster.wait(kMillisecond);
  }

  ScriptedCluster cluster{{.servers = 2, .shards = 1}};
  RegionInfo region = ScriptedJob::shared_region(cluster, 2);
  ScriptedJob first{cluster, 0, region};
  ScriptedJob successor{cluster, 1, region};
};

TEST_F(EndedProgram, ItsWriteThatWaitsForALeaseIsNeverSent) { EXPECT_EQ(last_value(kSecond), 2); }

TEST_F(EndedProgram, ItsWriteThatIsOnItsWayReplacesNoLaterOne) { EXPECT_EQ(last_value(0), 2); }

TEST_F(EndedProgram, ItsWriteReplacesNoLaterAdd) {
  cluster.wait(kSecond);  // So that the add is noted for its whole region.
  EXPECT_GE(value_after_a_later_add(), 10);
}

TEST_F(EndedProgram, ItsWriteReplacesNoLaterAddInARegionThatWasJustOverwritten) {
  EXPECT_EQ(first.write(1, {1}), FF_OK);
  EXPECT_GE(value_after_a_later_add(), 10);
}

TEST_F(EndedProgram, ItsAddLandsOnNoLaterOverwrite) {
  hold_up();
  first.start_add({0}, 1);
  cluster.wait(kMillisecond);
  first.is_killed = true;
  EXPECT_EQ(successor.write(0, {2}), FF_OK);
  let_arrive();
  cluster.wait(kSecond);
  EXPECT_EQ(successor.read(0).row[0], 2);
}

TEST_F(EndedProgram, ALiveOnesAddIsAskedAboutOnlyAfterAnOverwriteOfItsBlock) {
  for (const std::uint32_t block : {1, 0}) {
    hold_up();
    const auto add = first.start_add({0}, 1);
    EXPECT_EQ(successor.add(0, 1), FF_OK);
    EXPECT_EQ(successor.write(block, {10}), FF_OK);
    let_arrive();
    EXPECT_EQ(first.await(add).status, FF_OK);
    EXPECT_EQ(questions(), 1 - block);
  }
  EXPECT_EQ(successor.read(0).row[0], 11);
}

// It was taking a lock, which its successor then frees. So the swap finds what it expects.
TEST_F(EndedProgram, ItsSwapReplacesNoLaterWrite) {
  const std::array<std::uint64_t, 2> free_and_taken{0, 1};
  hold_up();
  first.start_patches(PatchOp::kSwap, std::array{0U}, 0, std::as_bytes(std::span(free_and_taken)));
  cluster.wait(kMillisecond);
  first.is_killed = true;
  EXPECT_EQ(successor.write(0, {0}), FF_OK);
  let_arrive();
  cluster.wait(kSecond);
  EXPECT_EQ(successor.read(0).row[0], 0);
}

TEST_F(EndedProgram, ItsSwapReplacesNoLaterAdd) {
  const std::array<std::uint64_t, 2> free_and_taken{0, 1};
  EXPECT_EQ(first.write(0, {5}), FF_OK);
  hold_up();
  first.start_patches(PatchOp::kSwap, std::array{0U}, 0, std::as_bytes(std::span(free_and_taken)));
  cluster.wait(kMillisecond);
  first.is_killed = true;
  EXPECT_EQ(successor.add(0, std::uint64_t{0} - 5), FF_OK);
  let_arrive();
  cluster.wait(kSecond);
  EXPECT_EQ(successor.read(0).row[0], 0);
}

TEST_F(EndedProgram, ItsWriteIsNotOvertakenOnItsOwnNodesOtherLane) {
  ScriptedJob neighbour{cluster, 0, region};
  primary().host().stall(first_node().id(), Lane::kBulk);
  start_bulk_write();
  cluster.wait(kMillisecond);
  first.is_killed = true;
  EXPECT_EQ(neighbour.write(0, {2}), FF_OK);
  primary().host().release(first_node().id(), Lane::kBulk);
  cluster.wait(kSecond);
  EXPECT_EQ(successor.read(0).row[0], 2);
}

// The first node hears of the swap before either server does.
TEST_F(EndedProgram, ItsWriteReplacesNoneThatTheLastPrimaryTook) {
  Host& next_primary = cluster.servers[cluster.map().shards[0].backup].host();
  const HostId controller = cluster.control.host(0).id();
  const std::array unaware{&primary().host(), &next_primary, &cluster.nodes[1].host()};
  for (Host* host : unaware) {
    for (const HostId from : {controller, first_node().id()}) {
      for (const Lane lane : {Lane::kDemand, Lane::kBulk}) host->stall(from, lane);
    }
  }
  cluster.control.edit([](ClusterMap& map) {
    std::swap(map.shards[0].primary, map.shards[0].backup);
    map.shards[0].epoch = map.epoch;
  });
  ASSERT_TRUE(
      cluster.await([&] { return cluster.nodes[0].agent()->map()->epoch == cluster.map().epoch; }));
  primary().host().stall(first_node().id(), Lane::kBulk);
  start_bulk_write();
  cluster.wait(kMillisecond);
  first.is_killed = true;
  EXPECT_EQ(successor.write(0, {2}), FF_OK);
  for (Host* host : unaware) {
    for (const HostId from : {controller, first_node().id()}) {
      for (const Lane lane : {Lane::kDemand, Lane::kBulk}) host->release(from, lane);
    }
  }
  cluster.wait(10 * kMillisecond);
  primary().host().release(first_node().id(), Lane::kBulk);
  cluster.wait(kSecond);
  EXPECT_EQ(questions(), 1);
  EXPECT_EQ(successor.read(0).row[0], 2);
}

TEST_F(EndedProgram, AWriteThatComesAfterTheQuestionWaitsForTheAnswer) {
  start_held_write();
  hold_up_the_answer();
  first.is_killed = true;
  const auto later = successor.start_write({0}, {3});
  cluster.wait(kMillisecond);
  let_arrive();
  EXPECT_EQ(successor.await(later).status, FF_OK);
  cluster.wait(kSecond);
  EXPECT_EQ(successor.read(0).row[0], 3);
}

TEST_F(EndedProgram, AnAddThatComesAfterTheQuestionNeitherWaitsNorIsReplaced) {
  start_held_write();
  hold_up_the_answer();
  first.is_killed = true;
  const Nanos start = cluster.world.now();
  EXPECT_EQ(successor.add(0, 10), FF_OK);
  EXPECT_LT(cluster.world.now() - start, kMillisecond);
  let_arrive();
  cluster.wait(kSecond);
  EXPECT_EQ(successor.read(0).row[0], 12);
}

TEST_F(EndedProgram, ALiveOnesWriteIsAppliedBesideAddsThatNeverPause) {
  const auto write = start_held_write();
  for (int count = 0; count < 100 && !first.is_done(write); ++count) {
    if (count == 10) first_node().release(primary().host().id(), Lane::kDemand);
    successor.start_add({0}, 0);
    cluster.wait(5 * kMicrosecond);
  }
  ASSERT_TRUE(first.is_done(write));
  EXPECT_EQ(first.await(write).status, FF_OK);
  EXPECT_EQ(questions(), 2);
  EXPECT_EQ(successor.read(0).row[0], 1);
}

TEST_F(EndedProgram, ItsDeadAgentHoldsNoBlock) {
  start_held_write();
  const auto later = successor.start_write({0}, {3});
  cluster.wait(kMillisecond);
  cluster.nodes[0].stop(/*host_stays_up=*/true);
  cluster.wait(kMillisecond);
  EXPECT_TRUE(successor.is_done(later));
  EXPECT_EQ(successor.read(0).row[0], 3);
}

TEST_F(EndedProgram, ItsPausedAgentHoldsABlockForAboutALease) {
  start_held_write();
  first_node().set_paused(true);
  const Nanos start = cluster.world.now();
  EXPECT_EQ(successor.write(0, {3}), FF_OK);
  EXPECT_LE(cluster.world.now() - start, cluster.options.timing.lease_ns * 5 / 4);
}

TEST_F(EndedProgram, NoAgentIsAskedUnlessAnotherProgramHasChangedAWritesBlock) {
  hold_up();
  const std::array tickets{first.start_write({0}, {1}), first.start_write({0}, {2}),
                           first.start_add({0}, 1)};
  EXPECT_EQ(successor.write(1, {3}), FF_OK);
  let_arrive();
  for (const auto ticket : tickets) EXPECT_EQ(first.await(ticket).status, FF_OK);
  for (std::uint64_t turn = 0; turn < 1000; ++turn) {
    EXPECT_EQ((turn % 2 == 0 ? first : successor).write(0, {turn}), FF_OK);
  }
  EXPECT_EQ(questions(), 0);
}

TEST(LargeBatches, OfTwoProgramsInTheirOwnBlocksAreNotAskedAbout) {
  ScriptedCluster cluster{{.servers = 2, .shards = 1, .capacity_blocks = 1 << 20}};
  ServerHost& primary = cluster.servers[cluster.map().shards[0].primary];
  const HostId first_node = cluster.nodes[0].host().id();
  constexpr std::uint32_t kOwnBlocks = 1 << 15;
  const RegionInfo table = ScriptedJob::shared_region(cluster, 2 * kOwnBlocks);
  std::array jobs{ScriptedJob{cluster, 0, table}, ScriptedJob{cluster, 1, table}};
  Random random(1);
  const auto start_batch = [&](std::uint32_t job) {
    std::vector<std::uint32_t> blocks;
    for (std::uint32_t block = 0; block < kOwnBlocks; block += 32) {
      blocks.push_back(job * kOwnBlocks + block + random.below(32));
    }
    return jobs[job].start_write(blocks, {1});
  };
  for (int round = 0; round < 10; ++round) {
    primary.host().stall(first_node, Lane::kBulk);
    const auto late = start_batch(0);
    EXPECT_EQ(jobs[1].await(start_batch(1)).status, FF_OK);
    ASSERT_FALSE(jobs[0].is_done(late));
    primary.host().release(first_node, Lane::kBulk);
    EXPECT_EQ(jobs[0].await(late).status, FF_OK);
  }
  EXPECT_EQ(primary.server()->counters().writes_checked, 0);
}

}  // namespace
}  // namespace ff::sim
