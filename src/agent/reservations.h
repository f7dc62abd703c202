// The pages that a job's cache leaves unused, because its programs keep that many bytes of copies
// in their own memory. No program touches these pages, so ending a reservation is always safe.
#pragma once

#include <algorithm>
#include <map>
#include <vector>

#include "cache/block_cache.h"

namespace ff {

// From 1.
using ReservationId = std::uint64_t;

class Reservations {
 public:
  explicit Reservations(BlockCache& blocks) : blocks_(blocks) {}

  ReservationId begin() { return ++last_; }
  // Of all that have not ended, and of one.
  [[nodiscard]] std::size_t pages() const { return total_; }
  [[nodiscard]] std::size_t pages(ReservationId id) const {
    const auto found = held_.find(id);
    return found == held_.end() ? 0 : found->second.pages.size() - found->second.surplus;
  }

  // The block cache has lent it.
  void add(ReservationId id, Page page) {
    held_[id].pages.push_back(page);
    ++total_;
  }
  // The rest of its pages come back through `release_some`.
  void cut(ReservationId id, std::size_t most) {
    const std::size_t had = pages(id);
    if (had <= most) return;
    held_[id].surplus += had - most;
    total_ -= had - most;
    has_surplus_.push_back(id);
  }
  // The newest give way first.
  void cut_all(std::size_t most) {
    for (auto each = held_.rbegin(); total_ > most; ++each) {
      const std::size_t own = pages(each->first);
      cut(each->first, own - std::min(own, total_ - most));
    }
  }

  // Gives a few pages to the block cache. False if there were none.
  bool release_some() {
    constexpr std::size_t kMostPages = 256;
    if (has_surplus_.empty()) return false;
    const ReservationId id = has_surplus_.back();
    Held& held = held_[id];
    for (std::size_t left = std::min(held.surplus, kMostPages); left > 0; --left, --held.surplus) {
      blocks_.take_back(held.pages.back());
      held.pages.pop_back();
    }
    if (held.surplus == 0) std::erase(has_surplus_, id);
    if (held.pages.empty()) held_.erase(id);
    return true;
  }

 private:
  struct Held {
    std::vector<Page> pages;
    std::size_t surplus = 0;
  };

  BlockCache& blocks_;
  std::map<ReservationId, Held> held_;
  std::vector<ReservationId> has_surplus_;
  std::size_t total_ = 0;
  ReservationId last_ = 0;
};

}  // namespace ff
