// A primary's block is damaged while it has a write that no other copy has yet.
#include <gtest/gtest.h>

#include "sim/scripted_job.h"

namespace ff::sim {
namespace {

class DamageUnderAWrite : public testing::Test {
 protected:
  DamageUnderAWrite() { EXPECT_EQ(job_.write(0, {0, 77}), FF_OK); }

  [[nodiscard]] const ShardConfig& shard() const { return cluster_.map().shards[0]; }
  ServerHost& backup() { return cluster_.servers[shard().backup]; }
  void damage() { flip_a_bit(primary_, 0, {region_.id, 0}, 8); }
  // The fill stalls.
  void begin_move() {
    const ServerId drained = shard().backup;
    cluster_.control.edit([&](ClusterMap& next) { next.servers[drained].draining = true; });
    ASSERT_TRUE(cluster_.await([&] { return shard().filling; }));
    backup().host().stall(primary_.host().id(), Lane::kBulk);
    cluster_.wait(100 * kMillisecond);
    cluster_.control.set_store_down(true);  // So the fill is never recorded.
  }
  // The backup misses an add, and is replaced. One that still waits for its seed is applied later.
  ServerHost& strand_an_add(bool is_held = false) {
    ServerHost& sound = backup();
    sound.host().stall(primary_.host().id(), Lane::kDemand);
    const auto add = job_.start_add({0}, 1);
    cluster_.wait(kMillisecond);
    damage();
    sound.host().set_paused(true);
    cluster_.wait(400 * kMillisecond);
    cluster_.control.set_store_down(false);
    EXPECT_EQ(job_.await(add).status == FF_OK, is_held);
    cluster_.wait(3 * kSecond);
    while (primary_.host().open_links() != 0) primary_.host().reset_a_link();
    return sound;
  }
  void bring_back(ServerHost& sound) {
    sound.host().set_paused(false);
    cluster_.wait(100 * kMillisecond);
    sound.host().release(primary_.host().id(), Lane::kDemand);
  }
  void expect_repaired(std::uint64_t counter) {
    cluster_.wait(3 * kSecond);
    EXPECT_EQ(job_.read(0), (ScriptedJob::Answer{FF_OK, {counter, 77}}));
  }

  ScriptedCluster cluster_{{.servers = 4, .shards = 1}};
  RegionInfo region_ = ScriptedJob::shared_region(cluster_, 1);
  ScriptedJob job_{cluster_, 0, region_};
  ServerHost& primary_ = cluster_.servers[shard().primary];
};

TEST_F(DamageUnderAWrite, IsRepairedFromAFillingBackupThatTookAnEarlierOne) {
  begin_move();
  ASSERT_EQ(job_.add(0, 5), FF_OK);
  ServerHost& sound = strand_an_add();
  bring_back(sound);
  sound.host().release(primary_.host().id(), Lane::kBulk);
  expect_repaired(5);
}

TEST_F(DamageUnderAWrite, IsRepairedThoughAFillingBackupThatHadPulledTheBlockIsReplaced) {
  begin_move();
  backup().host().release(primary_.host().id(), Lane::kBulk);
  cluster_.wait(100 * kMillisecond);
  bring_back(strand_an_add(/*is_held=*/true));
  expect_repaired(1);
}

TEST_F(DamageUnderAWrite, IsRepairedFromAReplacedBackupThatHasRestarted) {
  cluster_.control.edit([](ClusterMap& next) { next.shards[0].epoch = next.epoch; });
  cluster_.wait(kSecond);
  ServerHost& sound = strand_an_add();
  sound.host().stall(primary_.host().id(), Lane::kBulk);
  bring_back(sound);
  const SavedData saved = sound.save();
  ASSERT_EQ(saved.map->shards, cluster_.map().shards);
  sound.stop(true);
  sound.host().release(primary_.host().id(), Lane::kBulk);
  sound.start(&saved);
  expect_repaired(0);
}

TEST_F(DamageUnderAWrite, IsRepairedThoughThatWriteOvertakesTheSoundCopy) {
  ScriptedJob reader(cluster_, 1, region_);
  Host& node = cluster_.nodes[1].host();
  const HostId primary = primary_.host().id();
  damage();
  node.stall(primary, Lane::kDemand);
  const auto read = reader.start_read(0);
  cluster_.wait(kMillisecond);
  backup().host().stall(primary, Lane::kDemand);
  const auto add = job_.start_add({0}, 1);
  cluster_.wait(kMillisecond);
  primary_.host().stall(backup().host().id(), Lane::kBulk);
  node.release(primary, Lane::kDemand);
  cluster_.wait(kMillisecond);
  backup().host().release(primary, Lane::kDemand);
  EXPECT_EQ(job_.await(add).status, FF_OK);
  primary_.host().release(backup().host().id(), Lane::kBulk);
  EXPECT_EQ(reader.await(read), (ScriptedJob::Answer{FF_OK, {1, 77}}));
}

// The primary has given the block a new epoch, and the whole copy is lost with its link.
TEST_F(DamageUnderAWrite, IsRepairedFromABackupThatHasTheSameBytesUnderAnOlderEpoch) {
  Host& primary = primary_.host();
  primary.stall(backup().host().id(), Lane::kDemand);
  const std::array adds{job_.start_add({0}, 1), job_.start_add({0}, 1)};
  cluster_.wait(kMillisecond);
  backup().host().stall(primary.id(), Lane::kDemand);
  cluster_.control.edit([](ClusterMap& next) { next.shards[0].epoch = next.epoch; });
  cluster_.wait(100 * kMillisecond);
  damage();
  while (backup().host().open_links() != 0) backup().host().reset_a_link();
  while (primary.open_links() != 0) primary.reset_a_link();
  backup().host().release(primary.id(), Lane::kDemand);
  primary.release(backup().host().id(), Lane::kDemand);
  for (const auto add : adds) EXPECT_EQ(job_.await(add).status, FF_OK);
  expect_repaired(2);
}

TEST_F(DamageUnderAWrite, ThatWasNeverFinishedGivesWayToTheNewPrimarysCopy) {
  ServerHost& sound = backup();
  sound.host().stall(primary_.host().id(), Lane::kDemand);
  job_.timeout_ns = 20 * kMillisecond;
  EXPECT_EQ(job_.add(0, 1), FF_WRITE_UNKNOWN);
  job_.timeout_ns = 2 * kSecond;
  cluster_.control.edit([](ClusterMap& next) {
    std::swap(next.shards[0].primary, next.shards[0].backup);
    next.shards[0].epoch = next.epoch;
  });
  cluster_.wait(100 * kMillisecond);
  sound.host().release(primary_.host().id(), Lane::kDemand);
  damage();
  const SavedData saved = primary_.save();
  primary_.stop(true);
  primary_.start(&saved);
  cluster_.wait(3 * kSecond);
  ASSERT_TRUE(shard().is_full_copy(saved.map->shards[0].backup));
  sound.stop(true);
  expect_repaired(0);
}

// A primary of 0.2.0 seeded nothing, so its save can have a version of an epoch in which the backup
// only pulled the block.
TEST_F(DamageUnderAWrite, IsRepairedFromAFillingBackupThatOnlyPulledTheBlock) {
  constexpr std::uint32_t kBlocks = 128;  // Two pulls.
  ScriptedJob later(cluster_, 0, ScriptedJob::shared_region(cluster_, kBlocks));
  for (std::uint32_t block = 0; block < kBlocks; ++block) ASSERT_EQ(later.add(block, 1), FF_OK);
  backup().stop(true);
  ASSERT_TRUE(cluster_.run_until([&] { return shard().filling; }, kMicrosecond, kSecond));
  const auto has_pulled = [&] { return backup().server()->coverage()[0].filled != BlockKey{}; };
  ASSERT_TRUE(cluster_.run_until(has_pulled, kMicrosecond, kSecond));
  SavedData saved = primary_.save();
  primary_.stop(true);
  SavedData::Block& block = saved.blocks.front();
  ASSERT_EQ(block.copy.key, (BlockKey{region_.id, 0}));
  block.copy.version = {shard().epoch, block.copy.version.sequence + 1};
  block.copy.doubtful = true;
  ++block.copy.crc;
  primary_.start(&saved);
  expect_repaired(0);
}

}  // namespace
}  // namespace ff::sim
