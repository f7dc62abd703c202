// What `status` says of damage, in a simulated cluster, where a test can flip bits.
#include <gtest/gtest.h>

#include <nlohmann/json.hpp>

#include "controller/forgetting.h"
#include "controller_daemon/cluster_status.h"
#include "sim/scripted_job.h"

namespace ff::sim {
namespace {

// Without the ages, which change by themselves.
nlohmann::json status_of(const Cluster& cluster) {
  Ledger::State state;
  state.map = cluster.control.map();
  std::vector<ServerReport> reports;
  for (ServerId id = 0; id < static_cast<ServerId>(cluster.servers.size()); ++id) {
    reports.emplace_back(cluster.control.report(id)).scrub_age_ns.reset();
  }
  return describe_cluster(state, reports, false);
}

TEST(DamageStatus, ShowsACorruptBlockBesideAServerThatHasCrashedOrIsForgotten) {
  ScriptedCluster cluster({.servers = 3, .shards = 1});
  const BlockKey key{cluster.open_region(1), 0};
  ASSERT_EQ(cluster.write(key, 7), FF_OK);
  const ShardConfig shard = cluster.map().shards[0];
  const auto idle = static_cast<ServerId>(3 - shard.primary - shard.backup);
  cluster.servers[idle].stop(true);
  for (const ServerId id : {shard.primary, shard.backup})
    flip_a_bit(cluster.servers[id], 0, key, 0);
  cluster.wait(5 * kSecond);
  ScriptedJob reader(cluster, 1, {.id = key.region, .size_bytes = kBlockBytes, .writable = true});
  ASSERT_EQ(reader.read(key.block).status, FF_CORRUPT);
  cluster.wait(3 * kSecond);
  EXPECT_EQ(status_of(cluster).at("corrupt_shards"), 1);
  cluster.control.edit([&](ClusterMap& next) { forget(next, idle); });
  cluster.wait(3 * kSecond);
  EXPECT_EQ(status_of(cluster).at("corrupt_shards"), 1);
}

TEST(DamageStatus, ShowsABlockWhoseTwoCopiesAreDamaged) {
  ScriptedCluster cluster({.servers = 2, .shards = 1});
  const BlockKey key{cluster.open_region(1), 0};
  ASSERT_EQ(cluster.write(key, 7), FF_OK);
  cluster.wait(3 * kSecond);
  const nlohmann::json sound = status_of(cluster);

  for (ServerHost& server : cluster.servers) flip_a_bit(server, 0, key, 0);
  cluster.wait(5 * kSecond);
  ScriptedJob reader(cluster, 1, {.id = key.region, .size_bytes = kBlockBytes, .writable = true});
  ASSERT_EQ(reader.read(key.block).status, FF_CORRUPT);
  cluster.wait(3 * kSecond);
  EXPECT_EQ(sound.at("corrupt_shards"), 0);
  EXPECT_EQ(status_of(cluster).at("corrupt_shards"), 1);
  EXPECT_EQ(status_of(cluster).at("problems").size(), 1);

  ASSERT_EQ(cluster.write(key, 8), FF_OK);
  cluster.wait(3 * kSecond);
  EXPECT_EQ(status_of(cluster), sound);
}

}  // namespace
}  // namespace ff::sim
