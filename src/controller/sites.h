// Chooses the shards of each new region, and keeps count of the room that regions were promised.
// No call takes longer as regions grow in number.
#pragma once

#include <map>
#include <optional>

#include "controller/survey.h"
#include "protocol/region.h"

namespace ff {

struct SiteWish {
  std::uint32_t min_servers = 0;  // For bandwidth. More than there are means all.
  ServerId pinned_server = kNoServer;
};

// It follows from the regions' records, and is not stored. One thread at a time may call it. Maps
// of one cluster and epoch are taken to be the same.
class Sites {
 public:
  void add(TenantId tenant, const RegionInfo& region) { count(tenant, region, 1); }
  void remove(TenantId tenant, const RegionInfo& region) { count(tenant, region, -1); }
  [[nodiscard]] std::uint64_t reserved_blocks() const { return reserved_; }

  // Gives shards to a region that has its size and has not been added. Throws FF_FULL if there is
  // no room, or FF_UNAVAILABLE if there would be with the servers that are down.
  void place(TenantId tenant, RegionInfo& region, const SiteWish& wish,
             const ClusterMap& map) const;
  // The same for a larger size of one that has been added. Its blocks stay where they are.
  void grow(TenantId tenant, RegionInfo& region, std::uint64_t size_bytes,
            const ClusterMap& map) const;
  // Gives it this size, and the model's shard for each extent. Throws as `place` does, or
  // FF_INVALID if that would move a block or the model has too few extents.
  void place_like(RegionInfo model, RegionInfo& region, std::uint64_t size_bytes,
                  const ClusterMap& map) const;

 private:
  void count(TenantId tenant, const RegionInfo& region, std::int64_t sign);
  const Survey& survey(const ClusterMap& map) const;
  void require_room(std::uint64_t blocks, const ClusterMap& map) const;
  // Of the regions that list no shards.
  [[nodiscard]] std::vector<double> blocks_by_band(const ClusterMap& map) const;
  [[nodiscard]] std::map<ShardId, std::int64_t> large_piles(const ClusterMap& map) const;
  // If not, the cluster's room says too little about a single server's.
  [[nodiscard]] bool is_even(const ClusterMap& map) const {
    return listed_.empty() && large_piles(map).empty();
  }
  [[nodiscard]] ServerShares server_shares(const ClusterMap& map) const;
  [[nodiscard]] std::vector<Slice> slice(TenantId tenant, std::uint64_t blocks,
                                         std::size_t min_servers, const ClusterMap& map) const;

  // All in blocks.
  std::int64_t reserved_ = 0;
  std::vector<std::int64_t> bands_ = std::vector<std::int64_t>(bands_for(ClusterMap::kMaxShards));
  std::map<std::pair<TenantId, BandId>, std::int64_t> tenants_;
  std::map<std::uint32_t, std::int64_t> hashed_;  // By RegionInfo::hashed_shards.
  std::map<std::vector<ShardId>, std::int64_t> listed_;
  // Of small regions that are placed like another, and so pile up in its few shards.
  std::map<ShardId, std::int64_t> piled_;

  mutable std::optional<Survey> survey_;
};

// A record from before clusters could gain shards doesn't say how many its region is hashed over.
inline void complete(RegionInfo& region, const ClusterMap& map) {
  if (region.hashed_shards == 0 && region.stretches.empty() && region.shards.empty()) {
    region.hashed_shards = map.founding_shards();
  }
}

}  // namespace ff
