// How the agent keeps up its clearance. See protocol/clearance.h.
#include "agent/agent.h"
#include "protocol/clearance.h"

namespace ff {
namespace {

// Less the drift of clocks, and the time between two looks of a program.
constexpr Nanos kTermNs = kClearanceNs - 200 * kMillisecond;
constexpr Nanos kAskingPeriod = kClearanceNs / 10;
constexpr Nanos kOverdueNs = 3 * kAskingPeriod;

}  // namespace

void Agent::on_rights_checked(std::optional<std::uint64_t> revocations, Nanos now) {
  checked_revocations_ = revocations;
  clear_from(node_.servers.last_in_touch(), now);
}

bool Agent::seek_clearance(Nanos now) {
  if (open_regions_ == 0) return false;
  if (now >= next_ask_around_) {
    next_ask_around_ = now + kAskingPeriod;
    node_.servers.ask_around(now);
  }
  clear_from(node_.servers.last_in_touch(), now);
  return node_.servers.leases().cleared_until() < now - kOverdueNs + kTermNs;
}

void Agent::on_newest_epoch(Epoch epoch, Nanos asked_at, Nanos now) {
  if (node_.maps.epoch() >= epoch) clear_from(asked_at, now);
}

void Agent::clear_from(Nanos in_touch_at, Nanos now) {
  if (in_touch_at != 0 && checked_revocations_ >= node_.map().revocations) {
    extend_clearance(in_touch_at, now);
  }
}

void Agent::extend_clearance(Nanos from, Nanos now) {
  const Nanos old = node_.servers.leases().cleared_until();
  if (from + kTermNs <= old) return;
  node_.servers.clear_until(from + kTermNs);
  if (old <= now) retry_blocked(now);
}

}  // namespace ff
