#include "protocol/pieces.h"

#define XXH_INLINE_ALL
#include <xxhash.h>

#include <algorithm>

namespace ff {
namespace {

// Its length is known, which leaves no branch.
[[gnu::flatten]] std::uint64_t whole_sector_hash(const std::byte* sector, std::uint64_t seed) {
  return XXH3_64bits_withSeed(sector, kSectorBytes, seed);
}

}  // namespace

// Each sector's hash is seeded with its place, so that sound bytes from elsewhere fail too.
std::uint32_t piece_sum(BlockKey key, std::size_t offset, Bytes bytes) {
  const std::uint64_t seed = mix(key.bits());
  std::uint64_t sum = 0;
  while (!bytes.empty()) {
    const std::size_t size = std::min(bytes.size(), kSectorBytes - offset % kSectorBytes);
    sum += size == kSectorBytes ? whole_sector_hash(bytes.data(), seed + offset)
                                : XXH3_64bits_withSeed(bytes.data(), size, seed + offset);
    bytes = bytes.subspan(size);
    offset += size;
  }
  return static_cast<std::uint32_t>(sum);
}

}  // namespace ff
