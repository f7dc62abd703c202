// Measures how much of each block a thread would use, if it read whole blocks.
//
// It keeps the parts that have been read of the blocks that a cache would still hold. So it gives
// the same answer whether the thread is now reading blocks or pieces.
#pragma once

#include <algorithm>
#include <array>
#include <bit>
#include <vector>

#include "protocol/pieces.h"

namespace ff {

// A block is worth fetching whole if this many sixteenths of it are then used.
inline constexpr int kDenseSixteenths = 10;

class Density {
 public:
  explicit Density(std::size_t cache_blocks)
      : blocks_(std::bit_floor(std::min(cache_blocks, kMostBlocks))) {}

  void note(RegionId region, Piece piece) {
    const std::uint64_t place = mix(region) + piece.block;
    const auto tag = static_cast<std::uint16_t>(place / blocks_.size() | 1U << 15);
    Block& block = blocks_[place & (blocks_.size() - 1)];
    int change = 0;
    if (block.tag != tag) {
      block = {tag, 0};
      change = -kDenseSixteenths;
    }
    const unsigned parts =
        (2U << (piece.offset + piece.length - 1) / kPartBytes) - (1U << piece.offset / kPartBytes);
    change += std::popcount(parts & ~std::exchange(block.parts, block.parts | parts));
    int& score = scores_[region % scores_.size()];
    score = std::clamp(score + change, -kMemory, kMemory);
  }

  [[nodiscard]] bool is_dense(RegionId region) const {
    return scores_[region % scores_.size()] > 0;
  }

 private:
  static constexpr std::size_t kMostBlocks = std::size_t{1} << 16;
  static constexpr std::size_t kPartBytes = kBlockBytes / 16;
  static constexpr int kMemory = 64;  // A few blocks' worth, so that a new phase shows soon.

  struct Block {
    std::uint16_t tag = 0;
    std::uint16_t parts = 0;
  };

  std::vector<Block> blocks_;
  std::array<int, 64> scores_{};  // Regions share them by their ids' low bits.
};

}  // namespace ff
