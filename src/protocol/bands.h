// Where a region's blocks lie. A region names bands of shards, and the map says which group of
// servers has each band, so a region stays on few servers however the cluster changes.
#pragma once

#include <bit>
#include <vector>

#include "base/fields.h"
#include "base/types.h"

namespace ff {

using GroupId = std::uint16_t;
using BandId = std::uint16_t;

// A band is this many consecutive shards: enough to load each server of a group about equally.
inline constexpr std::uint32_t kBandShards = 32;

constexpr BandId band_of(std::size_t shard) { return static_cast<BandId>(shard / kBandShards); }
// The last one may be short.
constexpr std::size_t bands_for(std::size_t shards) {
  return (shards + kBandShards - 1) / kBandShards;
}

// One of the equal parts of a stretch.
struct Slice {
  BandId band = 0;
  std::uint32_t skipped = 0;  // A bit for each shard of the band that it leaves out. Never all.

  [[nodiscard]] std::uint32_t shard_count() const { return std::popcount(~skipped); }
  // `index` is below shard_count().
  [[nodiscard]] ShardId shard(std::uint32_t index) const {
    std::uint32_t used = ~skipped;
    for (; index > 0; --index) used &= used - 1;
    return static_cast<ShardId>(band * kBandShards + std::countr_zero(used));
  }
  [[nodiscard]] ShardId shard_for(std::uint32_t hash) const {
    if (skipped == 0) return static_cast<ShardId>(band * kBandShards + hash % kBandShards);
    return shard(static_cast<std::uint32_t>(std::uint64_t{hash} * shard_count() >> 32));
  }
  FF_FIELDS(band, skipped)
  auto operator<=>(const Slice&) const = default;
};

// The extents that begin below block `end` and are in no earlier stretch. They are hashed over the
// slices. A region is made with one stretch, and gets more as it grows, so no block ever moves.
struct Stretch {
  std::uint32_t end = 0;
  // A band that comes twice takes twice as much. Empty: see RegionInfo::hashed_shards.
  std::vector<Slice> slices;

  [[nodiscard]] ShardId shard_for(std::uint64_t hash) const {
    return slices[(hash >> 32) * slices.size() >> 32].shard_for(static_cast<std::uint32_t>(hash));
  }
  FF_FIELDS(end, slices)
  auto operator<=>(const Stretch&) const = default;
};

}  // namespace ff
