// Checksums of the parts of a block, from which both its own and its readers' sums follow.
#pragma once

#include "base/checksum.h"

namespace ff {

inline constexpr std::size_t kSummedBytes = 128;

// Writes extend_checksum(0, ...) of each part of that length that has its bit set, back to back.
// The last part of the bytes may be shorter.
void checksum_sectors(Bytes block, std::uint32_t sectors, std::uint32_t* checksums);
// By how much the block's checksum moves if those of its sectors go from `before` to `after`.
std::uint32_t checksum_change(std::size_t block_bytes, std::uint32_t sectors,
                              const std::uint32_t* before, const std::uint32_t* after);

}  // namespace ff
