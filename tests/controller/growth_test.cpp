// No growth moves a block, for the catalog or for a node that hears of it.
#include <gtest/gtest.h>

#include "controller/maps.h"
#include "controller/sites.h"
#include "protocol/region_change.h"

namespace ff {
namespace {

TEST(Growth, OfARegionFromBeforeGroupsLeavesItOnTheFoundingShards) {
  const ClusterMap map = first_map(7, entries(4), 0);
  RegionInfo record{1, 100 * kExtentBlocks * kBlockBytes};
  RegionInfo opened = record;
  complete(opened, map);
  Sites().grow(1, record, record.size_bytes + 1, map);
  const RegionInfo told = Growth::of(record, 0).applied_to(opened, record.size_bytes).value();
  for (std::uint32_t extent = 0; extent < 100; ++extent) {
    ASSERT_EQ(told.shard_of_extent(extent, 2 * map.shards.size()),
              opened.shard_of_extent(extent, map.shards.size()));
  }
}

TEST(Growth, OfAnEmptyTableLeavesItsStatesFirstBlockWhereItIs) {
  const ClusterMap sound = first_map(7, entries(4), 0);
  ClusterMap broken = sound;
  ++broken.epoch;
  broken.servers[sound.shards[0].primary].up = broken.servers[sound.shards[0].backup].up = false;
  for (RegionId id = 1; id <= 20; ++id) {
    const Sites sites;
    RegionInfo table{id};
    sites.place(1, table, {}, sound);
    RegionInfo state{100 + id};
    sites.place_like(table, state, kBlockBytes, sound);
    const ShardId before = state.shard_of(0, sound.shards.size());
    sites.grow(1, table, 100 * kBlockBytes, broken);
    ASSERT_FALSE(table.stretches.empty());
    sites.place_like(table, state, 100 * kBlockBytes, broken);
    ASSERT_EQ(state.shard_of(0, sound.shards.size()), before);
  }
}

}  // namespace
}  // namespace ff
