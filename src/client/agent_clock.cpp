#include "client/agent_clock.h"

#include "client/attachment.h"

namespace ff {
namespace {

// A measurement that took longer was interrupted, and the next call makes another.
constexpr Nanos kSlowMeasurement = 100 * kMicrosecond;

// The coarse clock moves once a tick, and then to a time that is up to a tick old.
Nanos most_coarse_lag() {
  timespec tick{};
  clock_getres(CLOCK_REALTIME_COARSE, &tick);
  return 2 * (tick.tv_sec * kSecond + tick.tv_nsec) + kSlowMeasurement;
}

}  // namespace

Nanos AgentClock::measure() {
  most_lag_ns_ = 0;
  // A restored program may hold copies of the beacon and the leases, which stood still with it.
  if (agent_->is_lost()) return kNever;
  const Nanos before = clock_now();
  const Nanos agent = agent_->agents_time();
  const Nanos wall = read_clock(CLOCK_REALTIME);
  const Nanos after = clock_now();
  if (agent == kNever || after < before || after > before + kSlowMeasurement) return agent;
  offset_ns_ = agent - before;
  wall_offset_ns_ = wall - before;
  most_lag_ns_ = most_coarse_lag();
  return agent;
}

}  // namespace ff
