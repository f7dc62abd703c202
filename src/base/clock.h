// The one clock. State machines never call it: they are handed the time.
#pragma once

#include <ctime>

#include "base/types.h"

namespace ff {

inline Nanos read_clock(clockid_t clock) {
  timespec time{};
  clock_gettime(clock, &time);
  return time.tv_sec * kSecond + time.tv_nsec;
}

// Keeps counting while the host is suspended, which leases rely on. Makes no system call. Another
// process's may differ by any amount: see beacon.h.
inline Nanos clock_now() { return read_clock(CLOCK_BOOTTIME); }

}  // namespace ff
