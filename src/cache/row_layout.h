// A job's cached rows, as they lie in memory that all of its processes write.
//
// Rows are records in *segments*, each of a few of the job's pages. A thread holds a segment while
// it adds to it or clears it, and others pass a held segment by, so nobody ever waits. Readers hold
// nothing: they copy a row, and then check that its page has not been used again. A *pinned* region
// has a page for each of its blocks instead, and needs no index.
//
// This is only the memory's plan. row_reader.h looks rows up, and row_writer.h adds them.
#pragma once

#include "cache/row_index.h"
#include "cache/write_guard.h"

namespace ff {

// Where bytes lie, in blocks from the start of the job's memory.
using Page = std::uint32_t;

// A number that no other living thread of the job has at the time.
using Seat = std::uint32_t;
inline constexpr Seat kSeats = 8192;

using SegmentId = std::uint32_t;

// The piece's bytes follow it, and may run on into the segment's next page.
struct RowHeader {
  Piece piece;
  RegionId region = 0;
  std::uint32_t asked = 0;  // The low half of a Stamp. Its page has the other.

  [[nodiscard]] bool names(RegionId its_region, Piece its_piece) const {
    return ((piece.bits() ^ its_piece.bits()) | (region ^ its_region)) == 0;
  }
};
static_assert(sizeof(RowHeader) == kRowAlignment);

constexpr std::size_t row_record_bytes(std::size_t length) {
  return (sizeof(RowHeader) + length + kRowAlignment - 1) / kRowAlignment * kRowAlignment;
}

struct RowPage {
  std::atomic<std::uint64_t> reused;  // RowState::reuses, when it was last given a new use.
  std::atomic<Page> next;             // In its segment.
  std::atomic<std::uint32_t> era;     // The high half of its records' stamps.
};

enum class SegmentKind : std::uint8_t {
  kUntouched,
  kLasting,  // For rows that are worth keeping.
  kPassing,  // For hinted rows that are probably read only once.
  kFree,
};
inline constexpr std::size_t kSegmentKinds = 4;

// The index only grows, and takes memory only for the part that is in use.
enum class IndexSize : std::uint8_t {
  kSmall,   // For the first few rows, which are often tables' headers.
  kFitted,  // For a cache full of rows like those that came next.
  kWhole,   // Shorter ones have crowded that.
};

// Only its holder changes it.
struct alignas(kCacheLine) RowSegment {
  static constexpr std::uint32_t kAgent = ~0U;  // Holds those that have no pages.

  std::atomic<std::uint32_t> holder;  // A seat plus one, or 0.
  std::atomic<SegmentKind> kind;
  std::atomic<IndexSize> index_size;
  std::atomic<std::uint8_t> is_changing_kind;  // The counts and the sets may disagree.
  std::atomic<std::uint32_t> filled_bytes;
  std::atomic<std::uint32_t> last_record;  // Where that starts.
  // RowState::added_bytes at that time or, for a passing one, when it was last added to.
  std::atomic<std::uint64_t> opened;
};

struct alignas(kCacheLine) RowSeat {
  std::atomic<std::uint32_t> is_writing;
  std::atomic<std::uint32_t> pinned_block;  // The last that it began to fill.
};

struct PinnedBlock {
  static constexpr std::uint64_t kFilling = 1ULL << 63;

  // 0 if it is empty, kFilling plus a seat, or one more than the stamp of its bytes.
  std::atomic<std::uint64_t> state;
  std::atomic<std::uint64_t> written;  // As in Stamps, but shared with no other block.
  std::atomic<Page> page;
  // For those that the cache has pinned by itself: see agent/kept_tables.h.
  std::atomic<std::uint8_t> is_kept;
  std::atomic<std::uint8_t> is_unread;

  void note_read() {
    if (is_unread.load(std::memory_order_relaxed) != 0) [[unlikely]] {
      const CacheWriting writing;
      is_unread.store(0, std::memory_order_relaxed);
    }
  }
};

// What one table of short rows has lately missed: see table_demand.h.
struct TableDemand {
  std::atomic<std::uint64_t> table;   // A hash.
  std::atomic<std::uint64_t> blocks;  // Up to its end, from its region's start.
  std::atomic<std::uint64_t> cost;
  std::atomic<std::uint64_t> samples;  // A bit for each sampled block.
  // Both are times, as RowState::judged_bytes.
  std::atomic<std::uint64_t> since;
  std::atomic<std::uint64_t> noted;
};

// The agent writes these. A region's is at its id's remainder, or in one of those after it.
struct RowPin {
  std::atomic<RegionId> region;
  std::atomic<std::uint32_t> first;  // Among the PinnedBlocks.
  std::atomic<std::uint32_t> blocks;
  std::atomic<std::uint32_t> reach;    // How many to search from here.
  std::atomic<std::uint64_t> dropped;  // As in Stamps, but shared with no other region.
};
inline constexpr std::size_t kMaxPins = 1024;

// How many of a region's refused rows come back: see admission_filter.h.
struct alignas(kCacheLine) RowTrend {
  std::array<std::atomic<float>, 4> shares;
  std::atomic<std::int64_t> open_bytes;
};

struct RowState {
  // Readers note these before they look, and need check no row if they are the same afterwards.
  alignas(kCacheLine) std::atomic<std::uint64_t> reuses;   // Of segments.
  alignas(kCacheLine) std::atomic<std::uint64_t> refills;  // Of pinned blocks.
  alignas(kCacheLine) std::atomic<std::uint64_t> unpins;
  std::atomic<std::uint32_t> fitted_homes;
  std::atomic<IndexSize> index_size;
  std::atomic<std::int64_t> overlap_bytes;  // Until so many are added, lookups try both sizes.
  std::atomic<std::uint32_t> has_eras;      // Some page's era is not 0.

  // The rest only guides the policy.
  // Of each kind's segments, in the low half. The high half counts its changes.
  alignas(kCacheLine) std::array<std::atomic<std::uint64_t>, kSegmentKinds> counts;
  std::atomic<std::uint32_t> needs_recount;
  std::array<std::atomic<SegmentId>, kSegmentKinds> hands;  // Where each search goes on.
  std::atomic<std::uint32_t> is_full;                       // New rows push live ones out.
  // For each kind, segments that have room, each plus one.
  alignas(kCacheLine) std::array<std::array<std::atomic<SegmentId>, 16>, kSegmentKinds> heads;
  alignas(kCacheLine) std::atomic<std::uint64_t> judged_bytes;  // See admission_filter.h.
  std::atomic<std::uint32_t> usual_bytes;
  std::atomic<std::uint64_t> added_bytes;  // Of new rows. Hints age by it.
  std::atomic<std::int64_t> cells;         // Roughly.
  std::atomic<std::uint64_t> wasted_bytes;
  // For the agent, which divides the job's pages between rows and blocks.
  std::atomic<std::uint64_t> regret_bytes;
  alignas(kCacheLine) std::atomic<std::uint32_t> wants_pages;
  std::atomic<std::uint64_t> wanted_table;  // The BlockKey that it ends before, or 0.
  alignas(kCacheLine) std::array<TableDemand, 256> demands;

  std::array<RowTrend, 256> trends;  // By the low bits of a region's id.
  std::array<RowPin, kMaxPins> pins;
};

constexpr std::size_t whole_lines(std::size_t bytes) {
  return (bytes + kCacheLine - 1) / kCacheLine * kCacheLine;
}

class RowLayout {
 public:
  static constexpr std::size_t kMostSegmentPages = 32;

  // The job may cache `capacity` pages, whose numbers are below `page_limit`.
  RowLayout(std::size_t capacity, std::size_t page_limit, std::size_t page_bytes);

  // Blocks keep so many whatever the program does, since the agent needs some to answer at all.
  static std::size_t least_block_pages(std::size_t capacity) {
    return std::min(capacity, std::max<std::size_t>(capacity / 256, 2));
  }

  [[nodiscard]] std::size_t capacity() const { return capacity_; }
  [[nodiscard]] std::size_t page_limit() const { return page_limit_; }
  [[nodiscard]] int page_shift() const { return page_shift_; }
  [[nodiscard]] std::size_t page_bytes() const { return std::size_t{1} << page_shift_; }
  [[nodiscard]] std::size_t segment_pages() const { return segment_pages_; }
  [[nodiscard]] std::size_t segment_bytes() const { return segment_pages_ << page_shift_; }
  // A segment has at most 2,048 records, which bounds the time that it takes to clear.
  [[nodiscard]] std::size_t record_bytes(std::size_t length) const {
    return std::max(row_record_bytes(length), segment_bytes() / 2048);
  }
  [[nodiscard]] SegmentId segments() const { return segments_; }
  // Segments start with the pages that blocks come to last, so that rows can take those without
  // asking the agent.
  [[nodiscard]] Page first_untouched_page(SegmentId segment) const {
    return static_cast<Page>(capacity_ - (segment + 1) * segment_pages_);
  }
  // Twice what can be in use, since each region needs a run of them.
  [[nodiscard]] std::size_t pinned_blocks() const { return 2 * capacity_; }

  // Of the tables. A job that reads no rows touches few of them.
  [[nodiscard]] std::size_t bytes() const { return bytes_; }

 private:
  friend struct RowCache;

  std::size_t capacity_;
  std::size_t page_limit_;
  int page_shift_;
  std::size_t segment_pages_;
  SegmentId segments_;
  std::size_t homes_;
  std::size_t set_words_;
  std::size_t segments_at_, segment_pages_at_, sets_at_, pages_at_, index_at_, pinned_at_,
      seats_at_;
  std::size_t bytes_ = sizeof(RowState);
};

}  // namespace ff
