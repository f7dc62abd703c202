#include "protocol/pieces.h"

#include "protocol/sector_sum.h"

namespace ff {

std::uint32_t piece_sum(BlockKey key, std::size_t offset, Bytes bytes) {
  const std::uint32_t seed = checksum_seed(key);
  std::uint32_t sum = 0;
  while (!bytes.empty()) {
    const std::size_t size = std::min(bytes.size(), kSectorBytes - offset % kSectorBytes);
    std::uint32_t checksum = 0;
    checksum_sectors(bytes.first(size), 1, &checksum);
    sum += sector_sum(seed, offset, checksum);
    bytes = bytes.subspan(size);
    offset += size;
  }
  return sum;
}

}  // namespace ff
