// The controller takes no server's copies away by choice while the others can't do without them.
#include <gtest/gtest.h>

#include "controller/room.h"
#include "sim/scripted_cluster.h"

namespace ff::sim {
namespace {

void fail_once_in_one_rack(ScriptedCluster& cluster, ShardId shard) {
  cluster.on_map = [shard](const ClusterMap* /*old*/, const ClusterMap& next, Nanos /*now*/) {
    EXPECT_FALSE(is_in_one_rack(next, next.shards[shard])) << "in map " << next.epoch;
  };
}

// Server 1 is a rack by itself.
TEST(Spared, IsNoRacksLastServerThatOneNodeCannotReach) {
  ScriptedCluster cluster({.servers = 3, .nodes = 2, .shards = 1, .racks = 2});
  const BlockKey key{cluster.open_region(1), 0};
  ASSERT_EQ(cluster.write(key, 7), FF_OK);
  fail_once_in_one_rack(cluster, 0);
  set_cut(cluster.nodes[0].host(), cluster.servers[1].host(), true);
  for (int tries = 0; tries < 3; ++tries) cluster.read(key);
  cluster.wait(5 * kSecond);
  EXPECT_TRUE(cluster.map().servers[1].up);
}

// Servers 1 and 3 are one rack.
TEST(Spared, IsNoDrainingServerWhoseSuccessorHasStopped) {
  ScriptedCluster cluster({.servers = 4, .shards = 1, .racks = 2});
  ASSERT_EQ(cluster.write({cluster.open_region(1), 0}, 7), FF_OK);
  ASSERT_EQ(cluster.map().shards[0].backup, 1);
  fail_once_in_one_rack(cluster, 0);
  set_cut(cluster.servers[0].host(), cluster.servers[3].host(), true);
  cluster.control.edit([](ClusterMap& next) { next.servers[1].draining = true; });
  ASSERT_TRUE(cluster.await([&] { return cluster.map().shards[0].backup == 3; }));
  cluster.servers[3].stop(true);
  cluster.wait(10 * kSecond);
  EXPECT_EQ(cluster.map().shards[0].backup, 1);
}

}  // namespace
}  // namespace ff::sim
