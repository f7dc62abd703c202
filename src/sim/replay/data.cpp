#include "sim/replay/data.h"

#include "base/checksum.h"
#include "controller/capacity.h"
#include "controller/sites.h"
#include "workload/content.h"

namespace ff::sim {
namespace {

void load(Cluster& cluster, const RegionSpec& spec, const RegionInfo& region) {
  const ClusterMap& map = cluster.map();
  std::vector<std::byte> data(spec.row_bytes != 0 ? kBlockBytes : kShortBlockBytes);
  for (BlockKey key{region.id, 0}; key.block < spec.blocks; ++key.block) {
    fill_loaded(data, key, spec.row_bytes);
    const BlockCopy copy{.key = key, .version = {1, 1}, .crc = checksum(key, data), .data = data};
    const ShardId shard = region.shard_of(key.block, map.shards.size());
    for (const ServerId id : {map.shards[shard].primary, map.shards[shard].backup}) {
      if (id != kNoServer && !cluster.servers[id].server()->restore(shard, copy)) {
        fail(FF_FULL, "region '{}' does not fit in the simulated servers", spec.name);
      }
    }
  }
}

// The controller keeps a part of each server back from new regions. Loaded ones may fill it all.
ClusterMap with_all_room_usable(ClusterMap map) {
  for (ServerEntry& server : map.servers) {
    server.capacity_blocks = (server.capacity_blocks + kUsableTenths - 1) / kUsableTenths * 10;
  }
  return map;
}

}  // namespace

std::vector<RegionInfo> load_regions(Cluster& cluster, const std::vector<RegionSpec>& specs) {
  const ClusterMap map = with_all_room_usable(cluster.map());
  std::vector<RegionInfo> regions;
  Sites sites;
  for (const RegionSpec& spec : specs) {
    RegionInfo& region = regions.emplace_back(
        RegionInfo{.id = cluster.create_region(),
                   .size_bytes = spec.blocks * kBlockBytes,
                   .kind = spec.sealed ? RegionKind::kSealed : RegionKind::kShared,
                   .writable = !spec.sealed,
                   .sealed_epoch = spec.sealed ? map.epoch : 0});
    sites.place(spec.owner, region, {spec.min_servers, spec.server}, map);
    sites.add(spec.owner, region);
  }
  // Tables go first, so that their whole blocks lie together in each server's memory.
  for (const bool loads_tables : {true, false}) {
    for (std::size_t i = 0; i < specs.size(); ++i) {
      if ((specs[i].row_bytes != 0) == loads_tables) load(cluster, specs[i], regions[i]);
    }
  }
  return regions;
}

std::uint64_t count_lost_writes(const Cluster& cluster, Setting& setting) {
  const ClusterMap& map = cluster.map();
  std::vector<std::uint64_t> expected(map.shards.size());
  for (const RegionInfo& region : setting.regions) {
    for (std::uint32_t block = 0; block < region.blocks(); ++block) {
      ++expected[region.shard_of(block, map.shards.size())];
    }
  }

  std::uint64_t lost = 0;
  for (std::size_t shard = 0; shard < map.shards.size(); ++shard) {
    const ShardConfig& config = map.shards[shard];
    std::optional<std::uint64_t> fewest_right;
    for (const ServerId id : {config.primary, config.backup}) {
      if (id == kNoServer || !config.is_full_copy(id)) continue;
      const ServerHost& host = cluster.servers[id];
      if (host.server() == nullptr || host.incarnation() != map.servers[id].incarnation) continue;
      std::uint64_t right = 0;
      host.server()->for_each_block(static_cast<ShardId>(shard), [&](const BlockCopy& copy) {
        right += setting.checker.audit(copy.key, copy.data) ? 1 : 0;
      });
      fewest_right = std::min(right, fewest_right.value_or(right));
    }
    lost += expected[shard] - fewest_right.value_or(0);
  }
  return lost;
}

}  // namespace ff::sim
