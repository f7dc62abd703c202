#pragma once

#include <algorithm>
#include <chrono>
#include <thread>

#include "base/clock.h"

namespace ff {

// Asks `done` at growing intervals. Returns false if time ran out.
template <typename Condition>
[[nodiscard]] bool wait_until(Nanos timeout_ns, const Condition& done) {
  const Nanos deadline = clock_now() + timeout_ns;
  for (Nanos pause_ns = kMillisecond; !done();
       pause_ns = std::min(2 * pause_ns, 20 * kMillisecond)) {
    if (clock_now() >= deadline) return false;
    std::this_thread::sleep_for(std::chrono::nanoseconds(pause_ns));
  }
  return true;
}

}  // namespace ff
