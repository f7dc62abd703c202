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

// What one message may ask for. An answer of that size holds a link for 5 µs at 25 Gb/s.
inline constexpr std::size_t kMessagePieces = 64;
inline constexpr std::size_t kMessagePieceBytes = 4 * kBlockBytes;

// What an answer with so many bytes of pieces takes on a link.
constexpr std::uint32_t wire_piece_bytes(std::size_t bytes) {
  constexpr std::uint32_t kHeadBytes = 36;
  return kHeadBytes + static_cast<std::uint32_t>(bytes);
}

// The pieces that one message asks for, each with its shard, as they travel.
class PieceList {
 public:
  static constexpr std::size_t kEntryBytes = sizeof(Piece) + sizeof(ShardId);

  // False unless `encoded` is a list within the limits, of pieces that fit such blocks.
  bool assign(Bytes encoded, std::size_t block_bytes);
  void clear() { count_ = bytes_ = 0; }
  [[nodiscard]] bool has_room_for(Piece piece) const {
    return count_ < kMessagePieces && bytes_ + piece.length <= kMessagePieceBytes;
  }
  void push(Piece piece, ShardId shard) {
    std::byte* entry = &encoded_[count_++ * kEntryBytes];
    std::memcpy(entry, &piece, sizeof piece);
    std::memcpy(entry + sizeof piece, &shard, sizeof shard);
    bytes_ += piece.length;
  }

  [[nodiscard]] std::size_t size() const { return count_; }
  // Of the pieces themselves.
  [[nodiscard]] std::size_t bytes() const { return bytes_; }
  [[nodiscard]] Piece operator[](std::size_t index) const { return field<Piece>(index, 0); }
  [[nodiscard]] ShardId shard(std::size_t index) const {
    return field<ShardId>(index, sizeof(Piece));
  }
  [[nodiscard]] Bytes encoded() const { return std::span(encoded_).first(count_ * kEntryBytes); }

 private:
  template <typename T>
  [[nodiscard]] T field(std::size_t index, std::size_t offset) const {
    std::array<std::byte, sizeof(T)> raw;
    std::memcpy(raw.data(), &encoded_[index * kEntryBytes + offset], sizeof raw);
    return std::bit_cast<T>(raw);
  }

  std::uint32_t count_ = 0;
  std::uint32_t bytes_ = 0;
  std::array<std::byte, kMessagePieces * kEntryBytes> encoded_;
};

// Pieces are checked by sectors. A server keeps a sum for each sector of a block that it has
// checked against the writer's checksum. Sums add up, so one number covers all the pieces of a
// message.
inline constexpr std::size_t kSectorBytes = 128;

// The sum of these bytes, which lie at this offset of this block.
std::uint32_t piece_sum(BlockKey key, std::size_t offset, Bytes bytes);

}  // namespace ff
