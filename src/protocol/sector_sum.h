// What one sector, or a part of one, adds to a piece_sum.
#pragma once

#include "base/sector_checksums.h"
#include "protocol/pieces.h"

namespace ff {

static_assert(kSectorBytes == kSummedBytes);

// It takes the block's checksum_seed and the place, so that sound bytes from elsewhere fail too.
// No two checksums give one sum. Added as they are, two of them could cancel the same flipped bit.
constexpr std::uint32_t sector_sum(std::uint32_t seed, std::size_t offset, std::uint32_t checksum) {
  std::uint32_t sum = (checksum ^ (seed + static_cast<std::uint32_t>(offset) * 0x9e3779b1));
  sum = (sum ^ sum >> 16) * 0x7feb352d;
  sum = (sum ^ sum >> 15) * 0x846ca68b;
  return sum ^ sum >> 16;
}

}  // namespace ff
