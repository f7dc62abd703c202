// How the agent keeps up its clearance. See protocol/clearance.h.
#include "agent/agent.h"
#include "protocol/clearance.h"

namespace ff {
namespace {

// Less the drift of clocks, and the time between two looks of a program.
Nanos term_ns(const Timing& timing) {
  const Nanos whole_ns = clearance_ns(timing);
  return whole_ns - whole_ns / 50 - 100 * kMillisecond;
}

Nanos asking_period_ns(const Timing& timing) { return clearance_ns(timing) / 10; }

}  // namespace

void Agent::on_rights_checked(Nanos since, std::optional<std::uint64_t> revocations, Nanos now) {
  checked_since_ = since;
  checked_revocations_ = revocations;
  clear_from(node_.servers.last_in_touch(), now);
}

bool Agent::seek_clearance(Nanos now) {
  if (open_regions_ == 0) return false;
  const Timing& timing = node_.options.timing;
  if (now >= next_ask_around_) {
    next_ask_around_ = now + asking_period_ns(timing);
    node_.servers.ask_around(now);
  }
  clear_from(node_.servers.last_in_touch(), now);
  return node_.servers.leases().cleared_until() <
         now - 3 * asking_period_ns(timing) + term_ns(timing);
}

void Agent::on_newest_epoch(Epoch epoch, Nanos asked_at, Nanos now) {
  if (node_.maps.epoch() >= epoch) clear_from(asked_at, now);
}

void Agent::clear_from(Nanos in_touch_at, Nanos now) {
  // Revocations may come faster than they are checked. Each check still counts, from its start.
  const bool is_checked = checked_revocations_ >= node_.map().revocations;
  const Nanos from = is_checked ? in_touch_at : std::min(in_touch_at, checked_since_);
  if (from != 0) extend_clearance(from, now);
}

void Agent::extend_clearance(Nanos from, Nanos now) {
  const Nanos old = node_.servers.leases().cleared_until();
  const Nanos end = from + term_ns(node_.options.timing);
  if (end <= old) return;
  node_.servers.clear_until(end);
  if (old <= now) retry_blocked(now);
}

}  // namespace ff
