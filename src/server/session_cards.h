// What readers without the machine's lock know of the agents' sessions.
#pragma once

#include <array>
#include <atomic>
#include <deque>

#include "protocol/machine.h"
#include "server/sharers.h"

namespace ff {

class SessionCard {
 public:
  // As in Grant::session. 0 once the link has closed.
  std::atomic<std::uint64_t> name = 0;
  std::atomic<LinkId> link = kNoLink;

  static SessionSlot slot_of(std::uint64_t name) { return static_cast<SessionSlot>(name); }

  // Before the session becomes a sharer in the region. Sharers names several times too many in a
  // large cluster, and those have mostly never touched the region.
  void note_use(RegionId region, const ClusterMap& map) {
    std::atomic<RegionId>& place = regions_[region % regions_.size()];
    for (RegionId held = place; held != region && held != kAny;) {
      if (place.compare_exchange_weak(held, held == 0 || map.is_deleted(held) ? region : kAny)) {
        return;
      }
    }
  }
  [[nodiscard]] bool may_have_used(RegionId region) const {
    const RegionId held = regions_[region % regions_.size()];
    return held == region || held == kAny;
  }
  void forget_uses() {
    for (std::atomic<RegionId>& place : regions_) place.store(0, std::memory_order_relaxed);
  }

 private:
  static constexpr RegionId kAny = std::numeric_limits<RegionId>::max();

  std::array<std::atomic<RegionId>, 512> regions_{};
};

// A card for each slot. None is ever freed.
class SessionCards {
 public:
  // Only for the machine.
  SessionCard& operator[](SessionSlot slot) {
    std::atomic<Page*>& page = pages_[slot / kPageSlots];
    if (page == nullptr) page = &owned_pages_.emplace_back();
    std::atomic<SessionCard*>& card = (*page)[slot % kPageSlots];
    if (card == nullptr) card = &cards_.emplace_back();
    return *card;
  }
  // On any thread. Null unless the session's link is open.
  [[nodiscard]] SessionCard* find(std::uint64_t name) const {
    const SessionSlot slot = SessionCard::slot_of(name);
    const Page* page = pages_[slot / kPageSlots];
    SessionCard* card = page != nullptr ? (*page)[slot % kPageSlots].load() : nullptr;
    return name != 0 && card != nullptr && card->name == name ? card : nullptr;
  }

 private:
  static constexpr std::size_t kPageSlots = 256;
  using Page = std::array<std::atomic<SessionCard*>, kPageSlots>;

  std::array<std::atomic<Page*>, (Sharers::kMaxSlots + 1) / kPageSlots> pages_{};
  std::deque<Page> owned_pages_;
  std::deque<SessionCard> cards_;
};

}  // namespace ff
