#include "controller/failure_detector.h"

namespace ff {
namespace {

// Stretches the timeout when this controller has reason to doubt its own hearing.
constexpr Nanos kDoubt = 10;
constexpr int kMostDoublings = 6;
// Agents may be using only a few servers, so word of most of this many speaks for the others too.
constexpr int kEnoughWitnessed = 5;
// It waits for this many of the silences that most servers have lately come back from.
constexpr Nanos kUsualLapses = 4;
constexpr Nanos kLapseFading = 30;  // One is forgotten, evenly, in this many times its length.

}  // namespace

void FailureDetector::tick(Nanos now) {
  const Nanos passed = now - std::min(last_tick_, now);
  last_tick_ = now;
  if (passed > 2 * timing_.heartbeat_ns) {
    awake_ns_ += timing_.heartbeat_ns;
    woke_ = awake_ns_;
    woke_at_ = now;
  } else {
    awake_ns_ += passed;
  }
}

void FailureDetector::heard(ServerId server) {
  const Watch& watch = watches_[server];
  const Nanos length_ns = std::min(silence_ns(server) - timing_.heartbeat_ns, timing_.suspect_ns);
  if (!watch.unheard && watch.closed == kNever && length_ns > lapse_ns(server)) {
    lapses_end_at_[server] = awake_ns_ + kLapseFading * length_ns;
  }
  watches_[server] = {.since = awake_ns_, .unheard = false};
}

// A lease may be from before the silence began.
void FailureDetector::heard_of(std::span<const ServerId> servers) {
  for (const ServerId id : servers) {
    if (id < watches_.size() && silence_ns(id) > timing_.lease_ns)
      watches_[id].heard_of = awake_ns_;
  }
}

Nanos FailureDetector::lapse_ns(ServerId server) const {
  return (lapses_end_at_[server] - awake_ns_) / kLapseFading;
}

void FailureDetector::link_closed(ServerId server) {
  // Servers may have given up on a controller that was paused.
  if (woke_ == 0 || awake_ns_ - woke_ > 2 * timing_.heartbeat_ns) {
    watches_[server].closed = awake_ns_;
  }
}

void FailureDetector::vouched_for(ServerId server) {
  Watch& watch = watches_[server];
  if (!is_heard(server))
    watch = {.since = awake_ns_, .overruled = std::min(watch.overruled + 1, kMostDoublings)};
}

bool FailureDetector::is_silent(const Watch& watch, Nanos limit_ns) const {
  return awake_ns_ - watch.since >= limit_ns || watch.closed <= awake_ns_ - reconnect_ns();
}

bool FailureDetector::is_heard(ServerId server) const {
  const Watch& watch = watches_[server];
  return !watch.unheard && watch.closed == kNever && !is_silent(watch, timing_.suspect_ns);
}

// Most servers are late. Had they died, no agent would hear them, and the rest would be on time.
bool FailureDetector::misses_live_servers(const std::vector<ServerEntry>& servers) const {
  const Nanos lately = std::max(doubt_since_, awake_ns_ - kDoubt * timing_.suspect_ns);
  int heard_late = 0;  // Less those that are heard on time.
  int late = 0;
  int late_but_alive = 0;
  for (std::size_t id = 0; id < servers.size(); ++id) {
    if (!servers[id].up) continue;
    const Watch& watch = watches_[id];
    const bool is_late = is_silent(watch, timing_.suspect_ns / 2);
    if (watch.since > lately && !watch.unheard && watch.closed == kNever)
      heard_late += is_late ? 1 : -1;
    late += is_late ? 1 : 0;
    late_but_alive += is_late && watch.heard_of > awake_ns_ - 2 * timing_.lease_ns ? 1 : 0;
  }
  return heard_late > 0 || 2 * late_but_alive > std::min(late, kEnoughWitnessed);
}

// Most servers do not fail together: more likely the machine stalled, or this one is cut off.
void FailureDetector::check_own_hearing(const std::vector<ServerEntry>& servers) {
  std::size_t up = 0;
  std::size_t late = 0;
  bool hears_any = false;
  for (std::size_t id = 0; id < servers.size(); ++id) {
    up += servers[id].up ? 1 : 0;
    late += servers[id].up && is_silent(watches_[id], timing_.suspect_ns / 2) ? 1 : 0;
    hears_any |= is_heard(static_cast<ServerId>(id));
  }
  if (!hears_any) last_deaf_ = awake_ns_;
  doubt_since_ = 2 * late > up ? std::min(doubt_since_, awake_ns_) : kNever;
  is_hard_of_hearing_ = doubt_since_ != kNever && misses_live_servers(servers);
  if (is_hard_of_hearing_) last_deaf_ = awake_ns_;
  if (doubt_since_ == kNever) return;
  // Links come back one by one, and the longer they were cut, the longer TCP takes to try again.
  const Nanos lasted_ns = awake_ns_ - doubt_since_ + timing_.suspect_ns / 2;
  doubt_until_ =
      std::max(doubt_until_, awake_ns_ + std::min(lasted_ns, kDoubt * timing_.suspect_ns));
}

// Where hosts are short of cores, servers fall silent in turn and not together. Each wrong guess
// moves shards out and back, which makes the next more likely, so the map would never come to rest.
Nanos FailureDetector::patience_ns(const std::vector<ServerEntry>& servers) const {
  std::vector<Nanos> lengths;
  for (std::size_t id = 0; id < servers.size(); ++id) {
    if (servers[id].up) lengths.push_back(lapse_ns(static_cast<ServerId>(id)));
  }
  if (lengths.empty()) return timing_.suspect_ns;
  std::ranges::sort(lengths);
  return std::max(timing_.suspect_ns, kUsualLapses * lengths[(lengths.size() - 1) / 2]);
}

std::vector<ServerId> FailureDetector::suspects(const std::vector<ServerEntry>& servers) {
  check_own_hearing(servers);
  const Nanos limit_ns = patience_ns(servers);
  std::vector<ServerId> found;
  for (std::size_t id = 0; id < servers.size(); ++id) {
    const Watch& watch = watches_[id];
    const Nanos long_ns = (kDoubt << std::max(watch.overruled - 1, 0)) * timing_.suspect_ns;
    const Nanos since = std::max({watch.since, last_deaf_, is_in_doubt() ? watch.heard_of : 0});
    const bool dead =
        is_in_doubt() || watch.unheard ? awake_ns_ - since >= long_ns : is_silent(watch, limit_ns);
    if (servers[id].up && dead) found.push_back(static_cast<ServerId>(id));
  }
  return found;
}

}  // namespace ff
