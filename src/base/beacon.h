// Shows one process's clock to another.
//
// A time namespace adds its own offset to clock_now, so two processes on one host can't compare
// their readings. A beacon is a timer that ends at a fixed reading of its maker's clock. The time
// that it has left is the same in every namespace, and runs down while the maker is paused.
#pragma once

#include <sys/timerfd.h>

#include <ctime>

#include "base/error.h"
#include "base/file_descriptor.h"
#include "base/types.h"

namespace ff {

// Linux lets a namespace's clock start at 4.6e9 s at most, and a timer end at twice that.
inline constexpr std::time_t kBeaconEndSeconds = 7'000'000'000;

// Its holder can set it anew, so each stranger needs its own.
inline FileDescriptor make_beacon() {
  FileDescriptor timer(
      check_system(timerfd_create(CLOCK_BOOTTIME, TFD_CLOEXEC), "timerfd_create", FF_LIMIT));
  const itimerspec end{.it_value = {.tv_sec = kBeaconEndSeconds}};
  check_system(timerfd_settime(timer.get(), TFD_TIMER_ABSTIME, &end, nullptr), "timerfd_settime");
  return timer;
}

// What clock_now would return in the process that made it.
inline Nanos read_beacon(int beacon) {
  itimerspec left{};
  check_system(timerfd_gettime(beacon, &left), "can't read the agent's clock");
  return (kBeaconEndSeconds - left.it_value.tv_sec) * kSecond - left.it_value.tv_nsec;
}

}  // namespace ff
