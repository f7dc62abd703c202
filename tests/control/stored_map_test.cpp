#include "controller_daemon/stored_map.h"

#include <fmt/core.h>
#include <gtest/gtest.h>

#include <random>

#include "controller/eras.h"

namespace ff {
namespace {

constexpr std::size_t kEtcdRequestBytes = 1536 << 10;

class LargeMap : public testing::TestWithParam<std::size_t> {};

// An old cluster at every limit loses all its memory again and again.
TEST_P(LargeMap, FitsInOneRequestToEtcdAfterAnyNumberOfResets) {
  std::mt19937_64 random(1);
  ClusterMap map{.epoch = 1 << 20, .old_region_horizon = 1 << 24};
  for (std::size_t id = 0; id < kMaxServers; ++id) {
    map.servers.push_back({.address = fmt::format("memory-{}.example.com:7410", id),
                           .host = fmt::format("rack-{}", id / 16)});
  }
  for (RegionId id = 0; id < 16384; ++id) map.old_regions.push_back(id << 10);
  for (TenantId id = 0; id < kMaxTenants; ++id) map.weights.push_back({id, 1.0 + id % 100});
  map.shards.resize(GetParam());
  StoredMap stored;
  for (int cut = 0; cut < 12; ++cut) {
    map.epoch += 1000;
    for (ServerEntry& server : map.servers) server.incarnation = random();
    for (ShardConfig& shard : map.shards) {
      shard.eras = eras_after_reset(shard, map);
      shard.epoch = map.epoch - random() % 1000;
      shard.reset_epoch = map.epoch;
      shard.lost_below = map.old_region_horizon;
      for (int written = 0; written < 8; ++written) allow_writes(shard, written << 10);
      for (ServerId* copy : {&shard.primary, &shard.backup}) {
        *copy = random() % kMaxServers;
        note_holder(shard, map.servers[*copy]);
      }
    }
    Edit edit;
    stored.put(map, edit);
    for (const auto& [key, value] : edit) {
      EXPECT_LT(value.value().size(), kEtcdRequestBytes * 7 / 8);
      stored.apply(key, value);
    }
    ASSERT_TRUE(*stored.get() == map);
  }
  // The data of the era before the last cut can still come back.
  EXPECT_EQ(map.shards[0].eras.rbegin()[1].successors.size(), 2);
}

INSTANTIATE_TEST_SUITE_P(Shards, LargeMap,
                         testing::Values(4096, 4681, 8192, ClusterMap::kMaxShards));

}  // namespace
}  // namespace ff
