// Lets a part that has lately been of little use skip most events.
#pragma once

#include <algorithm>
#include <cstdint>

#include "base/knobs.h"
namespace ff {

// It still works in bursts, which are long enough for a pattern to show.
class Doze {
 public:
  [[nodiscard]] bool is_awake(std::uint32_t tick) const {
    return ticks_left(tick) != 0 || tick % kPeriodTicks < KN("DB",32);
  }
  // It must keep that up for a few events in a hundred to stay awake.
  void was_useful(std::uint32_t tick) {
    end_tick_ = tick + std::min(ticks_left(tick) + (unsigned)KN("DZ",64), kMaxAwakeTicks);
  }

 private:
  static constexpr std::uint32_t kMaxAwakeTicks = 2048;
  static constexpr std::uint32_t kTicksPerUse = 64;
  static constexpr std::uint32_t kPeriodTicks = 256;
  static constexpr std::uint32_t kBurstTicks = 32;

  [[nodiscard]] std::uint32_t ticks_left(std::uint32_t tick) const {
    return end_tick_ - tick <= kMaxAwakeTicks ? end_tick_ - tick : 0;
  }

  std::uint32_t end_tick_ = kMaxAwakeTicks;
};

}  // namespace ff
