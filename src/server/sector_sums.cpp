#include "server/sector_sums.h"

#include <algorithm>

#include "protocol/sector_sum.h"

namespace ff {
namespace {

Bytes sector_at(Bytes block, std::size_t start) {
  return block.subspan(start, std::min(kSectorBytes, block.size() - start));
}

}  // namespace

SectorSums::SectorSums(std::uint64_t frames, std::size_t block_bytes)
    : sectors_((block_bytes + kSectorBytes - 1) / kSectorBytes),
      memory_(frames * sectors_ * sizeof(std::uint32_t)) {}

void SectorSums::derive(FramePool::Id frame, BlockKey key, Bytes block) {
  const Sectors sectors = covering(0, block.size());
  Checksums checksums;
  checksum_sectors(block, sectors, checksums.data());
  from_checksums(key, sectors, checksums, of(frame));
}

void SectorSums::from_checksums(BlockKey key, Sectors sectors, const Checksums& checksums,
                                std::uint32_t* sums) {
  const std::uint32_t seed = checksum_seed(key);
  for (const std::uint32_t* next = checksums.data(); sectors != 0; sectors &= sectors - 1) {
    *sums++ = sector_sum(seed, std::countr_zero(sectors) * kSectorBytes, *next++);
  }
}

bool SectorSums::match(FramePool::Id frame, BlockKey key, Bytes block, Sectors sectors) const {
  Checksums checksums;
  checksum_sectors(block, sectors, checksums.data());
  return match(frame, key, sectors, checksums);
}

bool SectorSums::match(FramePool::Id frame, BlockKey key, Sectors sectors,
                       const Checksums& checksums) const {
  const std::uint32_t seed = checksum_seed(key);
  std::uint32_t differences = 0;
  for (const std::uint32_t* next = checksums.data(); sectors != 0; sectors &= sectors - 1) {
    const std::size_t sector = std::countr_zero(sectors);
    differences |= of(frame)[sector] ^ sector_sum(seed, sector * kSectorBytes, *next++);
  }
  return differences == 0;
}

bool SectorSums::move(FramePool::Id from, FramePool::Id to) {
  if (!claim(to)) return false;
  std::copy_n(of(from), sectors_, of(to));
  unclaim(to);
  return true;
}

std::optional<std::uint32_t> SectorSums::sum_parts(FramePool::Id frame, BlockKey key, Bytes block,
                                                   Piece piece) const {
  const std::size_t end = std::size_t{piece.offset} + piece.length;
  std::uint32_t total = 0;
  for (std::size_t at = piece.offset; at < end;) {
    const std::size_t start = at - at % kSectorBytes;
    const Bytes sector = sector_at(block, start);
    const std::size_t size = std::min(end, start + sector.size()) - at;
    const std::uint32_t whole = of(frame)[start / kSectorBytes];
    // The part is summed before the whole is checked, so damage that comes between is caught too.
    total += size == sector.size() ? whole : piece_sum(key, at, block.subspan(at, size));
    if (size != sector.size() && piece_sum(key, start, sector) != whole) return std::nullopt;
    at += size;
  }
  return total;
}

}  // namespace ff
