#include "controller/slow_servers.h"

#include <map>

namespace ff {
namespace {

// Excesses, in the silences after which a server is suspected. Taking one out copies all that it
// holds, so that needs much evidence, and more than keeping it out does.
constexpr Nanos kTakenOut = 10;
constexpr Nanos kKeptOut = 5;
constexpr Nanos kMost = 20;
constexpr int kMostSpells = 8;
constexpr Nanos kRoundsToForgive = 7200;  // An hour, by default.

// Hashing and upkeep make equal loads differ by up to this much.
constexpr double kUneven = 1.25;
constexpr double kUnevenBytes = 256 << 10;
constexpr double kLightPart = 0.25;
constexpr double kProofKeptPerRound = 0.999;  // Half of it after six minutes.

double growth(std::uint64_t& known, std::uint64_t present) {
  return static_cast<double>(present - std::min(std::exchange(known, present), present));
}

// Regions are admitted so that they fit after one loss, and this must be that one. Where other
// groups can lend their room, one that is out is not brought back for each hiccup of a neighbour,
// unless that is one of its last few.
bool would_be_a_second_loss(const ClusterMap& map, ServerId server,
                            const IsCandidate& is_candidate) {
  constexpr std::size_t kFewNeighbours = 3;
  std::size_t others = 0;
  std::size_t neighbours = 0;
  bool misses_a_neighbour = false;
  for (ServerId id = 0; id < static_cast<ServerId>(map.servers.size()); ++id) {
    const ServerEntry& other = map.servers[id];
    if (id == server || other.incarnation == 0 || other.draining) continue;
    others += is_candidate(id) ? 1 : 0;
    if (other.group != map.servers[server].group) continue;
    neighbours += is_candidate(id) ? 1 : 0;
    misses_a_neighbour |= !is_candidate(id);
  }
  return misses_a_neighbour &&
         (map.servers[server].up || others == neighbours || neighbours <= kFewNeighbours);
}

}  // namespace

void SlowServers::on_heartbeat(const Heartbeat& heartbeat) {
  Server& server = servers_[heartbeat.server];
  if (server.incarnation != heartbeat.entry.incarnation) {
    server = {.incarnation = heartbeat.entry.incarnation,
              .sent_bytes = heartbeat.sent_bytes,
              .taken_blocks = heartbeat.taken_blocks};
  }
  const double sent_bytes = growth(server.sent_bytes, heartbeat.sent_bytes);
  server.work_bytes +=
      sent_bytes + kBlockBytes * growth(server.taken_blocks, heartbeat.taken_blocks);
  if (heartbeat.link_gbps > 0) server.sending_ns += 8 * sent_bytes / heartbeat.link_gbps;
}

// A server is busy if its link is half full, or if it does more than any steady one. Its load can't
// be what holds it to a small part of what a server is known to manage.
void SlowServers::review_loads(const ClusterMap& map) {
  const auto is_witness = [&](ServerId id) { return map.servers[id].up && is_steady(id); };
  std::array<double, 2> most{};  // The first and the second.
  for (ServerId id = 0; id < static_cast<ServerId>(map.servers.size()); ++id) {
    if (!is_witness(id)) continue;
    most[1] = std::max(most[1], servers_[id].work_bytes);
    if (most[1] > most[0]) std::swap(most[0], most[1]);
  }
  proven_work_ = std::max(proven_work_ * kProofKeptPerRound, most[0]);
  for (ServerId id = 0; id < static_cast<ServerId>(map.servers.size()); ++id) {
    Server& server = servers_[id];
    const double others = most[is_witness(id) && server.work_bytes == most[0] ? 1 : 0];
    const double most_usual = std::max(kUneven * others + kUnevenBytes, kLightPart * proven_work_);
    server.is_busy = map.servers[id].up && (server.sending_ns > static_cast<double>(round_ns()) ||
                                            server.work_bytes > most_usual);
    server.work_bytes /= 2;
    server.sending_ns /= 2;
  }
}

void SlowServers::advance(const ClusterMap& map, Nanos now) {
  if (now < next_round_) return;
  next_round_ = now + round_ns();
  review_loads(map);
  for (ServerId id = 0; id < static_cast<ServerId>(map.servers.size()); ++id) {
    Server& server = servers_[id];
    if (now >= server.forgiven_at) server.spells = 0;
    const bool is_out = !map.servers[id].up && is_slow(map, id);
    if (is_out && !server.is_out) server.spells = std::min(server.spells + 1, kMostSpells);
    if (is_out) server.forgiven_at = now + kRoundsToForgive * round_ns();
    server.is_out = is_out;
  }
}

// One long pause is the failure detector's business.
void SlowServers::note_late(ServerId id, Nanos time_ns) {
  Server& server = servers_[id];
  time_ns = std::min(time_ns, timing_.suspect_ns);
  server.excess_ns = std::clamp<Nanos>(server.excess_ns + (server.is_busy ? -time_ns : time_ns), 0,
                                       kMost * timing_.suspect_ns);
}

// A server may be slow only when it has work, and each return copies its share again. So each
// further spell takes twice as long to end.
void SlowServers::note_prompt(ServerId id, Nanos time_ns) {
  Server& server = servers_[id];
  if (server.is_out) time_ns >>= std::max(server.spells - 1, 0);
  server.excess_ns = std::max<Nanos>(server.excess_ns - time_ns, 0);
  if (server.excess_ns == 0) server.is_disk_needed = false;
}

bool SlowServers::is_slow(const ClusterMap& map, ServerId server) const {
  return server < map.servers.size() &&
         servers_[server].excess_ns >=
             (map.servers[server].up ? kTakenOut : kKeptOut) * timing_.suspect_ns;
}

bool SlowServers::stands_out(const ClusterMap& map, ServerId server) const {
  if (!is_slow(map, server)) return false;
  std::ptrdiff_t majority = 0;
  for (ServerId id = 0; id < static_cast<ServerId>(map.servers.size()); ++id) {
    if (id == server || map.servers[id].up) majority += is_steady(id) ? 1 : -1;
  }
  return majority > 0;
}

bool SlowServers::can_do_without(const ClusterMap& map, ServerId server,
                                 const IsCandidate& is_candidate, const Needs& needs) {
  if (map.copies == 1 || would_be_a_second_loss(map, server, is_candidate)) return false;
  const auto need = find_need(map, is_candidate, server, Leave::kKeptOut, needs.reserved_blocks);
  if (need && need->kind != Need::Kind::kDisks) return false;
  if (need || needs.is_segment_stranded) servers_[server].is_disk_needed = true;
  return !servers_[server].is_disk_needed;
}

// The one that is out keeps its place, since an exchange would copy both servers' shares.
std::vector<ServerId> SlowServers::culprits(const ClusterMap& map, const IsCandidate& is_candidate,
                                            const Needs& needs) {
  const auto rank = [&](ServerId id) {
    return std::pair(!map.servers[id].up, servers_[id].is_chosen);
  };
  std::ptrdiff_t steady_lead = 0;
  std::map<GroupId, ServerId> slowest;
  for (ServerId id = 0; id < static_cast<ServerId>(map.servers.size()); ++id) {
    if (!is_candidate(id)) continue;
    steady_lead += is_steady(id) ? 1 : -1;
    if (!is_slow(map, id)) continue;
    ServerId& first = slowest.try_emplace(map.servers[id].group, id).first->second;
    if (rank(id) > rank(first)) first = id;
  }
  std::vector<ServerId> found;
  // Unless most are steady, the fault may be this controller's, or the whole cluster's.
  if (steady_lead <= 0) return found;
  bool has_a_new_one = false;
  for (const auto& [group, id] : slowest) {
    if ((map.servers[id].up && has_a_new_one) || !can_do_without(map, id, is_candidate, needs))
      continue;
    has_a_new_one |= map.servers[id].up;
    found.push_back(id);
    if (servers_[id].is_chosen) continue;
    for (std::size_t other = 0; other < map.servers.size(); ++other) {
      if (map.servers[other].group == group) servers_[other].is_chosen = other == id;
    }
  }
  return found;
}

}  // namespace ff
