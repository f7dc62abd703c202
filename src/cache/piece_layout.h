// A job's cached pieces, as they lie in the memory that it shares with the agent.
//
// They are records in a log, which is written at its head and given up at its tail, on pages that
// are borrowed from the job's block cache. Nothing is ever erased: a record is dead once its
// position is below the tail, its region's floor or its block's stamp.
#pragma once

#include "base/block_copy.h"
#include "cache/cache_layout.h"
#include "protocol/pieces.h"

namespace ff {

// Bytes since the log began. Records start at multiples of sizeof(PieceHeader).
using Position = std::uint64_t;
inline constexpr Position kNoPosition = 0;

// The piece's bytes follow it, and may run on into the log's next page.
struct PieceHeader {
  Piece piece;
  RegionId region = 0;
  Lessors lessors;
};
static_assert(sizeof(PieceHeader) == 16);

constexpr std::size_t record_bytes(std::size_t length) {
  return (2 * sizeof(PieceHeader) + length - 1) / sizeof(PieceHeader) * sizeof(PieceHeader);
}

struct PieceLogState {
  std::atomic<Position> tail;
  std::atomic<Position> going;         // The tail is about to pass the records below this.
  std::atomic<std::uint32_t> buckets;  // How many of the index's are in use. 0 at first.
  // Regions share these by their ids' low bits.
  alignas(kCacheLine) std::array<std::atomic<Position>, 256> region_floors;
};

// Each cell is a tag of 24 bits from a piece's hash, never zero, above the low bits of its record's
// number. A piece is in its second bucket only if its first was full of live ones, so most
// lookups that miss need not look there.
struct alignas(kCacheLine) PieceBucket {
  std::array<std::atomic<std::uint64_t>, 8> cells;
};

// The last invalidation of the blocks that share it.
struct BlockStamp {
  std::atomic<Position> position;  // The log's head at that time.
  std::uint64_t number;            // Among the job's invalidations. Only the agent reads it.
};

// How often the program has lately read a record. The program writes these, so the agent uses them
// only to choose what to keep.
using PieceMark = std::atomic<std::uint8_t>;
inline constexpr std::uint8_t kMostMarks = 3;

class PieceLayout {
 public:
  explicit PieceLayout(const CacheLayout& cache)
      : capacity_(cache.capacity()),
        page_bytes_(cache.block_bytes()),
        tables_offset_((cache.bytes() + kCacheLine - 1) / kCacheLine * kCacheLine),
        ring_pages_(std::bit_ceil(capacity_)) {}

  [[nodiscard]] std::size_t capacity_bytes() const { return capacity_ * page_bytes_; }
  [[nodiscard]] std::size_t page_bytes() const { return page_bytes_; }
  [[nodiscard]] std::size_t ring_pages() const { return ring_pages_; }
  [[nodiscard]] std::size_t stamps() const { return 4 * ring_pages_; }
  [[nodiscard]] std::size_t marks() const {
    return std::max<std::size_t>(ring_pages_ * page_bytes_ / kLeastPieceBytes, 1);
  }
  // Enough for a cache full of such records. A full bucket costs a second wait for memory: one in
  // 40 is with 3.5 records to each, and one in 6 with the 5 that bound the index of short ones.
  [[nodiscard]] std::uint32_t buckets_for(std::size_t record_size) const {
    const std::size_t bytes_each =
        std::max(7 * record_size / 2, 5 * record_bytes(kLeastPieceBytes));
    return static_cast<std::uint32_t>(capacity_bytes() / bytes_each + 1);
  }

  // After the block cache come a PieceLogState, the numbers of the log's pages, the index and the
  // stamps. A job that reads no pieces touches none of them.
  [[nodiscard]] std::size_t tables_offset() const { return tables_offset_; }
  [[nodiscard]] std::size_t pages_offset() const { return tables_offset_ + sizeof(PieceLogState); }
  [[nodiscard]] std::size_t index_offset() const {
    return pages_offset() + std::max(ring_pages_ * sizeof(Page), kCacheLine);
  }
  [[nodiscard]] std::size_t stamps_offset() const {
    return index_offset() + buckets_for(0) * sizeof(PieceBucket);
  }
  [[nodiscard]] std::size_t cache_bytes() const {
    return stamps_offset() + stamps() * sizeof(BlockStamp);
  }

 private:
  std::size_t capacity_;
  std::size_t page_bytes_;
  std::size_t tables_offset_;
  std::size_t ring_pages_;
};

// Both start as zeros.
struct PieceMemory {
  std::byte* cache = nullptr;  // PieceLayout::cache_bytes, which the program only reads.
  PieceMark* marks = nullptr;
};

}  // namespace ff
