// How much more than its burst a server that is short of cores may leave on its wire.
#pragma once

#include <algorithm>
#include <atomic>

#include "link/link.h"

namespace ff {

// A sender that keeps within the burst must come back every few blocks and on time, which takes a
// whole core at any rate. With more room it can sleep between long sends. Single reads may wait
// behind that much more, so it is a small part of what the slowest of them take anyway: and that is
// long wherever threads wait for cores. See journal/long-sends.md.
//
// Thread-safe. A sample may be lost.
class Leeway {
 public:
  // Of an echo on the demand lane. The steps balance where one in twenty takes longer.
  void note_round_trip(Nanos round_trip_ns) {
    const double slow_ns = slow_ns_.load(std::memory_order_relaxed);
    const bool is_slower = static_cast<double>(round_trip_ns) > slow_ns;
    slow_ns_.store(slow_ns * (is_slower ? 1.1 : 0.995), std::memory_order_relaxed);
  }

  [[nodiscard]] double bytes(double bytes_per_ns) const {
    const double leeway_ns = kPartOfSlowTrip * slow_ns_.load(std::memory_order_relaxed);
    return leeway_ns < kLeastNs ? 0 : std::min<double>(leeway_ns * bytes_per_ns, kWireBurstBytes);
  }

 private:
  static constexpr double kPartOfSlowTrip = 1.0 / 3;
  static constexpr double kLeastNs = 40 * kMicrosecond;  // Less would not cover a wake-up.

  std::atomic<double> slow_ns_ = kLeastNs;
};

}  // namespace ff
