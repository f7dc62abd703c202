#include "controller/footprint.h"

#include <numeric>
#include <set>

#include "base/error.h"

namespace ff {
namespace {

bool is_served(const RegionInfo& region, const ClusterMap& map, const ShardConfig& shard) {
  const auto up = [&](ServerId id) { return id != kNoServer && map.servers[id].up; };
  const auto serves = [&](ServerId id) { return up(id) && shard.is_full_copy(id); };
  const bool will_merge = shard.merging && up(shard.backup) && std::ranges::all_of(shard.bases, up);
  return serves(shard.primary) || serves(shard.backup) ||
         up(shard.base_with(region.sealed_epoch)) || will_merge;
}

bool is_lost(const RegionInfo& region, const ClusterMap& map, const ShardConfig& shard) {
  return shard.is_lost(region.id) || !is_served(region, map, shard);
}

// Gives `visit` each extent's shard and number of blocks, for as long as it returns true.
template <typename Visit>
void for_each_extent(RegionInfo region, const ClusterMap& map, Visit visit) {
  if (region.hashed_shards == 0) region.hashed_shards = map.founding_shards();
  const std::uint64_t blocks = region.blocks();
  const auto start_of = [&](std::uint32_t extent) {
    return std::min(region.extents.start_of(extent), blocks);
  };
  for (std::uint32_t extent = 0; start_of(extent) < blocks; ++extent) {
    const ShardId shard = region.shard_of_extent(extent, map.shards.size());
    if (!visit(shard, start_of(extent + 1) - start_of(extent))) return;
  }
}

}  // namespace

std::vector<ShardId> shards_of(const RegionInfo& region, const ClusterMap& map) {
  if (!region.shards.empty()) return region.shards;
  const bool is_old = region.hashed_shards == 0 && region.stretches.empty();
  std::vector<ShardId> shards(is_old ? map.founding_shards() : region.hashed_shards);
  std::iota(shards.begin(), shards.end(), 0);
  for (const Stretch& stretch : region.stretches) {
    for (const Slice& slice : stretch.slices) {
      for (std::uint32_t i = 0; i < slice.shard_count(); ++i) shards.push_back(slice.shard(i));
    }
  }
  std::ranges::sort(shards);
  shards.erase(std::unique(shards.begin(), shards.end()), shards.end());
  return shards;
}

std::vector<ServerId> servers_of(const RegionInfo& region, const ClusterMap& map) {
  std::set<ServerId> servers;
  std::vector<bool> seen(map.shards.size());
  std::size_t unseen = shards_of(region, map).size();
  for_each_extent(region, map, [&](ShardId id, std::uint64_t /*blocks*/) {
    if (seen[id]) return true;
    seen[id] = true;
    servers.insert({map.shards[id].primary, map.shards[id].backup});
    return --unseen > 0;
  });
  servers.erase(kNoServer);
  return {servers.begin(), servers.end()};
}

void require_no_loss(const RegionInfo& region, const ClusterMap& map) {
  const auto is_whole = [&](ShardId id) { return !map.shards[id].is_lost(region.id); };
  if (std::ranges::all_of(shards_of(region, map), is_whole)) return;
  for_each_extent(region, map, [&](ShardId id, std::uint64_t /*blocks*/) {
    if (is_whole(id)) return true;
    fail(FF_DATA_LOST, "servers lost part of the new region before it had its name: load it again");
  });
}

std::uint64_t lost_blocks(const RegionInfo& region, const ClusterMap& map) {
  std::vector<ShardId> lost = shards_of(region, map);
  std::erase_if(lost, [&](ShardId id) { return !is_lost(region, map, map.shards[id]); });
  if (lost.empty()) return 0;
  std::uint64_t count = 0;
  std::uint32_t end = 0;
  for_each_extent(region, map, [&](ShardId id, std::uint64_t blocks) {
    const std::uint32_t first = std::exchange(end, end + blocks);
    if (!std::ranges::binary_search(lost, id)) return true;
    std::uint32_t lost_end = end;
    while (lost_end > first && !map.is_lost(id, {region.id, lost_end - 1}) &&
           is_served(region, map, map.shards[id])) {
      --lost_end;
    }
    count += lost_end - first;
    return true;
  });
  return count;
}

Epoch first_map_for_growth(const RegionInfo& region, const ClusterMap& map) {
  const BlockKey end{region.id, static_cast<std::uint32_t>(region.blocks())};
  for (std::size_t id = 0; id < map.shards.size(); ++id) {
    if (map.is_lost(static_cast<ShardId>(id), end)) return map.epoch + 1;
  }
  const auto listed =
      std::ranges::upper_bound(map.sizes_at_losses, region.id, {}, &SizeAtLoss::region);
  const bool has_one =
      listed != map.sizes_at_losses.begin() && std::prev(listed)->region == region.id;
  return has_one ? std::prev(listed)->epoch + 1 : 0;
}

ClusterMap list_size(const RegionInfo& region, ClusterMap map) {
  constexpr std::size_t kMostListed = 16384;  // The map must fit in a request to etcd.
  std::vector<SizeAtLoss>& sizes = map.sizes_at_losses;
  if (sizes.size() >= kMostListed) {
    fail(FF_DATA_LOST,
         "the region has lost blocks, and {} such regions have grown already: load it again",
         kMostListed);
  }
  const SizeAtLoss size{region.id, static_cast<std::uint32_t>(region.blocks()), map.epoch};
  sizes.insert(std::ranges::upper_bound(sizes, size), size);
  return map;
}

}  // namespace ff
