// Notices when a thread has not been there to drive its operations: it was stopped, starved or
// doing other work. Neither the agent nor the servers are to blame for that time.
#pragma once

#include <algorithm>
#include <utility>

#include "base/clock.h"

namespace ff {

class Stalls {
 public:
  // A thread that waits looks at the clock more often than `least_ns`.
  Stalls(Nanos now, Nanos least_ns, Nanos most_ns)
      : least_ns_(least_ns), most_ns_(most_ns), last_look_(now) {}

  void look(Nanos now) {
    const Nanos gap = now - std::exchange(last_look_, now);
    if (gap >= least_ns_) made_up_at_ = std::max(made_up_at_, now + std::min(gap, most_ns_));
  }
  // When the thread will have been back for as long as it was away, or for `most_ns`.
  [[nodiscard]] Nanos made_up_at() const { return made_up_at_; }

 private:
  Nanos least_ns_;
  Nanos most_ns_;
  Nanos last_look_;
  Nanos made_up_at_ = 0;
};

// The deadline of a call on the agent's socket. Stalls that begin before it put it off.
class CallDeadline {
 public:
  CallDeadline(Nanos at, Nanos timeout_ns)
      : first_(at), stalls_(clock_now(), 2 * kStepNs, timeout_ns) {}

  [[nodiscard]] Nanos at() {
    if (!is_final_) {
      const Nanos now = clock_now();
      stalls_.look(now);
      is_final_ = now >= first_;
    }
    return std::max(first_, stalls_.made_up_at());
  }
  // Repeats `wait`, which is given a time to wait until. False if that was never true in time.
  bool persist(const auto& wait) {
    while (!wait(std::min(at(), clock_now() + kStepNs))) {
      if (const Nanos now = clock_now(); now >= at()) return false;
    }
    return true;
  }

 private:
  static constexpr Nanos kStepNs = 50 * kMillisecond;

  Nanos first_;
  Stalls stalls_;
  bool is_final_ = false;
};

}  // namespace ff
