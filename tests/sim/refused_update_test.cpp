// A write that no server has applied ends with the reason, and not as unknown.
#include <gtest/gtest.h>

#include "sim/scripted_job.h"

namespace ff::sim {
namespace {

TEST(RefusedUpdate, OfADamagedBlockIsKnownNotToBeApplied) {
  ScriptedCluster cluster({.servers = 3, .nodes = 1, .shards = 1});
  const RegionInfo region = ScriptedJob::shared_region(cluster, 1);
  ScriptedJob job(cluster, 0, region);
  ASSERT_EQ(job.write(0, {0, 77}), FF_OK);

  // A primary checks a block before it gives it its first version of an epoch.
  const ServerId backup = cluster.map().shards[0].backup;
  cluster.control.edit([&](ClusterMap& next) { next.servers[backup].draining = true; });
  cluster.wait(3 * kSecond);
  const ShardConfig shard = cluster.map().shards[0];
  ASSERT_TRUE(cluster.is_whole() && !shard.has_role(backup));
  for (const ServerId copy : {shard.primary, shard.backup}) {
    flip_a_bit(cluster.servers[copy], 0, {region.id, 0}, 8);
  }

  EXPECT_EQ(job.add(0, 1), FF_CORRUPT);
  EXPECT_EQ(job.add(0, 1), FF_CORRUPT);
  EXPECT_EQ(job.write(0, {0, 77}), FF_OK);
  EXPECT_EQ(job.add(0, 1), FF_OK);
}

TEST(RefusedUpdate, ForWantOfRoomSaysSoWithinAShortTimeout) {
  ScriptedCluster cluster({.servers = 3, .nodes = 1, .shards = 1, .capacity_blocks = 8});
  ScriptedJob job(cluster, 0, ScriptedJob::shared_region(cluster, 32));
  job.timeout_ns = 20 * kMillisecond;
  for (std::uint32_t block = 0; block < 8; ++block) ASSERT_EQ(job.write(block, {1}), FF_OK);
  EXPECT_EQ(job.write(8, {1}), FF_FULL);
}

}  // namespace
}  // namespace ff::sim
