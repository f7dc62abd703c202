// Where a slow server's copies go, and which of them stay.
#include "controller/slow_servers.h"

#include "controller/maps.h"

namespace ff {
namespace {

constexpr ServerId kSlow = 0;
constexpr std::size_t kShards = 120;

std::ptrdiff_t count(const ClusterMap& map, ServerId ShardConfig::*role) {
  return std::ranges::count(map.shards, kSlow, role);
}

ClusterMap with_a_slow_server(std::vector<ServerEntry> servers) {
  ClusterMap map = first_map(1, std::move(servers), kShards);
  map.servers[kSlow].slow = true;
  return map;
}

// Until neither it nor the balancer has more to do. No step may leave a shard degraded.
ClusterMap relieved(ClusterMap map, const std::vector<std::uint32_t>& sizes) {
  for (int round = 0; round < 10; ++round) {
    const ClusterMap next = relieve_slow_servers(map, holdings_of(map, sizes));
    if (next.epoch == map.epoch) return map;
    for (const ShardConfig& shard : next.shards) {
      EXPECT_FALSE(is_degraded(next, shard) || is_in_one_rack(next, shard));
    }
    map = settle(next, {}, sizes, 0);
  }
  ADD_FAILURE() << "the moves never end";
  return map;
}

TEST(Relief, LeavesTheCopiesThatOnlyOneRackWouldHave) {
  std::vector<ServerEntry> servers = entries(3);
  for (ServerEntry& server : servers) server.rack = "b";
  servers[kSlow].rack = "a";
  const ClusterMap map = relieved(with_a_slow_server(servers), std::vector<std::uint32_t>(kShards));
  EXPECT_EQ(count(map, &ShardConfig::primary), 0);
  EXPECT_EQ(count(map, &ShardConfig::backup), kShards);
}

TEST(Relief, MovesOnlyWhatTheOthersHaveRoomFor) {
  const std::vector<std::uint32_t> sizes(kShards, 4 * kCapacityBlocks * 8 / 10 / 2 / kShards);
  const ClusterMap before = with_a_slow_server(entries(4));
  const ClusterMap map = relieved(before, sizes);
  EXPECT_EQ(count(map, &ShardConfig::primary), 0);
  EXPECT_LT(count(map, &ShardConfig::backup), kShards / 2);
  EXPECT_LE(most_held(map, sizes), kCapacityBlocks * 9 / 10);
}

TEST(Relief, GivesWayToASecondCopy) {
  const std::vector<std::uint32_t> sizes(kShards, 10);
  ClusterMap map = relieved(with_a_slow_server(entries(3)), sizes);
  EXPECT_EQ(count(map, &ShardConfig::primary) + count(map, &ShardConfig::backup), 0);
  map = relieved(settle(map, {.up = {{1, false}}}, sizes, 0), sizes);
  EXPECT_EQ(count(map, &ShardConfig::backup), kShards);
}

}  // namespace
}  // namespace ff
