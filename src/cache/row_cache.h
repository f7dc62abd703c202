// One process's way into a job's cached rows. Any process of the job can write anything there, so
// whoever follows a number that it finds bounds it first.
#pragma once

#include "cache/cache_layout.h"

namespace ff {

inline constexpr auto kRelaxed = std::memory_order_relaxed;

struct RowCache {
  static constexpr std::size_t kSmallHomes = 1024;

  RowCache(const CacheLayout& whole, std::byte* memory);

  // What the rows have, or can take without asking.
  [[nodiscard]] std::size_t room_bytes() const;
  // Hinted rows stay until they are read, if no more than this waits at once.
  [[nodiscard]] std::size_t hint_window_bytes() const {
    return std::max(room_bytes(), layout.capacity() / 32 * layout.page_bytes()) / 4;
  }
  // Of hinted rows that were dropped unread, since any of the job's threads last asked.
  [[nodiscard]] std::uint64_t take_wasted_bytes() const {
    if (state->wasted_bytes == 0) return 0;
    const CacheWriting writing;
    return state->wasted_bytes.exchange(0);
  }

  [[nodiscard]] std::size_t homes_in_use(IndexSize size) const {
    if (size == IndexSize::kWhole) return homes.size();
    return std::min(size == IndexSize::kSmall ? kSmallHomes : state->fitted_homes.load(),
                    homes.size());
  }
  [[nodiscard]] RowIndex index(IndexSize size) const {
    return {homes.data(), homes_in_use(size), size == IndexSize::kFitted};
  }
  [[nodiscard]] RowIndex index() const { return index(state->index_size); }
  // So many of the tables' first bytes are read at random, and should be on huge pages.
  [[nodiscard]] std::size_t busy_bytes() const {
    return layout.index_at_ + homes_in_use(state->index_size) * sizeof(RowBucket);
  }

  [[nodiscard]] std::size_t count(SegmentKind kind) const;
  [[nodiscard]] Page bounded(Page page) const {
    return std::min(page, static_cast<Page>(layout.page_limit() - 1));
  }
  [[nodiscard]] std::byte* start_of(Page page) const {
    return bytes + (std::size_t{bounded(page)} << layout.page_shift());
  }
  // Empty unless the region is pinned. It holds for as long as RowState::unpins stays the same.
  [[nodiscard]] std::span<PinnedBlock> pinned(RegionId region) const {
    return pin_of(region).blocks;
  }
  struct Pin {
    std::span<PinnedBlock> blocks;
    Stamp dropped = 0;
  };
  [[nodiscard]] Pin pin_of(RegionId region) const;

  RowLayout layout;
  Stamps stamps;
  std::byte* bytes;
  RowState* state;
  std::span<RowSegment> segments;
  std::span<std::atomic<Page>> segment_pages;
  std::span<std::atomic<std::uint64_t>> sets;  // For each kind, a bit for each segment.
  std::span<RowPage> pages;
  std::span<RowBucket> homes;
  std::span<PinnedBlock> pinned_blocks;
  std::span<RowSeat> seats;
};

// Writes bytes that others may be reading. They find that out afterwards, and discard their copy.
void overwrite(std::byte* to, Bytes from);

}  // namespace ff
