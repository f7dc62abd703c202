// A server dies while the map shows it as down, and its last heartbeat brings it back into the map.
#include <gtest/gtest.h>

#include "controller/transitions.h"
#include "known_issue.h"
#include "sim/scripted_job.h"

namespace ff::sim {
namespace {

// The one shard is on a primary and a backup, and the third server is idle.
class SecondLoss : public testing::Test {
 protected:
  SecondLoss() { EXPECT_EQ(cluster_.write(key_, 7), FF_OK); }

  void suspect(ServerId id) {
    cluster_.control.edit([&](ClusterMap& next) {
      next = repair(cluster_.map(), {.up = {{id, false}}});
    });
  }

  // The idle server has just answered the map that shows it as down.
  void crash_two_and_expect_no_loss() {
    ASSERT_TRUE(cluster_.await(
        [&] { return cluster_.servers[idle_].server()->map()->epoch == cluster_.map().epoch; }));
    cluster_.wait(kMillisecond);
    cluster_.servers[idle_].stop(false);
    cluster_.wait(800 * kMicrosecond);
    ASSERT_FALSE(cluster_.map().servers[idle_].up);
    ASSERT_TRUE(cluster_.is_whole());
    cluster_.servers[shard_.primary].stop(false);
    cluster_.servers[shard_.backup].host().set_paused(true);
    suspect(shard_.backup);
    ASSERT_TRUE(cluster_.await([&] { return cluster_.map().servers[idle_].up; }));

    cluster_.servers[idle_].start(nullptr);
    cluster_.servers[shard_.primary].start(nullptr);
    cluster_.wait(kSecond);
    cluster_.servers[shard_.backup].host().set_paused(false);
    ASSERT_TRUE(cluster_.await_whole());
    EXPECT_EQ(cluster_.map().shards[0].reset_epoch, 0);
    EXPECT_EQ(cluster_.read(key_), (ScriptedCluster::Answer{FF_OK, 7}));
  }

  ScriptedCluster cluster_{{.servers = 3, .shards = 1, .store_delay_ns = 20 * kMillisecond}};
  BlockKey key_{cluster_.open_region(1), 0};
  ShardConfig shard_ = cluster_.map().shards[0];
  ServerId idle_ = 3 - shard_.primary - shard_.backup;
};

TEST_F(SecondLoss, IsSafeWhileTheFirstServerIsFalselyShownAsDown) {
  suspect(idle_);
  crash_two_and_expect_no_loss();
}

TEST_F(SecondLoss, IsSafeWhileTheFirstServersJoinIsOnItsWay) {
  cluster_.servers[idle_].stop(true);
  cluster_.wait(kSecond);
  cluster_.servers[idle_].start(nullptr);
  crash_two_and_expect_no_loss();
}

// Here the first fault is a flipped bit.
TEST_F(SecondLoss, IsSafeOnceNothingIsDegradedAfterDamageThatNobodyReads) {
  flip_a_bit(cluster_.servers[shard_.backup], 0, key_, 0);
  cluster_.wait(60 * kSecond);
  ASSERT_TRUE(cluster_.await_whole());
  cluster_.servers[shard_.primary].stop(false);
  cluster_.servers[shard_.primary].start(nullptr);
  cluster_.wait(5 * kSecond);
  EXPECT_EQ(cluster_.read(key_), (ScriptedCluster::Answer{FF_OK, 7}));
}

// See journal/bugs/flip-just-before-a-loss.md.
TEST_F(SecondLoss, IsSafeAtOnceAfterDamage) {
  flip_a_bit(cluster_.servers[shard_.backup], 0, key_, 0);
  cluster_.servers[shard_.primary].stop(false);
  cluster_.servers[shard_.primary].start(nullptr);
  cluster_.wait(5 * kSecond);
  const ScriptedCluster::Answer answer = cluster_.read(key_);
  EXPECT_EQ(answer.status, FF_CORRUPT);
  expect_known_issue([&] { EXPECT_EQ(answer, (ScriptedCluster::Answer{FF_OK, 7})); });
}

}  // namespace
}  // namespace ff::sim
