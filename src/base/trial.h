// Throw-away: knobs, counters and stamps in a file that all daemons map.
#pragma once
#include <fcntl.h>
#include <sys/mman.h>
#include <sys/resource.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <atomic>
#include <cstdlib>

#include "base/clock.h"

namespace ff::trial {
enum Knob { kEpoch, kClass, kLook, kNoPoll, kWrite, kNap, kLeeway, kYield, kBoost, kSpare, kLate,
            kTurns = 64, kSends, kBytes, kTaken, kStamps = 128, kFirstStamp = 256 };
inline std::atomic<long>* words() {
  static auto* const all = [] {
    static std::atomic<long> none[kFirstStamp];
    const char* path = getenv("FF_KNOBS");
    if (path == nullptr) return &none[0];
    return static_cast<std::atomic<long>*>(
        mmap(nullptr, 128 << 20, PROT_READ | PROT_WRITE, MAP_SHARED, open(path, O_RDWR), 0));
  }();
  return all;
}
inline long knob(Knob which) { return words()[which].load(std::memory_order_relaxed); }
inline thread_local bool is_bulk = false;
inline void count(Knob which, long more = 1) { if (is_bulk) words()[which] += more; }
inline void stamp(long kind, std::uint64_t session, std::uint64_t id, long value = -1) {
  static const long pid = getenv("FF_KNOBS") != nullptr ? getpid() : 0;
  if (pid == 0) return;
  const long at = kFirstStamp + 4 * words()[kStamps]++;
  if (at + 4 > (16 << 20)) return;
  words()[at] = kind + 16 * pid, words()[at + 1] = session, words()[at + 2] = id;
  words()[at + 3] = value >= 0 ? value : read_clock(CLOCK_MONOTONIC);
}
inline void schedule(unsigned policy, int nice, long slice) {
  struct { unsigned size, policy; long flags; int nice, prio; long slice, a, b; } at{48, policy, 0, nice, 0, slice, 0, 0};
  syscall(SYS_sched_setattr, 0, &at, 0);
}
}  // namespace ff::trial
