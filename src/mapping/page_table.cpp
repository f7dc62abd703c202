#include "mapping/page_table.h"

#include <limits>

namespace ff::paging {
namespace {

constexpr PageIndex kEnd = std::numeric_limits<PageIndex>::max();
constexpr int kMaxHeat = 3;
constexpr int kLivesForHeat = 4;
constexpr int kSparedLives = 31;
constexpr std::size_t kUnsparedByPrefetch = 4;
constexpr std::size_t kSparedEighths = 5;  // Of the mapped pages, at most.
constexpr std::size_t kLongestLoop = 4;    // In evictions, over the number of mapped pages.
constexpr std::size_t kPointerPages = 2048;
constexpr std::size_t kVictimsForARetry = 8;
constexpr std::size_t kLeastQueue = 1024;  // Before stale entries are cleared out.

}  // namespace

PageTable::PageTable(bool stored)
    : initial_(stored ? Page{.plane = 1, .state = PageState::kFar} : Page{}) {}

std::size_t PageTable::local_pages() const {
  using enum PageState;
  return pages_in(kParked) + pages_in(kFilling) + pages_in(kReading) + pages_in(kMapped) +
         pages_in(kEvicting);
}

void PageTable::set_state(PageIndex index, PageState state) {
  Page& page = pages_.at(index);
  if (state == PageState::kMapped && page.is_kept != 0) state = PageState::kPinned;
  if (state == PageState::kPinned && page.is_kept == 0) note_pinned(index);
  --counts_[static_cast<std::size_t>(page.state)];
  ++counts_[static_cast<std::size_t>(state)];
  const bool was_prefetched = page.state == PageState::kFilling && page.plane != kNoPlane;
  page.state = state;
  spared_pages_ -= page.is_spared;
  page.is_spared = 0;
  if (state != PageState::kMapped) return;
  if (was_prefetched && page.stamp != 0) consider_sparing(page);
  enqueue(index);
  if (page.has_pointers == 0) return;
  pointer_pages_.push_front(index);
  if (pointer_pages_.size() > kPointerPages) pointer_pages_.pop_back();
}

void PageTable::settle(PageIndex index, PageState state, Swap& swap) {
  set_state(index, state);
  if (get(index).is_stale != 0) forget(index, index + 1, swap);
}

void PageTable::keep(PageIndex index) {
  at(index).is_kept = 1;
  if (get(index).state == PageState::kMapped) set_state(index, PageState::kPinned);
}

void PageTable::note_pinned(PageIndex index) {
  if (pinned_.size() > 2 * pages_in(PageState::kPinned) + kLeastQueue) {
    std::ranges::sort(pinned_);
    pinned_.erase(std::unique(pinned_.begin(), pinned_.end()), pinned_.end());
    std::erase_if(pinned_, [&](PageIndex each) { return get(each).state != PageState::kPinned; });
  }
  pinned_.push_back(index);
}

// What held a page may have let go: a lock, a protection or a device's transfer.
void PageTable::retry_pinned(std::size_t count) {
  for (; count > 0 && !pinned_.empty(); pinned_.pop_front()) {
    if (get(pinned_.front()).state != PageState::kPinned) continue;
    set_state(pinned_.front(), PageState::kMapped);
    --count;
  }
}

std::vector<PageIndex> PageTable::pointer_pages() const {
  std::vector<PageIndex> mapped;
  std::ranges::copy_if(pointer_pages_, std::back_inserter(mapped),
                       [&](PageIndex index) { return get(index).state == PageState::kMapped; });
  return mapped;
}

std::vector<PageIndex> PageTable::pages_by_age(std::size_t newer, std::size_t count) const {
  std::vector<PageIndex> mapped;
  for (std::size_t age = newer; age < newer + std::min(count, queue_.size()); ++age) {
    const Queued& entry = queue_[queue_.size() - 1 - age % queue_.size()];
    if (is_current(entry)) mapped.push_back(entry.page);
  }
  return mapped;
}

// In a loop over more than fits, the oldest page is the next one needed. So part of such a loop
// stays for a few rounds.
void PageTable::consider_sparing(Page& page) {
  const bool is_looping = evictions_ - page.stamp < kLongestLoop * mapped_pages();
  page.heat = is_looping ? std::min(page.heat + 1, kMaxHeat) : 0;
  spare_fewer_for(page, kUnsparedByPrefetch);
  if (page.heat == kMaxHeat && spared_too_many_ == 0 &&
      spared_pages_ < mapped_pages() * kSparedEighths / 8) {
    page.is_spared = 1;
    page.lives = kSparedLives;
    ++spared_pages_;
  }
}

// A page that would not have left but for the spared ones ends the stay of some.
void PageTable::spare_fewer_for(const Page& returning, std::size_t count) {
  const std::size_t away = evictions_ - returning.stamp;
  if (returning.stamp == 0 || away >= spared_pages_) return;
  spared_too_many_ = std::min(spared_too_many_ + count, spared_pages_ - away);
}

void PageTable::enqueue(PageIndex index) {
  queue_.push_back({index, pages_.at(index).stamp = ++tickets_});
  if (queue_.size() > 2 * mapped_pages() + kLeastQueue) {
    std::erase_if(queue_, [&](const Queued& entry) { return !is_current(entry); });
  }
}

bool PageTable::is_current(const Queued& entry) const {
  const Page& page = get(entry.page);
  return page.state == PageState::kMapped && page.stamp == entry.ticket;
}

// A page that must be waited for gains more from staying than one that can be prefetched. Reads of
// mapped pages are invisible, so coming back soon is the only sign of a hot page.
void PageTable::note_demand(PageIndex index) {
  Page& page = pages_.at(index);
  const bool soon = page.stamp != 0 && evictions_ - page.stamp < 2 * mapped_pages();
  page.heat = soon ? std::min(page.heat + 1, kMaxHeat) : 0;
  spare_fewer_for(page, 2 * kUnsparedByPrefetch);
  page.lives = kLivesForHeat * (page.heat + 1);
}

bool PageTable::may_go_early(PageIndex index) const {
  const Page& page = get(index);
  return page.state == PageState::kMapped && page.lives == 0 &&
         tickets_ - page.stamp > mapped_pages() / 2;
}

// Each run of neighbours costs the evictor as much as ten pages, in interrupting the program's
// cores. So a victim takes along those of its neighbours that would soon follow it.
std::vector<PageIndex> PageTable::pick_victims(std::size_t count) {
  std::vector<PageIndex> victims;
  const auto evict = [&](PageIndex index) {
    pages_.at(index).stamp = ++evictions_;
    pages_.at(index).lives = 0;
    set_state(index, PageState::kEvicting);
    victims.push_back(index);
  };
  while (victims.size() < count && !queue_.empty()) {
    const Queued oldest = queue_.front();
    queue_.pop_front();
    if (!is_current(oldest)) continue;
    Page& page = pages_.at(oldest.page);
    spared_too_many_ = std::min(spared_too_many_, spared_pages_);
    if (page.is_spared != 0 && spared_too_many_ > 0) {
      --spared_too_many_;
    } else if (page.lives > 0) {
      --page.lives;
      enqueue(oldest.page);
      continue;
    }
    evict(oldest.page);
    for (const int step : {1, -1}) {
      for (PageIndex next = oldest.page + step; victims.size() < count && may_go_early(next);
           next += step)
        evict(next);
    }
  }
  std::ranges::sort(victims);
  retry_pinned(count / kVictimsForARetry);
  return victims;
}

bool PageTable::busy(PageIndex first, PageIndex end) {
  bool found = false;
  pages_.for_each(first, end, [&](PageIndex, const Page& page) { found |= page.is_busy(); });
  return found;
}

void PageTable::forget(PageIndex first, PageIndex end, Swap& swap) {
  pages_.for_each(first, end, [&](PageIndex index, Page& page) {
    page.is_stale = 1;
    if (page.is_busy()) return;
    swap.release(index, page.plane);
    set_state(index, initial_.state);
    page = initial_;
  });
}

void PageTable::release_all(Swap& swap) {
  pages_.for_each(0, kEnd, [&](PageIndex index, Page& page) {
    swap.release(index, std::exchange(page.plane, kNoPlane));
  });
}

// A page that the parent maps between now and its fork is present in the child too, which this
// table doesn't show. That is harmless: the child takes no fault on it, and filling it fails.
PageTable PageTable::fork(Swap& swap) {
  PageTable child = *this;
  child.pages_.for_each(0, kEnd, [&](PageIndex index, const Page& page) {
    swap.share(index, page.plane);
    if (page.state != PageState::kMapped && page.state != PageState::kPinned) {
      child.settle(index, page.plane == kNoPlane ? PageState::kZero : PageState::kFar, swap);
    }
  });
  return child;
}

}  // namespace ff::paging
