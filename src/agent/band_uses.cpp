#include "agent/band_uses.h"

namespace ff {
namespace {

constexpr BandId kEveryBand = std::numeric_limits<BandId>::max();

}  // namespace

std::vector<BandUses::Key> BandUses::keys_of(const RegionInfo& region, bool is_leased) {
  const ServerUse use = is_leased ? ServerUse::kLease : ServerUse::kLink;
  std::vector<Key> keys;
  for (const ShardId shard : region.shards) keys.emplace_back(band_of(shard), use);
  if (!keys.empty()) return keys;
  for (const Stretch& stretch : region.stretches) {
    if (stretch.slices.empty()) return {{kEveryBand, use}};
    for (const Slice& slice : stretch.slices) keys.emplace_back(slice.band, use);
  }
  if (keys.empty()) keys.emplace_back(kEveryBand, use);
  return keys;
}

bool BandUses::add(const RegionInfo& region, bool is_leased) {
  const std::size_t known = counts_.size();
  for (const Key& key : keys_of(region, is_leased)) ++counts_[key].regions;
  return counts_.size() != known;
}

void BandUses::remove(const RegionInfo& region, bool is_leased, std::uint64_t last_write) {
  for (const Key& key : keys_of(region, is_leased)) {
    Count& count = counts_.at(key);
    if (is_leased) count.last_write = last_write;
    has_unused_ |= --count.regions == 0;
  }
}

bool BandUses::forget_unused(std::uint64_t ended_below) {
  if (!std::exchange(has_unused_, false)) return false;
  return absl::erase_if(counts_, [&](const auto& entry) {
           if (entry.second.regions != 0) return false;
           const bool has_ended = entry.second.last_write < ended_below;
           has_unused_ |= !has_ended;
           return has_ended;
         }) != 0;
}

std::vector<ServerUse> BandUses::of_servers(const ClusterMap& map) const {
  std::vector<ServerUse> uses(map.servers.size());
  for (const auto& [key, count] : counts_) {
    const auto [band, use] = key;
    if (band == kEveryBand) {
      for (ServerUse& each : uses) each = std::max(each, use);
      continue;
    }
    const std::size_t first = std::size_t{band} * kBandShards;
    for (std::size_t shard = first; shard < std::min(first + kBandShards, map.shards.size());
         ++shard) {
      for (const ServerId server : {map.shards[shard].primary, map.shards[shard].backup}) {
        if (server < uses.size()) uses[server] = std::max(uses[server], use);
      }
    }
  }
  return uses;
}

}  // namespace ff
