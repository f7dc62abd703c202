#pragma once

#include "base/fields.h"
#include "base/types.h"

namespace ff {

// How a region's blocks are cut into extents. Only an optimizer's state differs from the default:
// each of its extents holds the state of one of its table's, so that the two share a shard.
struct Extents {
  std::uint32_t blocks = kExtentBlocks;
  std::uint32_t first_blocks = kExtentBlocks;  // In the first extent.

  // Enough for any optimizer's state. Longer extents would load the servers unevenly.
  static constexpr std::uint32_t kMostBlocks = 16 * kExtentBlocks;

  [[nodiscard]] bool is_sound() const {
    return blocks != 0 && blocks <= kMostBlocks && first_blocks != 0 && first_blocks <= kMostBlocks;
  }
  [[nodiscard]] std::uint32_t of(std::uint32_t block) const {
    if (*this == Extents{}) return block / kExtentBlocks;  // It needs no division.
    return block < first_blocks ? 0 : 1 + (block - first_blocks) / blocks;
  }
  [[nodiscard]] std::uint64_t start_of(std::uint64_t extent) const {
    return extent == 0 ? 0 : first_blocks + (extent - 1) * blocks;
  }
  FF_FIELDS(blocks, first_blocks)
  bool operator==(const Extents&) const = default;
};

}  // namespace ff
