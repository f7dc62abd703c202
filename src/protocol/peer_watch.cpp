#include "protocol/peer_watch.h"

namespace ff {
namespace {

constexpr std::uint8_t kRoundsPerLease = 10;
constexpr std::uint8_t kRoundsBeforeProbes = 4;
// What a server that was asked because another was overdue has reached, when that one is given up.
constexpr std::uint8_t kUnreachableToo = 3;
// A server asks all its peers no sooner than one that has simply died is down in the map. An agent
// asks them all the time, but its first request may come a quarter of a lease after the fault.
constexpr std::uint8_t kOverdueForServers = 7;
constexpr std::uint8_t kOverdueForAgents = 6;

}  // namespace

PeerWatch::PeerWatch(MapFollower& maps, const Timing& timing, ServerId self,
                     std::function<void(ServerId, Nanos)> probe,
                     std::function<bool(ServerId)> is_in_use)
    : maps_(maps),
      round_ns_(timing.lease_ns / kRoundsPerLease),
      overdue_rounds_(self == kNoServer ? kOverdueForAgents : kOverdueForServers),
      unreachable_rounds_(overdue_rounds_ + kUnreachableToo - 1),
      probe_(std::move(probe)),
      is_in_use_(std::move(is_in_use)),
      told_{.from = self} {}

void PeerWatch::asked(ServerId server, Nanos now) {
  if (rounds_[server] != 0) return;
  rounds_[server] = 1;
  next_round_ = std::min(next_round_, now + round_ns_);
}

void PeerWatch::advance(Nanos now) {
  if (now < next_round_) return;
  next_round_ = kNever;
  const bool repeats = ++round_ % kRoundsPerLease == 0;
  const std::vector<ServerEntry>& servers = maps_.map().servers;
  bool is_overdue = false;
  for (std::size_t id = 0; id < servers.size(); ++id) {
    if (rounds_[id] == 0) continue;
    next_round_ = now + round_ns_;
    if (rounds_[id] < unreachable_rounds_) ++rounds_[id];
    is_overdue |= rounds_[id] == overdue_rounds_ && servers[id].up;
    // The first round may come a moment after the request.
    if (rounds_[id] >= kRoundsBeforeProbes && (servers[id].up || repeats))
      probe_(static_cast<ServerId>(id), now);
  }
  if (is_overdue && !reaches_most_in_use()) ask_all(now);

  std::vector<ServerId> found = unreachable();
  if (found == told_.unreachable && (found.empty() || !repeats)) return;
  told_.unreachable = std::move(found);
  told_.cluster_id = maps_.map().cluster_id;
  maps_.tell_controllers(told_);
}

// Then the fault is not its own, and it need not dial all the others to show that.
bool PeerWatch::reaches_most_in_use() const {
  const std::vector<ServerEntry>& servers = maps_.map().servers;
  int lead = 0;
  for (std::size_t id = 0; is_in_use_ && id < servers.size(); ++id) {
    if (servers[id].up && is_in_use_(static_cast<ServerId>(id)))
      lead += rounds_[id] < kUnreachableToo ? 1 : -1;
  }
  return lead > 0;
}

// The controllers can tell which end is at fault only if they know whom else this one can't reach.
void PeerWatch::ask_all(Nanos now) {
  const std::vector<ServerEntry>& servers = maps_.map().servers;
  for (std::size_t id = 0; id < servers.size(); ++id) {
    if (!servers[id].up || id == told_.from || rounds_[id] != 0) continue;
    asked(static_cast<ServerId>(id), now);
    probe_(static_cast<ServerId>(id), now);
  }
}

std::vector<ServerId> PeerWatch::unreachable() const {
  const std::vector<ServerEntry>& servers = maps_.map().servers;
  bool is_sure = false;
  for (std::size_t id = 0; id < servers.size(); ++id) {
    is_sure |= servers[id].up && rounds_[id] == unreachable_rounds_;
  }
  std::vector<ServerId> found;
  for (std::size_t id = 0; id < servers.size(); ++id) {
    if (rounds_[id] >= (is_sure ? kUnreachableToo : unreachable_rounds_)) {
      found.push_back(static_cast<ServerId>(id));
    }
  }
  return found;
}

}  // namespace ff
