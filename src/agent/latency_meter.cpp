#include "agent/latency_meter.h"

#include "protocol/lateness.h"

namespace ff {
namespace {

// Returns what it was before.
Nanos raise_to(std::atomic<Nanos>& value, Nanos least) {
  Nanos before = value;
  while (before < least && !value.compare_exchange_weak(before, least)) {
  }
  return before;
}

}  // namespace

void LatencyMeter::note(ServerId server, Nanos since, Nanos now, const Timing& timing) {
  Counts& counts = counts_[server];
  const Nanos latency_ns = std::max<Nanos>(now - since, 0);
  counts.answers.fetch_add(1, std::memory_order_relaxed);
  counts.total_ns.fetch_add(latency_ns, std::memory_order_relaxed);
  if (latency_ns < late_ns(timing)) return;
  raise_to(counts.longest_ns, latency_ns);
  counts.late_ns += now - std::clamp(raise_to(counts.late_until, now), since, now);
}

std::optional<LatencyReport> LatencyMeter::take(const ClusterMap& map, const Timing& timing,
                                                Nanos now) {
  if (now - taken_at_ < latency_round_ns(timing) * 3 / 4) return std::nullopt;
  LatencyReport report{map.cluster_id, now - std::exchange(taken_at_, now)};
  for (std::size_t id = 0; id < map.servers.size(); ++id) {
    Counts& counts = counts_[id];
    if (counts.answers == 0) continue;
    report.servers.push_back({static_cast<ServerId>(id), counts.answers.exchange(0),
                              counts.total_ns.exchange(0), counts.longest_ns.exchange(0),
                              counts.late_ns.exchange(0)});
  }
  return report.servers.empty() ? std::nullopt : std::optional(std::move(report));
}

void ReadTimer::note_running(Nanos due, Nanos now) {
  if (now - due >= late_ns(timing_)) running_since_ = now;
}

void ReadTimer::note_abandoned(std::uint64_t id, Nanos sent_at) {
  abandoned_[id % abandoned_.size()] = {id, sent_at};
}

void ReadTimer::note(ServerId server, const Fragment& fragment, std::optional<Nanos> sent_at,
                     Nanos now) {
  if (!sent_at) {
    const Abandoned& read = abandoned_[fragment.id % abandoned_.size()];
    if (read.id != fragment.id) return;
    sent_at = read.sent_at;
  }
  const Nanos due = *sent_at + fragment.waited_us * kMicrosecond;
  meter_.note(server, std::max(due, running_since_), now, timing_);
}

}  // namespace ff
