// A write reaches no second server, and its block is then damaged. All that is left of the block is
// what the others had before.
#include <gtest/gtest.h>

#include "base/checksum.h"
#include "sim/scripted_job.h"

namespace ff::sim {
namespace {

using Answer = ScriptedJob::Answer;

// Whether the block was written before, and whether its primary restarts once it is damaged.
class StrandedWrite : public testing::TestWithParam<std::tuple<bool, bool>> {
 protected:
  StrandedWrite() {
    if (std::get<0>(GetParam())) before_ = {0, 77};
    EXPECT_EQ(job_.write(std::get<0>(GetParam()) ? 0 : 1, {0, 77}), FF_OK);
  }

  [[nodiscard]] const ShardConfig& shard() const { return cluster_.map().shards[0]; }
  void new_epoch() {
    cluster_.control.edit([](ClusterMap& next) { next.shards[0].epoch = next.epoch; });
  }
  // Servers then hear nothing from the primary, and what it has sent them is lost at `reconnect`.
  void cut_primary() {
    for (ServerHost& server : cluster_.servers) {
      if (&server == &primary_) continue;
      for (const Lane lane : {Lane::kDemand, Lane::kBulk})
        server.host().stall(primary_.host().id(), lane);
    }
  }
  void reconnect() {
    for (ServerHost& server : cluster_.servers) {
      while (server.host().open_links() != 0) server.host().reset_a_link();
    }
    for (ServerHost& server : cluster_.servers) {
      if (&server == &primary_) continue;
      for (const Lane lane : {Lane::kDemand, Lane::kBulk})
        server.host().release(primary_.host().id(), lane);
    }
  }
  void fail_to_add() {
    job_.timeout_ns = 20 * kMillisecond;
    EXPECT_NE(job_.add(0, 1), FF_OK);
    job_.timeout_ns = 2 * kSecond;
  }
  void damage() {
    flip_a_bit(primary_, 0, {region_.id, 0}, 8);
    if (!std::get<1>(GetParam())) return;
    const SavedData saved = primary_.save();
    primary_.stop(true);
    primary_.start(&saved);
  }
  void expect_repaired() {
    cluster_.wait(5 * kSecond);
    Answer answer = job_.read(0);
    EXPECT_LE(answer.row[0], 1);
    answer.row[0] = 0;
    EXPECT_EQ(answer, (Answer{FF_OK, before_}));
  }

  ScriptedCluster cluster_{{.servers = 3, .nodes = 1, .shards = 1}};
  RegionInfo region_ = ScriptedJob::shared_region(cluster_, 2);
  ScriptedJob job_{cluster_, 0, region_};
  ServerHost& primary_ = cluster_.servers[shard().primary];
  ScriptedJob::Row before_{};
};

TEST_P(StrandedWrite, ToAFillingBackupLeavesTheOldBackupsCopyGood) {
  cut_primary();
  const ServerId drained = shard().backup;
  cluster_.control.edit([&](ClusterMap& next) { next.servers[drained].draining = true; });
  ASSERT_TRUE(cluster_.await([&] { return shard().filling; }));
  cluster_.wait(20 * kMillisecond);
  fail_to_add();
  new_epoch();
  cluster_.wait(20 * kMillisecond);
  damage();
  reconnect();
  expect_repaired();
}

TEST_P(StrandedWrite, ToABackupThatNeverSawTheEpochLeavesItsCopyGood) {
  ServerHost& backup = cluster_.servers[shard().backup];
  const SavedData saved = backup.save();
  backup.host().set_paused(true);
  new_epoch();
  cluster_.wait(20 * kMillisecond);
  cut_primary();
  fail_to_add();
  backup.stop(true);
  ASSERT_TRUE(cluster_.await([&] { return shard().filling; }));
  damage();
  reconnect();
  ASSERT_TRUE(cluster_.await_whole());
  backup.start(&saved);
  expect_repaired();
}

// The patches are gone with their epoch, and a read has the block replicated in the next.
TEST_P(StrandedWrite, IsUndoneIfItsBlockIsDamagedWhileItIsSettled) {
  cut_primary();
  fail_to_add();
  new_epoch();
  cluster_.wait(20 * kMillisecond);
  reconnect();
  cluster_.wait(kSecond);
  ASSERT_EQ(job_.add(1, 1), FF_OK);
  cut_primary();
  job_.start_read(0);
  cluster_.wait(20 * kMillisecond);
  damage();
  reconnect();
  expect_repaired();
}

TEST_P(StrandedWrite, IsMadeAgainFromItsPatches) {
  cut_primary();
  fail_to_add();
  damage();
  reconnect();
  expect_repaired();
}

class StrandedRepair : public StrandedWrite {
 protected:
  static bool is_sound_at(ServerHost& host) {
    bool is_sound = true;
    host.server()->for_each_block(
        0, [&](const BlockCopy& copy) { is_sound &= checksum(copy.key, copy.data) == copy.crc; });
    return is_sound;
  }
  void fail_to_write_and_damage() {
    job_.timeout_ns = 20 * kMillisecond;
    EXPECT_NE(job_.write(0, {1, 77}), FF_OK);
    job_.timeout_ns = 2 * kSecond;
    new_epoch();
    cluster_.wait(20 * kMillisecond);
    damage();
    reconnect();
  }
};

// A damaged block can't be seeded.
TEST_P(StrandedRepair, LeavesTheOldBackupsCopyGoodIfTheBlockIsDamagedAgain) {
  cut_primary();
  const ServerId drained = shard().backup;
  cluster_.control.edit([&](ClusterMap& next) { next.servers[drained].draining = true; });
  ASSERT_TRUE(cluster_.await([&] { return shard().filling; }));
  cluster_.wait(20 * kMillisecond);
  damage();
  fail_to_write_and_damage();
  expect_repaired();
}

// Here the second flip can't undo the first.
TEST_P(StrandedRepair, LeavesItGoodIfAnotherBitIsDamaged) {
  cut_primary();
  const ServerId drained = shard().backup;
  cluster_.control.edit([&](ClusterMap& next) { next.servers[drained].draining = true; });
  ASSERT_TRUE(cluster_.await([&] { return shard().filling; }));
  cluster_.wait(20 * kMillisecond);
  flip_a_bit(primary_, 0, {region_.id, 0}, 9);
  fail_to_write_and_damage();
  expect_repaired();
}

// The write can't wait for a server that may be dead.
TEST_P(StrandedRepair, LeavesItGoodIfTheOldBackupIsDown) {
  ServerHost& backup = cluster_.servers[shard().backup];
  const SavedData saved = backup.save();
  flip_a_bit(primary_, 0, {region_.id, 0}, 9);
  backup.stop(true);
  cluster_.wait(3 * kSecond);
  cut_primary();
  fail_to_write_and_damage();
  backup.start(&saved);
  expect_repaired();
}

// The primary's block has an unfinished write, which the repair undoes.
TEST_P(StrandedRepair, LeavesItGoodIfTheBlockIsRepairedDuringAMove) {
  cut_primary();
  fail_to_add();
  const ServerId old_backup = shard().backup;
  ServerHost& old_host = cluster_.servers[old_backup];
  cluster_.control.edit([&](ClusterMap& next) {
    ShardConfig& config = next.shards[0];
    config.base_epoch = std::exchange(config.epoch, next.epoch);
    config.bases = {old_backup};
    config.backup = 3 - config.primary - old_backup;
    config.filling = true;
  });
  const Epoch epoch = shard().epoch;
  cluster_.wait(20 * kMillisecond);
  flip_a_bit(primary_, 0, {region_.id, 0}, 9);
  while (old_host.host().open_links() != 0) old_host.host().reset_a_link();
  for (const Lane lane : {Lane::kDemand, Lane::kBulk})
    old_host.host().release(primary_.host().id(), lane);
  job_.start_read(0);
  ASSERT_TRUE(cluster_.await([&] { return is_sound_at(primary_); }));
  ASSERT_EQ(shard().epoch, epoch);
  damage();
  new_epoch();
  cluster_.wait(20 * kMillisecond);
  for (const Lane lane : {Lane::kDemand, Lane::kBulk})
    old_host.host().stall(primary_.host().id(), lane);
  reconnect();
  expect_repaired();
}

// The old primary's version is the higher one, and nothing but the fill looks at it.
TEST_P(StrandedRepair, AnOldPrimaryThatIsFilledGivesUpItsDamagedBlock) {
  cut_primary();
  fail_to_add();
  cluster_.control.edit([](ClusterMap& next) {
    ShardConfig& config = next.shards[0];
    config.epoch = next.epoch;
    std::swap(config.primary, config.backup);
    config.filling = true;
  });
  cluster_.wait(20 * kMillisecond);
  damage();
  reconnect();
  ASSERT_TRUE(cluster_.await_whole());
  cluster_.servers[shard().primary].stop(true);
  expect_repaired();
}

INSTANTIATE_TEST_SUITE_P(Written, StrandedRepair, testing::Values(std::tuple(true, false)));
INSTANTIATE_TEST_SUITE_P(Any, StrandedWrite, testing::Combine(testing::Bool(), testing::Bool()));

}  // namespace
}  // namespace ff::sim
