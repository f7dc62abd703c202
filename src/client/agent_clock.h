// The agent's clock, by which leases end, as one thread of a program follows it.
//
// The program's own clock differs from it by an offset that changes, unannounced, if the program
// enters a time namespace or is restored into one. No namespace shifts the wall clock, so such a
// change shows as a jump between the two, and the offset is then measured again. A step of the wall
// clock costs that measurement and nothing else. See journal/agent-clock.md.
#pragma once

#include "base/clock.h"

namespace ff {

class Attachment;

// Each `now` is a recent reading of clock_now.
class AgentClock {
 public:
  explicit AgentClock(const Attachment& agent) : agent_(&agent) {}

  // For LeaseTable::covers: no earlier than the agent's clock was at `now`.
  [[nodiscard]] Nanos lease_time(Nanos now) {
    return is_steady(now) ? convert(now) + most_lag_ns_ : measure();
  }
  // For times that only inform. It is off from a change of the offset to the next other call.
  [[nodiscard]] Nanos convert(Nanos now) const { return now + offset_ns_; }
  void check(Nanos now) {
    if (!is_steady(now)) measure();
  }

 private:
  [[nodiscard]] bool is_steady(Nanos now) const {
    const Nanos lag_ns = now + wall_offset_ns_ - read_clock(CLOCK_REALTIME_COARSE);
    return lag_ns >= 0 && lag_ns < most_lag_ns_;
  }
  // Returns the agent's time, or kNever if it has gone.
  Nanos measure();

  const Attachment* agent_;
  Nanos offset_ns_ = 0;       // To the agent's clock. Never too little.
  Nanos wall_offset_ns_ = 0;  // To the wall clock.
  // The most that the coarse wall clock is taken to lag, and so the largest change of the offset
  // that can go unseen. 0 until the offsets are measured.
  Nanos most_lag_ns_ = 0;
};

}  // namespace ff
