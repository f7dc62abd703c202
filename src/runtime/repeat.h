#pragma once

#include <condition_variable>
#include <functional>
#include <mutex>

#include "base/types.h"

namespace ff {

// Pauses before each step, and returns as soon as it is asked to stop.
inline void repeat(Nanos period_ns, const std::stop_token& stop,
                   const std::function<void()>& step) {
  std::mutex mutex;
  std::unique_lock lock(mutex);
  std::condition_variable_any pause;
  const std::chrono::nanoseconds gap(period_ns);
  while (!pause.wait_for(lock, stop, gap, [&] { return stop.stop_requested(); })) step();
}

}  // namespace ff
