// A read is the first to meet damage in a primary's copy.
#include <gtest/gtest.h>

#include "base/checksum.h"
#include "sim/scripted_job.h"

namespace ff::sim {
namespace {

using Answer = ScriptedJob::Answer;

class DamagedRead : public testing::Test {
 protected:
  DamagedRead() {
    EXPECT_EQ(writer_.write(0, {0, 77}), FF_OK);
    damage(&ShardConfig::primary);
  }

  ServerHost& host_of(ServerId ShardConfig::*copy) {
    return cluster_.servers[cluster_.map().shards[0].*copy];
  }
  void damage(ServerId ShardConfig::*copy) { flip_a_bit(host_of(copy), 0, {region_.id, 0}, 8); }

  ScriptedCluster cluster_{{.servers = 3, .nodes = 2, .shards = 1}};
  RegionInfo region_ = ScriptedJob::shared_region(cluster_, 1);
  ScriptedJob writer_{cluster_, 0, region_};
  ScriptedJob reader_{cluster_, 1, region_};
};

TEST_F(DamagedRead, IsAnsweredFromTheSoundBackup) {
  EXPECT_EQ(reader_.read(0), (Answer{FF_OK, {0, 77}}));
}

TEST_F(DamagedRead, HasTheUpdatesThatWereMadeSinceTheDamage) {
  EXPECT_EQ(writer_.add(0, 5), FF_OK);
  EXPECT_EQ(reader_.read(0), (Answer{FF_OK, {5, 77}}));
}

TEST_F(DamagedRead, RepairsThePrimary) {
  reader_.read(0);
  host_of(&ShardConfig::backup).stop(true);
  ASSERT_TRUE(cluster_.await_whole());
  EXPECT_EQ(writer_.read(0), (Answer{FF_OK, {0, 77}}));
}

TEST(DamagedReadOfTwoServers, WaitsWhileTheBackupIsDown) {
  ScriptedCluster cluster({.servers = 2, .nodes = 1, .shards = 1});
  const RegionInfo region = ScriptedJob::shared_region(cluster, 1);
  ScriptedJob job(cluster, 0, region);
  ASSERT_EQ(job.add(0, 77), FF_OK);
  const ShardConfig shard = cluster.map().shards[0];
  flip_a_bit(cluster.servers[shard.primary], 0, {region.id, 0}, 8);
  cluster.servers[shard.backup].host().set_paused(true);
  cluster.wait(kSecond);
  const auto read = job.start_read(0);
  cluster.wait(kSecond / 2);
  cluster.servers[shard.backup].host().set_paused(false);
  EXPECT_EQ(job.await(read), (Answer{FF_OK, {77}}));
}

TEST_F(DamagedRead, FailsIfTheBackupIsDamagedToo) {
  damage(&ShardConfig::backup);
  EXPECT_EQ(reader_.read(0).status, FF_CORRUPT);
}

// The second answer is damaged on its own account, as in memory that keeps failing.
TEST_F(DamagedRead, OutlastsMoreDamageJustAfterTheRepair) {
  const auto is_sound = [&] {
    const auto block = host_of(&ShardConfig::primary).server()->store().next(0, {region_.id, 0});
    return block && checksum(block->key, block->data) == block->crc;
  };
  const auto read = reader_.start_read(0);
  ASSERT_TRUE(cluster_.run_until(is_sound, kMicrosecond, kSecond));
  damage(&ShardConfig::primary);
  EXPECT_EQ(reader_.await(read), (Answer{FF_OK, {0, 77}}));
}

// Of two servers, so that the backup is not replaced.
class DamagedSealedRead : public testing::Test {
 protected:
  DamagedSealedRead() {
    RegionInfo region = ScriptedJob::shared_region(cluster_, 1);
    EXPECT_EQ(ScriptedJob(cluster_, 0, region).write(0, {0, 77}), FF_OK);
    cluster_.nodes[0].stop(true);
    region.kind = RegionKind::kSealed;
    region.writable = false;
    region.sealed_epoch = cluster_.map().epoch;
    key_ = {region.id, 0};
    region_ = region;
    reader_.emplace(cluster_, 1, region);
    flip_a_bit(cluster_.servers[shard_.primary], 0, key_, 8);
  }

  ScriptedCluster cluster_{{.servers = 2, .nodes = 3, .shards = 1}};
  ShardConfig shard_ = cluster_.map().shards[0];
  ServerHost& backup_ = cluster_.servers[shard_.backup];
  BlockKey key_;
  RegionInfo region_;
  std::optional<ScriptedJob> reader_;
};

TEST_F(DamagedSealedRead, WaitsWhileTheBackupIsDown) {
  const SavedData saved = backup_.save();
  backup_.stop(true);
  cluster_.wait(kSecond);
  const auto read = reader_->start_read(0);
  cluster_.wait(kSecond / 2);
  backup_.start(&saved);
  EXPECT_EQ(reader_->await(read), (Answer{FF_OK, {0, 77}}));
}

// The primary refuses the block, and its other answers show that it is not silent.
TEST_F(DamagedSealedRead, GoesToTheBackupWhileThePrimaryCantBeRepaired) {
  ServerHost& primary = cluster_.servers[shard_.primary];
  cluster_.control.set_store_down(true);
  primary.host().stall(backup_.host().id(), Lane::kBulk);
  constexpr std::size_t kNode = 2;  // Odd ones begin with the backup.
  ASSERT_EQ(ScriptedJob(cluster_, kNode, region_).read(0), (Answer{FF_OK, {0, 77}}));
  ScriptedJob busy(cluster_, kNode, ScriptedJob::shared_region(cluster_, 4096));
  ScriptedJob second(cluster_, kNode, region_);
  const auto refusals = [&] { return primary.host().traffic().messages[Message(Gap{}).index()]; };
  cluster_.wait(cluster_.options.timing.lease_ns / 2);  // A refusal silences it until it is heard.
  const auto before = refusals();
  const auto read = second.start_read(0);
  ASSERT_TRUE(cluster_.run_until([&] { return refusals() != before; }, kMicrosecond, kSecond));
  for (std::uint32_t block = 0; block < 4096 && !second.is_done(read); ++block) {
    busy.start_read(block);
    cluster_.wait(7 * kMicrosecond);
  }
  EXPECT_TRUE(second.is_done(read));
  EXPECT_EQ(second.await(read), (Answer{FF_OK, {0, 77}}));
}

TEST_F(DamagedSealedRead, FailsIfTheBackupIsDamagedToo) {
  flip_a_bit(backup_, 0, key_, 8);
  EXPECT_EQ(reader_->read(0).status, FF_CORRUPT);
}

}  // namespace
}  // namespace ff::sim
