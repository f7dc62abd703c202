// Holding one of the row cache's segments, and what only its holder may do to it.
//
// A holder may be killed between any two instructions. So each change leaves the segment such that
// the next holder can clear it: `filled_bytes` covers whole records only, and covers each before
// the index points to it. The agent holds segments too, so nothing that is read here is believed.
#pragma once

#include <optional>
#include <vector>

#include "cache/row_cache.h"

namespace ff {

// A record, and its place in the index if it has one.
struct RowRecord {
  RowHeader header;
  std::uint32_t offset = 0;  // In its segment.
  std::size_t address = 0;
  std::uint64_t hash = 0;
  RowSlot* slot = nullptr;
};

// The next segment of a kind, in turn. It may be held, and may have changed by the time it is.
std::optional<SegmentId> next_segment(const RowCache& cache, SegmentKind kind);

// Repairs the counts after a holder's death. It leaves that for later if a segment is changing
// kind.
void recount_segments(const RowCache& cache);

// Makes readers discard what they have copied from these pages. Comes before any new use of them.
void announce_reuse(const RowCache& cache, std::span<const Page> pages);

class HeldSegment {
 public:
  // Nothing if somebody holds it.
  static std::optional<HeldSegment> hold(const RowCache& cache, SegmentId id, std::uint32_t holder);
  // Takes over from a holder that is dead, or that is the caller.
  HeldSegment(const RowCache& cache, SegmentId id) : cache_(&cache), id_(id) {}
  HeldSegment(HeldSegment&& other) noexcept
      : cache_(std::exchange(other.cache_, nullptr)), id_(other.id_) {}
  HeldSegment& operator=(HeldSegment&& other) noexcept {
    std::swap(cache_, other.cache_);
    std::swap(id_, other.id_);
    return *this;
  }
  ~HeldSegment() {
    if (cache_ != nullptr) shared().holder.store(0, std::memory_order_release);
  }

  [[nodiscard]] SegmentId id() const { return id_; }
  [[nodiscard]] SegmentKind kind() const { return shared().kind; }
  [[nodiscard]] std::size_t filled_bytes() const;
  [[nodiscard]] std::size_t spare_bytes() const {
    return cache_->layout.segment_bytes() - filled_bytes();
  }
  [[nodiscard]] std::uint64_t opened() const { return shared().opened; }
  [[nodiscard]] RowIndex index() const { return cache_->index(shared().index_size); }
  [[nodiscard]] bool can_be_found() const {
    return shared().index_size == cache_->state->index_size;
  }
  [[nodiscard]] std::uint32_t era() const { return cache_->pages[page(0)].era; }

  // These four need a segment that the index does not point into.
  void open(SegmentKind kind, std::uint32_t era);
  void set_free();
  void set_pages(std::span<const Page> pages);
  // It stays held, and counts as of no kind, until `set_pages`.
  void retire() &&;

  // Writes a record at or above `filled_bytes`, and returns the cell that would point to it.
  [[nodiscard]] RowCell write(std::size_t offset, const RowHeader& header, const std::byte* row,
                              std::uint64_t hash, RowUsage marks);
  void set_filled(std::size_t last_record, std::size_t bytes);

  // Those that the index points to.
  void list(std::vector<RowRecord>& records) const;
  // The marks of its first and last records.
  [[nodiscard]] std::array<RowUsage, 2> sample() const;
  void copy_row(const RowRecord& record, std::byte* out) const;
  void erase(std::span<const RowRecord> records);

 private:
  [[nodiscard]] RowSegment& shared() const { return cache_->segments[id_]; }
  [[nodiscard]] Page page(std::size_t number) const {
    return cache_->bounded(
        cache_->segment_pages[id_ * cache_->layout.segment_pages() + number].load(
            std::memory_order_relaxed));
  }
  [[nodiscard]] std::size_t address(std::size_t offset) const;
  [[nodiscard]] std::optional<RowRecord> record_at(std::size_t offset, std::size_t end) const;
  // How many of a row's bytes lie in its header's page.
  [[nodiscard]] std::size_t first_part(std::size_t offset, std::size_t length) const {
    return std::min(length, -(offset + sizeof(RowHeader)) & (cache_->layout.page_bytes() - 1));
  }
  void enrol(std::optional<SegmentKind> kind);
  void set_kind(SegmentKind kind);

  const RowCache* cache_;
  SegmentId id_;
};

}  // namespace ff
