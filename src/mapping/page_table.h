// What the pager knows of one process's pages, and which of them to evict. No I/O.
#pragma once

#include <deque>

#include "mapping/swap.h"

namespace ff::paging {

enum class PageState : std::uint8_t {
  kZero,      // Missing, and reads as zeros.
  kFar,       // Missing, and stored in its plane.
  kHinted,    // The same, and being prefetched.
  kParked,    // The same, and the pager holds a copy: it is a marker.
  kFilling,   // Missing, and being mapped ahead. It has a plane unless it is zeros.
  kReading,   // Missing, and being read for a thread that waits.
  kMapped,    // Present.
  kPinned,    // Present, and not counted: it is kept, locked, hidden or held by the kernel.
  kEvicting,  // With the evictor.
  kWriting,   // Missing, and on its way to its plane.
};

struct Page {
  // If it is mapped, its ticket in the queue. If not, the count of evictions at its last, or 0.
  std::uint32_t stamp = 0;
  Plane plane = kNoPlane;
  PageState state : 4 = PageState::kZero;
  std::uint8_t is_spared : 1 = 0;     // It is in the part of a loop that stays.
  std::uint8_t heat : 2 = 0;          // How often running it came back soon.
  std::uint8_t lives : 5 = 0;         // Turns in the queue that it has left.
  std::uint8_t has_pointers : 1 = 0;  // When it was last evicted.
  std::uint8_t is_kept : 1 = 0;       // It is never evicted.
  std::uint8_t is_stale : 1 = 0;      // It was forgotten while it was busy.

  // Whether it is being read, filled, evicted or written.
  [[nodiscard]] bool is_busy() const {
    using enum PageState;
    return state == kFilling || state == kReading || state == kEvicting || state == kWriting;
  }
};

class PageTable {
 public:
  // Every page starts as zeros or, if `stored`, in plane 1.
  explicit PageTable(bool stored);

  [[nodiscard]] const Page& get(PageIndex index) const { return pages_.get(index); }
  Page& at(PageIndex index) { return pages_.at(index); }
  // The pages that take local memory, or have been promised it.
  [[nodiscard]] std::size_t local_pages() const;
  [[nodiscard]] std::size_t mapped_pages() const { return pages_in(PageState::kMapped); }
  [[nodiscard]] std::uint32_t evictions() const { return evictions_; }
  // Not for kZero or kFar, in which pages start.
  [[nodiscard]] std::size_t pages_in(PageState state) const {
    return counts_[static_cast<std::size_t>(state)];
  }

  void set_state(PageIndex index, PageState state);
  // Ends a page's being busy.
  void settle(PageIndex index, PageState state, Swap& swap);
  // Never evicts it, until it is forgotten. It must not be leaving.
  void keep(PageIndex index);
  // For a page that a thread waits for: one that was evicted a moment ago will stay longer.
  void note_demand(PageIndex index);
  // Marks up to `count` mapped pages as kEvicting, and returns them in order of address.
  std::vector<PageIndex> pick_victims(std::size_t count);
  // Mapped pages that have pointers, the newest first. The oldest may be left out.
  [[nodiscard]] std::vector<PageIndex> pointer_pages() const;
  // As in ProgramView.
  [[nodiscard]] std::vector<PageIndex> pages_by_age(std::size_t newer, std::size_t count) const;

  // Calls visit(index, page). It may skip pages that are as they started.
  template <typename Visit>
  void for_each(PageIndex first, PageIndex end, const Visit& visit) {
    pages_.for_each(first, end, visit);
  }
  bool busy(PageIndex first, PageIndex end);
  // Makes the pages as they started: at once, or else when they settle.
  void forget(PageIndex first, PageIndex end, Swap& swap);
  // Gives up every stored page, also those that were leaving. No write may be under way.
  void release_all(Swap& swap);
  // The table of a child. No page may be leaving.
  PageTable fork(Swap& swap);

 private:
  struct Queued {
    PageIndex page;
    std::uint32_t ticket;
  };

  void consider_sparing(Page& page);
  void spare_fewer_for(const Page& returning, std::size_t count);
  void note_pinned(PageIndex index);
  void retry_pinned(std::size_t count);
  void enqueue(PageIndex index);
  [[nodiscard]] bool is_current(const Queued& entry) const;
  [[nodiscard]] bool may_go_early(PageIndex index) const;

  Page initial_;
  SparseArray<Page> pages_{initial_};
  std::deque<PageIndex> pinned_;  // To be tried again, the oldest first.
  std::deque<Queued> queue_;      // The oldest first.
  std::uint32_t tickets_ = 0;
  std::size_t spared_pages_ = 0;
  std::size_t spared_too_many_ = 0;
  std::deque<PageIndex> pointer_pages_;
  std::array<std::size_t, static_cast<std::size_t>(PageState::kWriting) + 1> counts_{};
  std::uint32_t evictions_ = 0;
};

}  // namespace ff::paging
