#pragma once

#include <sys/resource.h>

#include <algorithm>
#include <utility>

#include "base/types.h"

namespace ff {

// Notices that a polling thread keeps losing its core. Such a thread waits out other threads' whole
// time slices, whereas one that sleeps is run as soon as it is woken. For one thread.
class Crowding {
 public:
  // A step of polling, which should have been short, took from `start` to `end`.
  void note_step(Nanos start, Nanos end) {
    if (end - start < kLeastLossNs || !was_preempted()) return;
    lost_ns_ = std::max<Nanos>(lost_ns_ - (start - last_loss_) / kBearablePart, 0) + end - start;
    last_loss_ = end;
    has_rival_ = lost_ns_ > end - start;
    if (lost_ns_ < kBearableNs || is_crowded(end)) return;
    lost_ns_ = 0;
    // Each try costs what it bears, so it tries ever less often while nothing changes.
    const bool still = end - crowded_until_ < kFirstRetryNs / 4;
    retry_ns_ = still ? std::min(2 * retry_ns_, kLastRetryNs) : kFirstRetryNs;
    crowded_until_ = end + retry_ns_;
  }
  // Whether it has lost its core again before the last loss was forgotten. Another core is then no
  // worse a bet. True once for each such loss.
  bool take_rival() { return std::exchange(has_rival_, false); }
  // Whether it should sleep instead of polling.
  [[nodiscard]] bool is_crowded(Nanos now) const { return now < crowded_until_; }

 private:
  static constexpr Nanos kLeastLossNs = 500 * kMicrosecond;
  // It bears the loss of this part of its time, and of this much at once: enough to try a few
  // cores.
  static constexpr Nanos kBearablePart = 10;
  static constexpr Nanos kBearableNs = 16 * kMillisecond;
  static constexpr Nanos kFirstRetryNs = 500 * kMillisecond;
  static constexpr Nanos kLastRetryNs = 4 * kSecond;

  // Sleeping is no help against long work, or against a hypervisor.
  bool was_preempted() {
    rusage usage{};
    getrusage(RUSAGE_THREAD, &usage);
    return std::exchange(preemptions_, usage.ru_nivcsw) != usage.ru_nivcsw;
  }

  Nanos lost_ns_ = 0;
  Nanos last_loss_ = 0;
  Nanos crowded_until_ = 0;
  Nanos retry_ns_ = kFirstRetryNs;
  long preemptions_ = 0;
  bool has_rival_ = false;
};

}  // namespace ff
