#pragma once

#include <chrono>
#include <condition_variable>
#include <functional>
#include <mutex>
#include <stop_token>

#include "base/types.h"

namespace ff {

// Calls `step` after each pause of this length, until it is told to stop.
inline void repeat(Nanos period_ns, const std::stop_token& stop,
                   const std::function<void()>& step) {
  std::mutex mutex;
  std::unique_lock lock(mutex);
  std::condition_variable_any pause;
  const std::chrono::nanoseconds gap(period_ns);
  while (!pause.wait_for(lock, stop, gap, [&] { return stop.stop_requested(); })) step();
}

}  // namespace ff
