// Reads and hints of ranges as pieces: many lookups at once, and one request for all that miss.
#pragma once

#include "client/batch.h"

namespace ff {

// Two designs to measure against the present one. See journal/rows.md.
// FAIRFETCH_FIXED_PIECES=N: ranges are read as aligned pieces of N bytes, a power of two from 64.
inline const std::uint64_t fixed_piece_bytes = [] {
  const char* value = secure_getenv("FAIRFETCH_FIXED_PIECES");
  return value != nullptr ? std::stoul(value) : 0;
}();
// FAIRFETCH_DECLARED_ROWS: every range is taken for a declared row, whatever its neighbours.
inline const bool has_declared_rows = secure_getenv("FAIRFETCH_DECLARED_ROWS") != nullptr;

// Bytes of a region.
struct Span {
  std::uint64_t begin = 0;
  std::uint64_t end = 0;
};

// What is fetched and cached for a range. A very short one brings its neighbours.
inline Span covering(std::uint64_t offset, std::size_t length) {
  constexpr std::uint64_t kUnit = PieceLayout::kLeastPieceBytes;
  const std::uint64_t spare = fixed_piece_bytes != 0 ? fixed_piece_bytes - 1
                              : length < kUnit       ? kUnit - 1
                                                     : 0;
  return {offset & ~spare, (offset + length + spare) & ~spare};
}

template <typename Visit>
void for_each_piece(Span span, Visit visit) {
  while (span.begin < span.end) {
    const auto offset = static_cast<std::uint16_t>(span.begin % kBlockBytes);
    const auto length = static_cast<std::uint16_t>(std::min(
        fixed_piece_bytes != 0 ? fixed_piece_bytes : kBlockBytes - offset, span.end - span.begin));
    visit(Piece{static_cast<std::uint32_t>(span.begin / kBlockBytes), offset, length});
    span.begin += length;
  }
}

// The ranges lie in the region, and are shorter than a block.
//
// Returns the places in `offsets`, in order, of those that must be read from whole blocks: because
// the block is cached or on its way, or because a server skipped the piece.
std::vector<std::size_t> gather_pieces(Cursor& cursor, const std::shared_ptr<RegionHandle>& region,
                                       Numbers offsets, std::size_t length, std::byte* out);
void hint_pieces(Cursor& cursor, const std::shared_ptr<RegionHandle>& region, Numbers offsets,
                 std::size_t length);

}  // namespace ff
