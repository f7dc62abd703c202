// A piece is a range of bytes within one block: a row, or the part of one that lies in that block.
#pragma once

#include <algorithm>
#include <array>
#include <bit>
#include <cstring>

#include "base/types.h"

namespace ff {

struct Piece {
  std::uint32_t block = 0;
  std::uint16_t offset = 0;
  std::uint16_t length = 0;

  [[nodiscard]] std::uint64_t bits() const { return std::bit_cast<std::uint64_t>(*this); }
  [[nodiscard]] bool fits(std::size_t block_bytes) const {
    return length != 0 && std::size_t{offset} + length <= block_bytes;
  }
  bool operator==(const Piece&) const = default;
};

// Shorter ranges are fetched as the aligned pieces of this length that cover them.
inline constexpr std::size_t kLeastPieceBytes = 64;

// Bytes of a region.
struct Span {
  std::uint64_t begin = 0;
  std::uint64_t end = 0;
};

// What is fetched and cached for a range. A very short one brings its neighbours.
inline Span covering(std::uint64_t offset, std::size_t length) {
  const std::uint64_t spare = length < kLeastPieceBytes ? kLeastPieceBytes - 1 : 0;
  return {offset & ~spare, (offset + length + spare) & ~spare};
}

inline Piece first_piece(Span span) {
  const std::uint64_t offset = span.begin % kBlockBytes;
  const std::uint64_t length = std::min(kBlockBytes - offset, span.end - span.begin);
  // Put together in a register, since reading narrow stores back as one word is slow.
  return std::bit_cast<Piece>(span.begin / kBlockBytes | offset << 32 | length << 48);
}

template <typename Visit>
void for_each_piece(Span span, Visit visit) {
  while (span.begin < span.end) {
    const Piece piece = first_piece(span);
    visit(piece);
    span.begin += piece.length;
  }
}

// Pieces are checked by sectors. A server keeps a sum for each sector of a block that it has
// checked against the writer's checksum. Sums add up, so one number covers all the pieces of a
// message.
inline constexpr std::size_t kSectorBytes = 128;

// The sum of these bytes, which lie at this offset of this block.
std::uint32_t piece_sum(BlockKey key, std::size_t offset, Bytes bytes);

}  // namespace ff
