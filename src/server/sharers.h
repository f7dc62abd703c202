#pragma once

#include <atomic>
#include <bit>
#include <cstddef>
#include <cstdint>

namespace ff {

using SessionSlot = std::uint16_t;

// The sessions that may cache a block, in one word however many there are. It names up to three
// exactly. Beyond that it has a bit for each slot modulo 63, and may name too many.
class Sharers {
 public:
  static constexpr std::size_t kMaxSlots = 0xffff;

  void add(SessionSlot slot) {
    if ((word_ & kCoarse) == 0) {
      for (int shift = 0; shift < kExactBits; shift += kSlotBits) {
        const std::uint64_t held = word_ >> shift & kMaxSlots;
        if (held == 0) word_ |= (std::uint64_t{slot} + 1) << shift;
        if (held == 0 || held == slot + 1U) return;
      }
      std::uint64_t coarse = kCoarse;
      for_each(kMaxSlots, [&](SessionSlot held) { coarse |= bit(held); });
      word_ = coarse;
    }
    word_ |= bit(slot);
  }

  // Visits each named slot below `slots` once.
  template <typename Visit>
  void for_each(std::size_t slots, Visit visit) const {
    if ((word_ & kCoarse) == 0) {
      for (std::uint64_t rest = word_; rest != 0; rest >>= kSlotBits) {
        visit(static_cast<SessionSlot>((rest & kMaxSlots) - 1));
      }
      return;
    }
    for (std::uint64_t rest = word_ & ~kCoarse; rest != 0; rest &= rest - 1) {
      for (std::size_t slot = std::countr_zero(rest); slot < slots; slot += kGroups) {
        visit(static_cast<SessionSlot>(slot));
      }
    }
  }

  bool operator==(const Sharers&) const = default;

 private:
  static constexpr int kSlotBits = 16;
  static constexpr int kExactBits = 3 * kSlotBits;
  static constexpr std::size_t kGroups = 63;
  static constexpr std::uint64_t kCoarse = std::uint64_t{1} << kGroups;

  static std::uint64_t bit(SessionSlot slot) { return std::uint64_t{1} << slot % kGroups; }

  std::uint64_t word_ = 0;
};

// It writes nothing if the slot is named already, so a hot block's line stays in every core's
// cache.
inline void add_sharer(std::atomic<Sharers>& sharers, SessionSlot slot) {
  for (Sharers old = sharers;;) {
    Sharers next = old;
    next.add(slot);
    if (next == old || sharers.compare_exchange_weak(old, next)) return;
  }
}

}  // namespace ff
