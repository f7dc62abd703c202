// What regions are promised must be there when they are written, wherever the shards lie.
#include "controller/capacity.h"
#include "controller/catalog.h"
#include "controller/maps.h"
#include "fails.h"

namespace ff {
namespace {

constexpr std::uint64_t kUsable = kCapacityBlocks / 10 * 9;

// A letter for each server names its host.
ClusterMap on_hosts(std::string_view hosts) {
  std::vector<ServerEntry> servers = entries(hosts.size());
  for (std::size_t id = 0; id < hosts.size(); ++id) servers[id].host = hosts[id];
  return first_map(7, servers, 0);
}

std::vector<std::uint32_t> evenly(const ClusterMap& map, std::uint64_t blocks) {
  std::vector<std::uint32_t> sizes(map.shards.size(), blocks / map.shards.size());
  return sizes;
}

std::ptrdiff_t count_on_one_host(const ClusterMap& map) {
  return std::ranges::count_if(
      map.shards, [&](const ShardConfig& shard) { return is_on_one_host(map, shard); });
}

News joining(ServerId id, const std::string& host, std::uint64_t capacity_blocks) {
  ServerEntry entry = entry_of(id);
  entry.host = host;
  entry.capacity_blocks = capacity_blocks;
  return {.joins = {{id, {entry}}}};
}

void await(ClusterMap& map, ServerId id) {
  map = repair(map, {.up = {{id, false}}}, {}, 0);
  map.servers[id].awaited_since = map.epoch;
}

TEST(PromisedRoom, FollowsTheHosts) {
  EXPECT_EQ(room_blocks(on_hosts("a")), kUsable);
  EXPECT_EQ(room_blocks(on_hosts("ab")), kUsable);
  EXPECT_EQ(room_blocks(on_hosts("abcd")), 3 * kUsable / 2);
  EXPECT_EQ(room_blocks(on_hosts("aaaa")), 3 * kUsable / 2);
  EXPECT_EQ(room_blocks(on_hosts("aabb")), kUsable);
  EXPECT_EQ(room_blocks(on_hosts("aaab")), kUsable);
}

TEST(PromisedRoom, FitsOnTwoHostsBeforeAndAfterAnyDeath) {
  for (const char* hosts : {"aabb", "aaab", "aab", "aaaabc", "aaabbb", "aabbcc", "aaaaabb"}) {
    const ClusterMap first = on_hosts(hosts);
    const std::uint64_t room = room_blocks(first);
    const auto sizes = evenly(first, room);
    EXPECT_LE(most_held(first, sizes), kCapacityBlocks / 32 * 31) << hosts;
    for (std::size_t dead = 0; dead < first.servers.size(); ++dead) {
      const ClusterMap map = settle(first, {.up = {{dead, false}}}, sizes, room);
      EXPECT_LE(most_held(map, sizes), kCapacityBlocks / 32 * 31) << hosts << " without " << dead;
      EXPECT_EQ(count_without_room(map, holdings_of(map, sizes)), 0) << hosts;
      EXPECT_EQ(spans_hosts(map) ? count_on_one_host(map) : 0, 0) << hosts << " without " << dead;
    }
  }
}

TEST(PromisedRoom, FitsWhereEachServerHasFewShards) {
  for (const std::size_t shards : {1, 4, 13, 26}) {
    const ClusterMap first = first_map(7, entries(12), shards);
    const std::uint64_t room = room_blocks(first);
    EXPECT_GE(room, kUsable) << shards;
    const auto sizes = evenly(first, room);
    const ClusterMap map = settle(first, {.up = {{0, false}}}, sizes, room);
    EXPECT_LE(most_held(map, sizes), kCapacityBlocks / 32 * 31) << shards;
    EXPECT_EQ(count_without_room(map, holdings_of(map, sizes)), 0) << shards;
  }
}

TEST(PromisedRoom, ASecondCopyWaitsForAServerThatCanHoldIt) {
  constexpr std::uint64_t kReserved = kCapacityBlocks / 2;
  ClusterMap map = on_hosts("a");
  const auto unwritten = evenly(map, 0);
  map = settle(map, joining(1, "b", kCapacityBlocks / 8), unwritten, kReserved);
  EXPECT_EQ(map.copies, 1);
  EXPECT_EQ(room_blocks(map), kUsable);
  EXPECT_EQ(count_without_room(map, {}), 0);

  ClusterMap draining = map;
  draining.servers[1].draining = true;
  EXPECT_NO_THROW(require_room_to_drain(draining, 1, kReserved));
  EXPECT_EQ(settle(draining, {}, unwritten, 0).copies, 1);

  EXPECT_EQ(settle(map, {}, unwritten, kReserved / 8).copies, 2);
  EXPECT_EQ(settle(map, joining(2, "c", kCapacityBlocks), unwritten, kReserved).copies, 2);
}

TEST(PromisedRoom, ASmallSecondHostTakesOnlyShardsThatCanGrow) {
  constexpr std::uint64_t kSmall = kCapacityBlocks / 8;
  ClusterMap map = on_hosts("aa");
  map = settle(map, joining(2, "b", kSmall), evenly(map, 0), kUsable);
  const std::size_t taken = holdings_of(map, evenly(map, 0))[2].size();
  EXPECT_GT(taken, 0);
  EXPECT_LE(taken * kUsable / map.shards.size(), kSmall);
  EXPECT_EQ(count_on_one_host(settle(map, {}, evenly(map, 0), kSmall / 2)), 0);
}

TEST(PromisedRoom, ASmallSecondHostTakesOnlyShardsThatCanGrowWhenADeathIsRepaired) {
  constexpr std::uint64_t kSmall = kCapacityBlocks / 2;
  ClusterMap map = on_hosts("aaaa");
  const std::uint64_t reserved = room_blocks(map);
  map = settle(map, joining(4, "b", kSmall), evenly(map, 0), reserved);
  map = settle(map, {.up = {{0, false}}}, evenly(map, 0), reserved);
  EXPECT_LE(holdings_of(map, evenly(map, 0))[4].size() * reserved / map.shards.size(), kSmall);
  EXPECT_LE(most_held(map, evenly(map, reserved)), kCapacityBlocks / 32 * 31);
}

TEST(PromisedRoom, SecondCopiesLeaveRoomForWhatIsOnlyOnDisks) {
  for (const char* hosts : {"abcd", "abcde", "abcdef", "abcdefgh"}) {
    ClusterMap map = on_hosts(hosts);
    const std::uint64_t sealed = room_blocks(map) * 95 / 100;
    const auto sizes = evenly(map, sealed);
    const auto settle = [&](News news) {
      for (int round = 0; round < 5; ++round, news = every_fill_done(map)) {
        auto loaded = sizes;
        for (std::size_t id = 0; id < sizes.size(); ++id) {
          if (map.shards[id].reset_epoch != 0) loaded[id] = 0;
        }
        map = repair(map, news, holdings_of(map, loaded), sealed, sealed);
      }
    };
    settle({.up = {{0, false}, {1, false}}});
    map.servers[0].forgotten = map.servers[1].forgotten = true;
    settle({});
    for (const ShardConfig& shard : map.shards) ASSERT_TRUE(map.servers[shard.primary].up) << hosts;
    EXPECT_LE(most_held(map, sizes), kCapacityBlocks) << hosts;
    EXPECT_GE(most_held(map, sizes), kUsable) << hosts;
  }
}

TEST(PromisedRoom, ACrowdedServerSheds) {
  ClusterMap map = on_hosts("abcdef");
  std::vector<std::uint32_t> sizes;
  sizes.reserve(map.shards.size());
  for (const ShardConfig& shard : map.shards) sizes.push_back(shard.has_role(0) ? 1150 : 500);
  ASSERT_GT(most_held(map, sizes), kUsable);
  EXPECT_LE(most_held(settle(map, {}, sizes, 0), sizes), kCapacityBlocks * 3 / 4);
}

class AdmissionTest : public testing::Test {
 protected:
  void SetUp() override {
    catalog.add_tenant({.name = "ann", .credential_hash = "ann"}, edit);
    commit();
  }
  void commit() {
    for (const auto& [key, value] : std::exchange(edit, {})) catalog.apply(key, value);
  }
  void create(std::uint64_t blocks, ServerId pinned_server = kNoServer) {
    const NewRegion spec{"", blocks * kBlockBytes, RegionKind::kPrivate, false, pinned_server};
    catalog.create({{}, spec, 1, {0, 1, 1}, ++request}, map, edit);
    commit();
  }
  // Where the blocks really go, which hashing makes a little uneven.
  void expect_room_on_each_server() const {
    std::vector<std::uint32_t> sizes(map.shards.size());
    for (const auto& [id, region] : catalog.regions()) {
      for (std::uint32_t block = 0; block < region.info.blocks(); ++block) {
        ++sizes[region.info.shard_of(block, sizes.size())];
      }
    }
    EXPECT_LE(most_held(map, sizes), kUsable);
  }

  ClusterMap map = on_hosts("abcdef");
  Catalog catalog;
  Edit edit;
  std::uint64_t request = 0;
};

TEST_F(AdmissionTest, APlainRegionMustFitBesidePinnedOnes) {
  create(85'000, 0);
  create(60'000);
  create(10'000);
  expect_room_on_each_server();
}

TEST_F(AdmissionTest, APlainRegionIsRefusedIfEveryShardHasAFullServer) {
  for (ShardConfig& shard : map.shards) {
    if (shard.primary != 0) shard.backup = 0;
  }
  create(85'000, 0);
  EXPECT_THAT([&] { create(6'000); }, Fails(FF_FULL, "server 0"));
  create(4'000);
}

TEST_F(AdmissionTest, APinnedRegionMustFitItsBackups) {
  for (ShardConfig& shard : map.shards) {
    if (shard.primary < 2) shard.backup = 2;
  }
  create(60'000, 0);
  EXPECT_THAT([&] { create(60'000, 1); }, Fails(FF_FULL, "server 2"));
}

TEST_F(AdmissionTest, APinnedRegionKeepsNoMoreFromOthersThanItsSize) {
  create(85'000, 0);
  create(room_blocks(map) - 85'000);
  expect_room_on_each_server();
}

TEST_F(AdmissionTest, AnAwaitedServerTakesNoRoomAway) {
  const std::uint64_t room = room_blocks(map);
  await(map, 0);
  create(room);
  EXPECT_THAT([&] { create(1); }, Fails(FF_FULL, "is full"));
}

TEST_F(AdmissionTest, RegionsMustFitWithoutTheAwaitedServers) {
  await(map, 0);
  await(map, 1);
  create(room_for_two_copies(map.servers));
  EXPECT_THAT([&] { create(1); }, Fails(FF_UNAVAILABLE, "servers are down"));
}

TEST_F(AdmissionTest, CopiesOfASmallRegionTakeNoRoomThatAnotherWasPromised) {
  create(kExtentBlocks);
  NewRegion copy{"", std::uint64_t{kExtentBlocks} * kBlockBytes, RegionKind::kPrivate};
  copy.like.region = catalog.regions().begin()->second.info.full_id();
  create(room_blocks(map) / 2);
  const auto copy_until_refused = [&] {
    for (;; commit()) catalog.create({{}, copy, 1, {0, 1, 1}, ++request}, map, edit);
  };
  EXPECT_THAT(copy_until_refused, Fails(FF_FULL, "is full"));
  EXPECT_GT(catalog.regions().size(), 1000);
  expect_room_on_each_server();
}

TEST_F(AdmissionTest, ATenantTakesNoMoreRoomThanItsQuotaCounts) {
  for (int region = 0; region < 100; ++region) create(1);
  EXPECT_EQ(catalog.reserved_blocks() * kBlockBytes, catalog.used_bytes(1));
}

}  // namespace
}  // namespace ff
