// Groups and racks, from the first map through growth, loss and heat.
#include <gtest/gtest.h>

#include "base/pack.h"
#include "controller/cooling.h"
#include "controller/footprint.h"
#include "controller/maps.h"
#include "controller/sites.h"
#include "fails.h"

namespace ff {
namespace {

constexpr std::uint64_t kNearlyFull = kCapacityBlocks / 32 * 31;

class Groups : public testing::Test {
 protected:
  // Racks are filled one after another.
  void found(std::size_t count, std::size_t racks = 0) {
    std::vector<ServerEntry> servers = entries(count);
    for (std::size_t id = 0; racks != 0 && id < count; ++id)
      servers[id].rack = std::to_string(id * racks / count);
    map = first_map(7, servers, 0);
  }

  const RegionInfo& create(TenantId tenant, std::uint64_t blocks, std::uint32_t min_servers = 0) {
    RegionInfo region{.id = static_cast<RegionId>(regions.size() + 1),
                      .size_bytes = blocks * kBlockBytes};
    sites.place(tenant, region, {min_servers}, map);
    sites.add(tenant, region);
    return regions.emplace_back(std::move(region));
  }

  void fill() {
    for (TenantId tenant = 0; sites.reserved_blocks() < room_blocks(map); ++tenant) {
      create(tenant % 7, std::min(room_blocks(map) - sites.reserved_blocks(),
                                  std::uint64_t{300} << mix(tenant) % 11));
    }
  }

  // As if every region had been written.
  [[nodiscard]] std::vector<std::uint32_t> sizes() const {
    std::vector<std::uint32_t> sizes(map.shards.size());
    for (const RegionInfo& region : regions) {
      for (std::uint32_t block = 0; block < region.blocks(); block += kExtentBlocks) {
        sizes.at(region.shard_of(block, sizes.size())) +=
            std::min<std::uint64_t>(kExtentBlocks, region.blocks() - block);
      }
    }
    return sizes;
  }

  void settle(const News& news = {}) {
    std::vector<std::uint32_t> all = sizes();
    all.resize(ClusterMap::kMaxShards);
    map = ff::settle(map, news, all, sites.reserved_blocks());
  }

  void join(std::size_t count, const std::string& rack = "") {
    News news;
    for (std::size_t id = map.servers.size(); news.joins.size() < count; ++id)
      (news.joins[id].entry = entry_of(id)).rack = rack;
    settle(news);
  }

  [[nodiscard]] std::set<GroupId> groups_of(const RegionInfo& region) const {
    std::set<GroupId> groups;
    for (const ServerId id : servers_of(region, map)) groups.insert(map.servers[id].group);
    return groups;
  }

  [[nodiscard]] std::ptrdiff_t count_astray() const {
    return std::ranges::count_if(map.shards, [&](const ShardConfig& shard) {
      return map.servers[shard.primary].group != shard.group ||
             map.servers.at(shard.backup).group != shard.group;
    });
  }

  void expect_safe_copies() const {
    for (const ShardConfig& shard : map.shards) {
      ASSERT_TRUE(is_whole(map, shard));
      ASSERT_FALSE(is_in_one_rack(map, shard));
    }
  }

  void expect_order() const {
    expect_safe_copies();
    EXPECT_EQ(count_astray(), 0);
    std::map<GroupId, int> members;
    for (const ServerEntry& server : map.servers) members[server.group] += server.draining ? 0 : 1;
    for (const auto& [group, count] : members) {
      EXPECT_LE(count, 12);
      EXPECT_GE(count, members.size() > 1 ? 5 : 1);
    }
  }

  // The region fills so many links, and has for long.
  [[nodiscard]] Heats heats_of(const RegionInfo& region, double links) const {
    Heats heats(map.shards.size());
    const std::vector<ShardId> shards = shards_of(region, map);
    const double each = links / static_cast<double>(shards.size());
    for (const ShardId id : shards) heats[id] = {each, each, 1e12};
    return heats;
  }

  void cool_with(const Heats& heats) {
    map = cool(map, holdings_of(map, sizes()), heats);
    settle();
  }

  ClusterMap map;
  Sites sites;
  std::deque<RegionInfo> regions;
};

TEST_F(Groups, FewPairsOfServersShareAShard) {
  found(120, 6);
  expect_order();
  std::set<std::pair<ServerId, ServerId>> pairs;
  for (const ShardConfig& shard : map.shards)
    pairs.insert(std::minmax(shard.primary, shard.backup));
  EXPECT_LE(pairs.size(), 120 * 119 / 2 / 10);
}

TEST_F(Groups, EachBandLoadsItsServersEvenly) {
  found(26, 4);
  std::map<std::pair<BandId, ServerId>, int> led;
  for (std::size_t id = 0; id < map.shards.size(); ++id)
    ++led[{band_of(id), map.shards[id].primary}];
  for (const auto& [where, count] : led) EXPECT_LE(count, 5);
}

TEST_F(Groups, ATenantsRegionsLieTogetherAndOtherTenantsElsewhere) {
  found(40);
  std::map<TenantId, std::set<GroupId>> homes;
  std::set<GroupId> all;
  for (TenantId turn = 0; turn < 5 * 26; ++turn) {
    homes[turn % 5].merge(groups_of(create(turn % 5, 2000)));
  }
  for (auto& [tenant, groups] : homes) {
    EXPECT_EQ(groups.size(), 1);
    all.merge(groups);
  }
  EXPECT_EQ(all.size(), 5);
}

TEST_F(Groups, TenantsThatArriveTogetherWithTinyRegionsSpreadOut) {
  found(40);
  const std::uint64_t usual = room_blocks(map) / 50;
  for (TenantId tenant = 0; tenant < 9; ++tenant) create(tenant, usual);
  for (TenantId tenant = 9; tenant < 30; ++tenant) create(tenant, 1);
  for (TenantId tenant = 9; tenant < 30; ++tenant) create(tenant, usual);
  std::map<GroupId, std::uint64_t> blocks;
  for (const RegionInfo& region : regions) blocks[*groups_of(region).begin()] += region.blocks();
  for (const auto& [group, taken] : blocks) EXPECT_LE(taken / usual, 7) << group;
}

TEST_F(Groups, ARegionTakesMoreForItsSizeOrByRequest) {
  found(40);
  EXPECT_EQ(groups_of(create(1, 8000, 9)).size(), 2);
  EXPECT_EQ(servers_of(create(1, 64000, 1000), map).size(), 40);
  EXPECT_EQ(groups_of(create(2, room_blocks(map) / 4)).size(), 3);
}

TEST_F(Groups, ASmallRegionTakesABlockAndAFewBytes) {
  found(40);
  const RegionInfo& region = create(1, 1);
  EXPECT_EQ(sites.reserved_blocks(), 1);
  EXPECT_LE(pack(region.stretches).size(), 8);
  EXPECT_EQ(servers_of(region, map).size(), 2);
}

TEST_F(Groups, AStateInItsTablesBlocksTakesNoRoomForThem) {
  found(40);
  RegionInfo pinned{.id = 1000, .size_bytes = kBlockBytes};  // So each server's room is checked.
  sites.place(2, pinned, {.pinned_server = 0}, map);
  sites.add(2, pinned);
  const RegionInfo table = create(1, kCapacityBlocks / 10);
  // With these snapshots it takes about two thirds of its group.
  for (RegionId id = 2; id < 50; ++id) {
    const bool is_state = id % 2 == 0;
    RegionInfo like{.id = id, .state_of = is_state ? id - 1 : 0, .inline_states = {256, 4}};
    ASSERT_NO_THROW(sites.place_like(table, like, is_state ? kBlockBytes : table.size_bytes, map));
    sites.add(1, like);
  }
}

TEST_F(Groups, ARegionGrowsToTheWholeClusterAndNoBlockMoves) {
  found(4);
  create(1, 45);
  join(28);
  RegionInfo& region = regions.front();
  while (region.blocks() < room_blocks(map)) {
    const RegionInfo old = region;
    sites.grow(1, region, std::min(old.blocks() * 3 / 2, room_blocks(map)) * kBlockBytes, map);
    sites.remove(1, old);
    sites.add(1, region);
    for (std::uint32_t block = 0; block < old.blocks(); block += 11) {
      ASSERT_EQ(region.shard_of(block, map.shards.size()), old.shard_of(block, map.shards.size()));
    }
    if (region.blocks() < kCapacityBlocks) {
      EXPECT_LE(groups_of(region).size(), 2);
    }
  }
  EXPECT_THAT([&] { sites.grow(1, region, region.size_bytes + 1, map); }, Fails(FF_FULL, "full"));
  settle();
  EXPECT_LE(most_held(map, sizes()), kNearlyFull);
}

TEST_F(Groups, TwoDeathsDamageOneGroupsRegionsAndNoNewOne) {
  found(40);
  for (TenantId tenant = 0; tenant < 10; ++tenant) create(tenant, 16000);
  const ShardConfig shard = map.shards[regions.front().shard_of(0, map.shards.size())];
  settle({.up = {{shard.primary, false}, {shard.backup, false}}});
  EXPECT_GE(lost_blocks(regions.front(), map), kExtentBlocks);
  for (const RegionInfo& region : regions) {
    EXPECT_TRUE(lost_blocks(region, map) == 0 || groups_of(region) == std::set{shard.group});
  }
  for (int count = 0; count < 8; ++count) EXPECT_EQ(lost_blocks(create(0, 8000, 40), map), 0);

  // The other groups go on moving copies.
  const auto other = static_cast<ServerId>((shard.primary + 1) % 40);
  map.servers[other].draining = true;
  settle();
  EXPECT_TRUE(holdings_of(map, sizes())[other].empty());
}

TEST_F(Groups, AFullClusterOutlivesARackByBorrowingAndThenPaysBack) {
  found(48, 6);
  fill();
  EXPECT_LE(most_held(map, sizes()), kCapacityBlocks * 8 / 10);
  for (const bool up : {false, true}) {
    News news;
    for (ServerId id = 0; id < 8; ++id) news.up[id] = up;
    settle(news);
    expect_safe_copies();
    EXPECT_LE(most_held(map, sizes()), kNearlyFull);
    EXPECT_EQ(count_astray() == 0, up);
  }
}

TEST_F(Groups, UnequalServersFillEvenly) {
  std::vector<ServerEntry> servers = entries(27);
  for (std::size_t id = 0; id < servers.size(); ++id) servers[id].capacity_blocks <<= mix(id) % 3;
  map = first_map(7, servers, 0);
  fill();
  const Holdings holdings = holdings_of(map, sizes());
  for (std::size_t id = 0; id < servers.size(); ++id) {
    std::uint64_t blocks = 0;
    for (const Holding& holding : holdings[id]) blocks += holding.blocks;
    EXPECT_LE(blocks, servers[id].capacity_blocks / 32 * 31) << id;
  }
}

TEST_F(Groups, FourServersBecomeAHundredAndTwenty) {
  found(4);
  const RegionInfo& old = create(1, 64000);
  join(116);
  expect_order();
  EXPECT_EQ(servers_of(old, map).size(), 8);
  EXPECT_EQ(room_blocks(map), 119 * (kCapacityBlocks / 10 * 9) / 2);
  fill();
  EXPECT_LE(most_held(map, sizes()), kNearlyFull);
}

TEST_F(Groups, ServersComeAndGoOneAtATime) {
  found(4);
  const RegionInfo& old = create(1, 64000);
  while (map.servers.size() < 28) {
    join(1);
    expect_order();
    EXPECT_FALSE(holdings_of(map, sizes()).back().empty());
    EXPECT_LE(groups_of(old).size(), 2);
  }
  for (ServerId id = 0; id < 25; ++id) {
    map.servers[id].draining = true;
    settle();
    expect_order();
    EXPECT_TRUE(holdings_of(map, sizes())[id].empty());
  }
}

TEST_F(Groups, AClusterIsBuiltRackByRack) {
  found(14, 1);
  create(1, 64000);
  for (const char* rack : {"b", "c"}) {
    join(14, rack);
    expect_order();
  }
}

TEST_F(Groups, RacksThatAreNamedLaterAreSharedOutAmongThem) {
  found(24);
  for (ServerEntry& server : map.servers) server.rack = std::to_string(server.group);
  settle();
  expect_order();
}

TEST_F(Groups, AnOlderClusterIsDividedAndItsRegionsKeepTheirShards) {
  map = first_map(7, entries(24), 100, 24);
  map.group_size = ClusterMap::kGroupSize;
  RegionInfo& region = regions.emplace_back(RegionInfo{.id = 1, .size_bytes = 64 << 20});
  std::vector<std::uint32_t> before = sizes();
  settle();
  expect_order();
  complete(region, map);
  ASSERT_GT(map.shards.size(), before.size());
  before.resize(map.shards.size());
  EXPECT_EQ(sizes(), before);
}

TEST_F(Groups, AHotRegionSpreadsAndComesBackWhenItHasLongBeenCool) {
  found(40, 4);
  const RegionInfo& region = create(1, 8000);
  cool_with(heats_of(region, 3));
  EXPECT_EQ(groups_of(region).size(), 1);
  Heats heats = heats_of(region, 7);
  cool_with(heats);
  EXPECT_EQ(groups_of(region).size(), 2);
  expect_order();
  for (ShardHeat& heat : heats) heat.links = 0;
  cool_with(heats);
  EXPECT_EQ(groups_of(region).size(), 2);
  cool_with(heats_of(region, 1));
  EXPECT_EQ(groups_of(region).size(), 1);
}

TEST_F(Groups, ABurstMovesNothing) {
  found(16);
  Heats heats = heats_of(create(1, 8000), 7);
  for (ShardHeat& heat : heats) heat.bytes = kBlockBytes;
  EXPECT_EQ(cool(map, holdings_of(map, sizes()), heats).epoch, map.epoch);
}

TEST_F(Groups, AFullClusterTradesHotShardsForColdOnes) {
  found(24);
  const RegionInfo& region = create(1, 8000);
  fill();
  cool_with(heats_of(region, 7));
  EXPECT_EQ(groups_of(region).size(), 2);
  EXPECT_LE(most_held(map, sizes()), kNearlyFull);
}

// Servers 0 and 1 are dead, and are not yet missed when the other rack is.
TEST_F(Groups, ARackThatDiedUnnoticedIsGivenNoSecondCopy) {
  found(4, 2);
  map = repair(map, {.up = {{2, false}, {3, false}}});
  map = repair(map, {.behind = {0, 1}});
  News returns{.up = {{2, true}, {3, true}}};
  for (const ServerId id : {0, 1}) ++(returns.joins[id].entry = map.servers[id]).incarnation;
  settle(returns);
  for (const ShardConfig& shard : map.shards) EXPECT_EQ(shard.reset_epoch, 0);
}

TEST_F(Groups, ARackThatHasOutlivedTheOtherIs) {
  found(4, 2);
  map = repair(repair(map, {.up = {{2, false}, {3, false}}}), {});
  for (const ShardConfig& shard : map.shards) EXPECT_TRUE(shard.primary < 2 && shard.backup < 2);
}

}  // namespace
}  // namespace ff
