// What a process shows its next agent, so that a growth which a restore has undone is noticed.
#pragma once

#include "protocol/region.h"

namespace ff {

// Covers just the stretches that place the region's first bytes. Stretches are measured in whole
// extents of the usual length, and an optimizer's state has longer or shorter ones.
inline std::uint64_t kept_placement(const RegionInfo& region, std::uint64_t bytes) {
  const std::uint64_t blocks = region.layout().blocks_for(bytes);
  if (blocks == 0) return 0;
  const std::uint64_t last_extent = region.extents.of(static_cast<std::uint32_t>(blocks - 1));
  const RegionInfo usual{.stretches = region.stretches};
  return usual.placement_digest(last_extent * kExtentBlocks * kBlockBytes + 1);
}

}  // namespace ff
