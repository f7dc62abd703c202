#include "protocol/pieces.h"

#include "base/bits.h"
#include "protocol/sector_sum.h"

namespace ff {

std::uint32_t piece_sum(BlockKey key, std::size_t offset, Bytes bytes) {
  const std::uint32_t seed = checksum_seed(key);
  std::uint32_t sum = 0;
  while (!bytes.empty()) {
    // Only the first sector may begin in its middle. Those of one call are checked side by side.
    constexpr std::size_t kMostSectors = kBlockBytes / kSectorBytes;
    const std::size_t skipped = offset % kSectorBytes;
    const std::size_t size =
        std::min(bytes.size(), skipped != 0 ? kSectorBytes - skipped : kBlockBytes);
    const std::size_t sectors = (size + kSectorBytes - 1) / kSectorBytes;
    std::array<std::uint32_t, kMostSectors> checksums;
    checksum_sectors(bytes.first(size), first_bits(sectors), checksums.data());
    for (std::size_t at = 0; at < sectors; ++at) {
      sum += sector_sum(seed, offset + at * kSectorBytes, checksums[at]);
    }
    bytes = bytes.subspan(size);
    offset += size;
  }
  return sum;
}

}  // namespace ff
