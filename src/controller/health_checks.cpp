#include "controller/health_checks.h"

namespace ff {
namespace {

// In heartbeats. Any busy host makes some of those a little late, so these bound what that costs.
constexpr Nanos kRestBetweenExaminations = 20;
constexpr Nanos kRestBetweenLongOnes = 60;
// While a server is not steady. Waiting for a turn on the link counts neither for it nor against.
constexpr Nanos kRestAfterSoundLongOnes = 10;
constexpr std::size_t kFirstLongPart = 64;
constexpr int kMostUnclear = 3;
// On a noisy network every server's heartbeats are late. They then take turns, so that health
// checks don't grow with the cluster. The later ones have more places.
constexpr std::size_t kMostForSlightLateness = 6;
constexpr std::size_t kMostExaminations = 12;
// All long ones together take at most one part in this many of a link.
constexpr double kLinkParts = 32;

// A link at a hundredth of its rate needs 25 ms for this, beyond what a token bucket lets through
// at once. A sound one is never held for more than a millisecond.
std::size_t longest_health_check(double link_gbps) {
  constexpr double kBurstBytes = 64 << 10;
  constexpr double kMostBytes = 512 << 10;
  const double bytes_per_ms = link_gbps > 0 ? link_gbps / 8 * kMillisecond : 0;
  return static_cast<std::size_t>(
      std::min({bytes_per_ms, kBurstBytes + bytes_per_ms / 4, kMostBytes}));
}

}  // namespace

void HealthChecks::on_heartbeat(LinkId link, const Heartbeat& heartbeat, Nanos silence_ns,
                                Nanos now) {
  Server& server = servers_[heartbeat.server];
  if (server.link != link) {
    examinations_.erase(heartbeat.server);
    server = {.link = link};
    silence_ns = 0;
  }
  server.link_gbps = heartbeat.link_gbps;
  const Nanos lateness_ns = silence_ns - timing_.heartbeat_ns;
  const bool is_slightly_late = lateness_ns > late_ns() / 10 && now >= server.rests_until;
  if (!is_slightly_late && lateness_ns < timing_.heartbeat_ns && slow_.is_clear(heartbeat.server)) {
    return;
  }
  const std::size_t most =
      lateness_ns < timing_.heartbeat_ns ? kMostForSlightLateness : kMostExaminations;
  if (examinations_.size() >= most && !examinations_.contains(heartbeat.server) &&
      slow_.is_clear(heartbeat.server)) {
    return;
  }
  server.rests_until = now + kRestBetweenExaminations * timing_.heartbeat_ns;
  // One that stalls for most of the time will do so again within as long as it has just stalled.
  Nanos& until = examinations_[heartbeat.server].until;
  until = std::max(until, now + std::min(std::max(lateness_ns, timing_.heartbeat_ns),
                                         std::max(timing_.suspect_ns, timing_.heartbeat_ns)));
}

void HealthChecks::on_closed(LinkId link) {
  const auto server = std::ranges::find(servers_, link, &Server::link);
  if (server == servers_.end()) return;
  *server = {};
  examinations_.erase(static_cast<ServerId>(server - servers_.begin()));
}

void HealthChecks::on_answer(LinkId link, const HealthCheck& answer, Nanos now) {
  const auto server = std::ranges::find(servers_, link, &Server::link);
  if (server == servers_.end() || answer.id == 0) return;
  const auto found = std::ranges::find_if(
      examinations_, [&](const auto& entry) { return entry.second.id == answer.id; });
  if (found == examinations_.end()) return;
  auto& [id, examination] = *found;
  if (id != server - servers_.begin()) {
    examination.peer_took_ns = now - examination.sent_at;
    return;
  }
  judge(id, examination, now);
  if (examination.bytes == 0 && now >= examination.until && slow_.is_clear(id)) {
    examinations_.erase(found);
  }
}

void HealthChecks::judge(ServerId id, Examination& examination, Nanos now) {
  const Nanos took_ns = now - examination.sent_at;
  const bool is_late = took_ns >= late_ns() && took_ns / 2 > examination.peer_took_ns;
  slow_.note_prompt(id, examination.gap_ns + (is_late ? 0 : std::min(took_ns, timing_.suspect_ns)));
  if (is_late) slow_.note_late(id, took_ns);
  examination.bytes = next_bytes(id, examination, took_ns, now);
  // An even pace could fall in step with the stalls.
  examination.gap_ns = static_cast<Nanos>(mix(std::exchange(examination.id, 0)) %
                                          static_cast<std::uint64_t>(late_ns()));
  examination.next_at = now + examination.gap_ns;
  if (examination.bytes == 0 || !(servers_[id].link_gbps > 0)) return;
  const double bits = 2 * 8 * static_cast<double>(examination.bytes);  // With the peer's.
  examination.next_at = std::max(now, long_ones_paid_at_) + examination.gap_ns;
  long_ones_paid_at_ = std::max(now, long_ones_paid_at_) +
                       static_cast<Nanos>(kLinkParts * bits / servers_[id].link_gbps);
}

// Long ones double, so that a narrow link shows without being flooded. They end once they have
// shown nothing at their full length, or the peer's link too has begun to feel them. That takes a
// few tries, since a busy host holds up any one of them.
std::size_t HealthChecks::next_bytes(ServerId id, Examination& last, Nanos took_ns, Nanos now) {
  Server& server = servers_[id];
  const std::size_t most_bytes = longest_health_check(server.link_gbps);
  if (last.bytes == 0) return now < server.long_ones_at ? 0 : most_bytes / kFirstLongPart;
  const bool stands_out = took_ns / 2 > last.peer_took_ns;
  const bool is_light = std::min(took_ns, last.peer_took_ns) < late_ns() / 5;
  last.unclear = stands_out || is_light ? 0 : last.unclear + 1;
  if (last.unclear % kMostUnclear != 0) return last.bytes;
  if (stands_out && took_ns >= 2 * late_ns()) return last.bytes / (took_ns > 8 * late_ns() ? 2 : 1);
  if (last.unclear == 0 && last.bytes < most_bytes) {
    return std::min(2 * last.bytes, most_bytes);
  }
  if (stands_out && took_ns >= late_ns()) return last.bytes;
  const Nanos short_rest = last.unclear == 0 ? kRestAfterSoundLongOnes : 1;
  server.long_ones_at =
      now + (slow_.is_steady(id) ? kRestBetweenLongOnes : short_rest) * timing_.heartbeat_ns;
  return 0;
}

ServerId HealthChecks::steady_peer(const ClusterMap& map, ServerId of) {
  for (std::size_t step = 0; step < map.servers.size(); ++step) {
    const auto id = static_cast<ServerId>(++last_peer_ % map.servers.size());
    if (id != of && servers_[id].link != kNoLink && map.servers[id].up && slow_.is_steady(id)) {
      return id;
    }
  }
  return kNoServer;
}

void HealthChecks::advance(const ClusterMap& map, Nanos now) {
  for (auto each = examinations_.begin(); each != examinations_.end();) {
    auto& [id, examination] = *each++;
    if (examination.id != 0 || now < examination.next_at) continue;
    const ServerId peer = steady_peer(map, id);
    if (peer == kNoServer && now >= examination.until && slow_.is_clear(id)) {
      examinations_.erase(std::prev(each));
      continue;
    }
    // With no peer it can't be late, so all are cleared once none is steady.
    if (peer == kNoServer) examination.bytes = 0;
    examination.id = ++last_id_;
    examination.sent_at = now;
    examination.peer_took_ns = kNever;
    const Message health_check = HealthCheck{examination.id, std::string(examination.bytes, ' ')};
    for (const ServerId to : {id, peer}) {
      if (to != kNoServer) network_.send(servers_[to].link, Lane::kDemand, health_check);
    }
  }
}

Nanos HealthChecks::next_due() const {
  Nanos due = kNever;
  for (const auto& [id, examination] : examinations_) {
    if (examination.id == 0) due = std::min(due, examination.next_at);
  }
  return due;
}

}  // namespace ff
