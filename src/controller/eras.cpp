#include "controller/eras.h"

namespace ff {
namespace {

// Past these the map says more roughly what was written, so less may come back.
constexpr std::size_t kMostListedRegions = 8;
constexpr std::size_t kMostEndedEras = 8;
// Ended eras that name their holders, over all shards. More would not fit in a request to etcd.
constexpr std::size_t kMostNamedEras = 2 * ClusterMap::kMaxShards;

void list_region(Era& era, RegionId region) {
  if (!std::ranges::binary_search(era.also, region)) {
    era.also.insert(std::ranges::upper_bound(era.also, region), region);
  }
  if (era.also.size() <= kMostListedRegions) return;
  era.from = std::min(era.from, era.also.front());
  era.also.clear();
}

// `era` is the later one.
void absorb(Era& era, const Era& earlier) {
  era.from = std::min(era.from, earlier.from);
  for (const RegionId region : earlier.also) list_region(era, region);
}

void drop_eras_of_deleted_regions(std::vector<Era>& eras, RegionId lost_below,
                                  const ClusterMap& map) {
  std::erase_if(eras, [&](const Era& era) {
    return era.end != 0 && has_only_deleted_regions(era, lost_below, map);
  });
}

}  // namespace

bool has_only_deleted_regions(const Era& era, RegionId lost_below, const ClusterMap& map) {
  const auto is_deleted = [&](RegionId region) { return map.is_deleted(region); };
  const RegionId first = std::max<RegionId>(std::min(era.from, lost_below), 1);
  return map.deleted.contains_all(first, std::min(era.below, lost_below)) &&
         std::ranges::all_of(era.also, is_deleted);
}

void note_holder(ShardConfig& shard, const ServerEntry& gone) {
  if (shard.eras.empty()) shard.eras.emplace_back();
  Era& present = shard.eras.back();
  (gone.came_empty ? present.founders : present.successors).push_back(gone.incarnation);
}

void forget_holders(ShardConfig& shard) {
  if (shard.eras.size() < 2) return shard.eras.clear();
  shard.eras.back().founders.clear();
  shard.eras.back().successors.clear();
}

std::vector<Era> eras_after_reset(const ShardConfig& shard, const ClusterMap& next) {
  std::vector<Era> eras = shard.eras;
  if (eras.empty()) eras.emplace_back();
  // Earlier releases kept no eras.
  if (eras.size() == 1 && shard.lost_below != 0)
    eras.insert(eras.begin(), {.end = shard.reset_epoch});
  drop_eras_of_deleted_regions(eras, shard.lost_below, next);
  for (Era& era : eras) {
    era.from = std::min(era.from, shard.lost_below);
    if (era.end != 0) era.below = std::min(era.below, shard.lost_below);
  }
  eras.back().end = next.epoch;
  // The oldest is the likeliest to have the bulk of the data, and the newest to be found.
  while (eras.size() > std::min(kMostEndedEras, 1 + kMostNamedEras / next.shards.size())) {
    absorb(eras[2], eras[1]);
    eras[2].founders.clear();
    eras[2].successors.clear();
    eras.erase(eras.begin() + 1);
  }
  eras.push_back({.from = std::numeric_limits<RegionId>::max()});
  return eras;
}

void allow_writes(ShardConfig& shard, RegionId region) {
  if (!shard.may_write(region)) list_region(shard.eras.back(), region);
}

void recover_era(ShardConfig& shard, Epoch end, const ClusterMap& map) {
  const auto era = std::ranges::find(shard.eras, end, &Era::end);
  if (era == shard.eras.end()) return;
  absorb(shard.eras.back(), *era);
  shard.eras.erase(era);
  drop_eras_of_deleted_regions(shard.eras, shard.lost_below, map);
  if (shard.eras.size() > 1) return;
  shard.eras.clear();
  shard.lost_below = 0;
}

}  // namespace ff
