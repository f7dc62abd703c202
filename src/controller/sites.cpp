#include "controller/sites.h"

#include <utility>

#include "base/error.h"
#include "controller/footprint.h"
#include "controller/slicing.h"

namespace ff {
namespace {

// So that a file that grows from nothing gets few stretches.
constexpr std::uint64_t kLeastGrownBlocks = 8 * std::uint64_t{kExtentBlocks};

// With more, its copies lie in so many shards that balancing can spread them.
constexpr std::uint64_t kMostPiledExtents = 32;
// A pile counts once it takes this part of a server. Smaller ones fit in what is kept back.
constexpr std::uint64_t kLeastPilePart = 64;

template <typename Counts>
void adjust(Counts& counts, const typename Counts::key_type& key, std::int64_t change) {
  if ((counts[key] += change) == 0) counts.erase(key);
}

template <typename Predicate>
std::vector<ShardId> shards_where(const ClusterMap& map, Predicate is_wanted) {
  std::vector<ShardId> shards;
  for (std::size_t id = 0; id < map.shards.size(); ++id) {
    if (is_wanted(map.shards[id])) shards.push_back(static_cast<ShardId>(id));
  }
  return shards;
}

// An empty region's first extent has its shard too, which one that is placed like it may use.
std::uint64_t placed_blocks(const RegionInfo& region) {
  return std::max<std::uint64_t>(region.blocks(), 1);
}

// Whether `later` is placed as `earlier` would be after it had grown.
bool continues(const RegionInfo& later, const RegionInfo& earlier) {
  return later.hashed_id() == earlier.hashed_id() &&
         std::ranges::mismatch(earlier.stretches, later.stretches).in1 == earlier.stretches.end();
}

// A tenant's regions stay together, and its first is often tiny. So each counts as of average size
// at least, or all that arrive together would go to the same group. That evens out the number of
// tenants too, and with it the load that their bytes don't show.
std::vector<double> expected_growth(
    const std::map<std::pair<TenantId, BandId>, std::int64_t>& tenants, const ClusterMap& map) {
  std::map<TenantId, double> sizes;
  double total = 0;
  for (const auto& [key, blocks] : tenants) {
    sizes[key.first] += static_cast<double>(blocks);
    total += static_cast<double>(blocks);
  }
  std::vector<double> growth(map.group_count());
  for (const auto& [key, blocks] : tenants) {
    const double factor = total / static_cast<double>(sizes.size()) / sizes[key.first];
    growth[map.home_of(key.second)] += std::max(factor - 1, 0.0) * static_cast<double>(blocks);
  }
  return growth;
}

}  // namespace

void Sites::count(TenantId tenant, const RegionInfo& region, std::int64_t sign) {
  const std::int64_t blocks = sign * static_cast<std::int64_t>(region.blocks());
  reserved_ += blocks;
  if (!region.shards.empty()) {
    adjust(listed_, region.shards, blocks);
  } else if (region.stretches.empty()) {
    adjust(hashed_, region.hashed_shards, blocks);
  }
  if (region.hashed_as != 0 && region.shards.empty() &&
      region.blocks() <= kMostPiledExtents * region.extents.blocks) {
    for (std::uint32_t block = 0; block < region.blocks(); ++block) {
      adjust(piled_, region.shard_of(block, region.hashed_shards), sign);
    }
  }
  // It has its table's stretches, but only a first block.
  if (region.state_of != 0 && region.inline_states && region.blocks() == 1) return;
  // A stretch counts whole, since the region grows into it with no further choice.
  std::uint32_t begin = 0;
  for (const Stretch& stretch : region.stretches) {
    const std::int64_t length = std::int64_t{stretch.end - std::exchange(begin, stretch.end)} *
                                region.extents.blocks / kExtentBlocks;
    const std::int64_t parts = std::ssize(stretch.slices);
    if (parts == 0) {
      adjust(hashed_, region.hashed_shards, sign * length);
      continue;
    }
    for (const Slice& slice : stretch.slices) {
      const std::int64_t each = sign * ((length + parts - 1) / parts);
      bands_.at(slice.band) += each;
      adjust(tenants_, {tenant, slice.band}, each);
    }
  }
}

const Survey& Sites::survey(const ClusterMap& map) const {
  if (!survey_ || survey_->epoch != map.epoch || survey_->cluster_id != map.cluster_id) {
    survey_.emplace(map);
  }
  return *survey_;
}

void Sites::require_room(std::uint64_t blocks, const ClusterMap& map) const {
  const std::uint64_t room = survey(map).room_blocks;
  const std::uint64_t free = room - std::min(room, reserved_blocks());
  if (blocks <= free) return;
  if (reserved_blocks() + blocks <= survey(map).repaired_room_blocks) {
    fail(FF_UNAVAILABLE, "servers are down, and the rest have no room for the region");
  }
  fail(FF_FULL, "the cluster is full: the region needs {}, and {} is free", format_room(blocks),
       format_room(free));
}

std::vector<double> Sites::blocks_by_band(const ClusterMap& map) const {
  std::vector<double> blocks(bands_for(map.shards.size()));
  std::copy_n(bands_.begin(), blocks.size(), blocks.begin());
  for (const auto& [recorded, total] : hashed_) {
    const std::size_t bands = bands_for(recorded == 0 ? map.founding_shards() : recorded);
    for (std::size_t band = 0; band < std::min(bands, blocks.size()); ++band) {
      blocks[band] += static_cast<double>(total) / static_cast<double>(bands);
    }
  }
  return blocks;
}

std::map<ShardId, std::int64_t> Sites::large_piles(const ClusterMap& map) const {
  std::map<ShardId, std::int64_t> large;
  for (const auto& [shard, blocks] : piled_) {
    const ServerEntry& primary = map.servers[map.shards[shard].primary];
    if (std::cmp_greater(blocks, primary.capacity_blocks / kLeastPilePart)) large[shard] = blocks;
  }
  return large;
}

ServerShares Sites::server_shares(const ClusterMap& map) const {
  const auto piles = large_piles(map);
  std::int64_t spread = reserved_;
  for (const auto& [shard, blocks] : piles) spread -= blocks;
  std::vector<double> by_band = blocks_by_band(map);
  for (double& blocks : by_band) {
    if (!piles.empty()) blocks *= static_cast<double>(spread) / static_cast<double>(reserved_);
  }
  ServerShares shares(map, by_band);
  for (const auto& [shard, blocks] : piles) shares.add(blocks, {shard});
  for (const auto& [shards, blocks] : listed_) shares.add(blocks, shards);
  return shares;
}

std::vector<Slice> Sites::slice(TenantId tenant, std::uint64_t blocks, std::size_t min_servers,
                                const ClusterMap& map) const {
  SliceRequest request{.blocks = blocks,
                       .min_servers = min_servers,
                       .taken = blocks_by_band(map),
                       .own = std::vector<std::int64_t>(survey(map).groups.size()),
                       .growth = [&] { return expected_growth(tenants_, map); }};
  for (auto each = tenants_.lower_bound({tenant, 0});
       each != tenants_.end() && each->first.first == tenant; ++each) {
    request.own[map.home_of(each->first.second)] += each->second;
  }
  return choose_slices(survey(map), std::move(request));
}

void Sites::place(TenantId tenant, RegionInfo& region, const SiteWish& wish,
                  const ClusterMap& map) const {
  const std::uint64_t blocks = region.blocks();
  require_room(blocks, map);
  if (wish.pinned_server != kNoServer) {
    region.shards = shards_where(
        map, [&](const ShardConfig& shard) { return shard.primary == wish.pinned_server; });
    if (region.shards.empty()) fail(FF_INVALID, "server {} leads no shard", wish.pinned_server);
    server_shares(map).require_room(blocks, region.shards);
    return;
  }
  region.min_servers = wish.min_servers;
  if (survey(map).is_one_sound_group) {
    region.hashed_shards = static_cast<std::uint32_t>(map.shards.size());
  } else {
    const auto end = static_cast<std::uint32_t>(placed_blocks(region));
    region.stretches = {{end, slice(tenant, end, wish.min_servers, map)}};
  }
  if (is_even(map)) return;
  const ServerShares shares = server_shares(map);
  if (shares.has_room(blocks, shards_of(region, map))) return;
  region.shards = shares.spare_full_servers(
      blocks, shards_where(map, [&](const ShardConfig& shard) { return is_served(map, shard); }));
  region.stretches.clear();
  region.hashed_shards = 0;
}

void Sites::place_like(RegionInfo model, RegionInfo& region, std::uint64_t size_bytes,
                       const ClusterMap& map) const {
  const auto extents_in = [](const RegionInfo& each, std::uint64_t blocks) {
    return blocks == 0 ? 0 : each.extents.of(static_cast<std::uint32_t>(blocks - 1)) + 1;
  };
  const std::uint64_t blocks = region.layout().blocks_for(size_bytes);
  if (extents_in(region, blocks) > extents_in(model, placed_blocks(model))) {
    fail(FF_INVALID, "a region can't be longer than the one that it is placed like");
  }
  complete(model, map);
  if (region.size_bytes != 0 && !continues(model, region)) {
    fail(FF_INVALID, "the optimizer's state is not placed like its table");
  }
  require_room(blocks - region.blocks(), map);
  if (!is_even(map)) {
    std::vector<ShardId> shards = shards_of(model, map);
    if (const std::uint32_t extents = extents_in(region, blocks); extents <= kMostPiledExtents) {
      shards.resize(extents);
      for (std::uint32_t at = 0; at < extents; ++at)
        shards[at] = model.shard_of_extent(at, map.shards.size());
    }
    server_shares(map).require_room(blocks - region.blocks(), shards);
  }
  region.size_bytes = size_bytes;
  region.hashed_as = model.hashed_id();
  region.hashed_shards = model.hashed_shards;
  region.min_servers = model.min_servers;
  region.shards = std::move(model.shards);
  region.stretches = std::move(model.stretches);
}

void Sites::grow(TenantId tenant, RegionInfo& region, std::uint64_t size_bytes,
                 const ClusterMap& map) const {
  const std::uint64_t blocks = region.layout().blocks_for(size_bytes);
  const std::uint64_t more = blocks - std::min(blocks, region.blocks());
  require_room(more, map);
  if (!region.shards.empty()) {
    server_shares(map).require_room(more, region.shards);
  } else if (!region.stretches.empty() || !survey(map).is_one_sound_group) {
    const bool was_hashed = region.stretches.empty();
    const std::uint64_t begin = was_hashed ? placed_blocks(region) : region.stretches.back().end;
    if (blocks > begin) {
      const std::uint64_t end =
          std::min(std::max({blocks, 2 * begin, kLeastGrownBlocks}), kMaxRegionBlocks);
      std::vector<Slice> slices = slice(tenant, end - begin, region.min_servers, map);
      complete(region, map);
      if (was_hashed) region.stretches.push_back({static_cast<std::uint32_t>(begin), {}});
      region.stretches.push_back({static_cast<std::uint32_t>(end), std::move(slices)});
    }
  }
  region.size_bytes = size_bytes;
}

}  // namespace ff
