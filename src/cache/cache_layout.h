// A job's cache as it lies in the memory that it shares with the agent.
#pragma once

#include <algorithm>
#include <array>
#include <atomic>
#include <bit>

#include "base/shared_memory.h"
#include "cache/eviction.h"
#include "cache/intake.h"
#include "cache/row_layout.h"
#include "cache/stamps.h"

namespace ff {

using EntryId = std::uint32_t;
inline constexpr EntryId kNoEntry = 0xffffffff;

inline constexpr Page kNoPage = 0xffffffff;
// No page yet, but the block has been asked for.
inline constexpr Page kPageDue = kNoPage - 1;

inline constexpr std::size_t kMaxCacheBlocks = std::size_t{1} << 28;
// Writes that an agent works on at once for one job.
inline constexpr std::size_t kMaxJobOperations = 256;

// When a prefetch is expected, by the agent's clock. It wraps.
struct DueTime {
  static DueTime at(Nanos time) { return {static_cast<std::uint32_t>(time / kMicrosecond)}; }
  [[nodiscard]] Nanos from(Nanos now) const {
    return static_cast<std::int32_t>(micros - at(now).micros) * kMicrosecond;
  }

  std::uint32_t micros = 0;
};

// A block that is cached or, with no page yet, on its way.
struct CacheEntry {
  // Rises when the entry lets go of its page, before the page or the entry is used again.
  std::atomic<std::uint64_t> generation;
  std::atomic<std::uint64_t> key;
  std::atomic<Page> page;
  std::atomic<std::uint32_t> lessors;  // While the page is due, a DueTime.
};

// An index cell is a key's 32-bit hash above its entry's id plus one. Zero is empty.
using IndexCell = std::atomic<std::uint64_t>;

struct CacheFlags {
  std::atomic<bool> has_any;  // Some entry is in use.
  std::atomic<bool> has_ended;
  // No entry counts while its region has a bar. Regions share these by their ids' low bits.
  std::array<std::atomic<std::uint32_t>, 4096> bars;

  [[nodiscard]] bool is_barred(RegionId region) const {
    return has_ended.load(std::memory_order_acquire) ||
           bars[region % bars.size()].load(std::memory_order_acquire) != 0;
  }
};

class CacheLayout {
 public:
  explicit CacheLayout(std::size_t capacity, std::size_t block_bytes = kBlockBytes)
      : capacity_(capacity),
        block_bytes_(block_bytes),
        cells_(std::bit_ceil(2 * entries())),
        rows_(capacity, capacity + spare_pages(), block_bytes) {}

  [[nodiscard]] std::size_t capacity() const { return capacity_; }
  [[nodiscard]] std::size_t block_bytes() const { return block_bytes_; }
  // Prefetches that may be queued or in flight.
  [[nodiscard]] std::size_t max_prefetches() const {
    return std::clamp<std::size_t>(capacity_, 1024, 16384);
  }
  [[nodiscard]] std::size_t entries() const { return capacity_ + max_prefetches() + 1; }
  [[nodiscard]] std::size_t cells() const { return cells_; }

  // Pages for blocks on their way into the cache: prefetches, and those that programs have fetched.
  [[nodiscard]] std::size_t landing_pages() const {
    return std::clamp<std::size_t>(capacity_ / 32, std::min<std::size_t>(capacity_ / 8, 64), 512);
  }
  [[nodiscard]] std::size_t intake_cells() const {
    return std::clamp(std::bit_floor(capacity_ / 32),
                      std::min<std::size_t>(std::bit_ceil(capacity_), 128), Intake::kMostCells);
  }
  [[nodiscard]] std::size_t spare_pages() const { return landing_pages() + intake_cells(); }

  [[nodiscard]] const RowLayout& rows() const { return rows_; }

  // First comes what programs can write: a page for each frame, the spare pages, the rows'
  // tables and the intake. So the agent gives a cached block's bytes to nobody but the job itself.
  [[nodiscard]] std::size_t first_spare_page() const { return capacity_; }
  [[nodiscard]] Page first_intake_page() const {
    return static_cast<Page>(capacity_ + landing_pages());
  }
  [[nodiscard]] std::size_t rows_offset() const {
    return whole_lines(rows_.page_limit() * block_bytes_);
  }
  [[nodiscard]] std::size_t intake_offset() const {
    return whole_lines(rows_offset() + rows_.bytes());
  }
  [[nodiscard]] std::size_t writable_bytes() const {
    return shared_file_bytes(intake_offset() + Intake::bytes(intake_cells()));
  }
  // They can only read the rest: the blocks' index, entries and flags, and the stamps.
  [[nodiscard]] std::size_t index_offset() const { return writable_bytes(); }
  [[nodiscard]] std::size_t entries_offset() const {
    return index_offset() + cells_ * sizeof(IndexCell);
  }
  [[nodiscard]] std::size_t flag_offset() const {
    return entries_offset() + entries() * sizeof(CacheEntry);
  }
  [[nodiscard]] std::size_t stamps_offset() const {
    return whole_lines(flag_offset() + sizeof(CacheFlags));
  }
  [[nodiscard]] std::size_t bytes() const { return stamps_offset() + Stamps::bytes(capacity_); }

 private:
  std::size_t capacity_;
  std::size_t block_bytes_;
  std::size_t cells_;
  RowLayout rows_;
};

}  // namespace ff
