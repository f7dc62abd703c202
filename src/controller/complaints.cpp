#include "controller/complaints.h"

#include <fmt/ranges.h>

#include "controller/forgetting.h"

namespace ff {
namespace {

constexpr Nanos kLeasesStanding = 3;  // A complaint is repeated every lease.
constexpr int kMostDoublings = 6;
// Among thousands of paths, one or another is always stalling for a moment. A complaint that is
// withdrawn within so many leases was a false alarm. After two, those of a few daemons count only
// once they have stood for that long. A small cluster has few paths, and few who could complain.
constexpr Nanos kLeasesOfAFalseAlarm = 3;
constexpr Nanos kLeasesToForgetIt = 120;
constexpr std::ptrdiff_t kFewComplaints = 3;
constexpr std::ptrdiff_t kServersPerComplaint = 8;
constexpr std::ptrdiff_t kFewServers = 3;

}  // namespace

void Complaints::add(LinkId link, const Complaint& complaint, Nanos now) {
  if (complaint.unreachable.size() > kMaxServers) return;
  Standing& standing = standing_.try_emplace(link, Standing{.since = now}).first->second;
  const std::vector<ServerId> before = std::exchange(standing.complaint, complaint).unreachable;
  if (!complaint.unreachable.empty() &&
      std::ranges::find_first_of(before, complaint.unreachable) == before.end()) {
    standing.since = now;
  }
  standing.until = now + kLeasesStanding * timing_.lease_ns;
  if (!complaint.unreachable.empty()) return;
  if (standing.is_of_a_heard_server &&
      now - standing.since < kLeasesOfAFalseAlarm * timing_.lease_ns) {
    false_alarms_end_at_ = {false_alarms_end_at_[1], now + kLeasesToForgetIt * timing_.lease_ns};
  }
  standing_.erase(link);
}

// Complaints about the time before take a lease to be withdrawn. If this controller wanted the
// server out, another hears fewer complaints, and the two must not flip it for ever.
void Complaints::vouched_for(ServerId server, Nanos now) {
  Grace& grace = graces_[server];
  const bool was_wanted_out = std::ranges::count(culprits_, server) != 0;
  grace.doublings = was_wanted_out ? std::min(grace.doublings + 1, kMostDoublings) : 0;
  grace.until = now + (2 * timing_.lease_ns << grace.doublings);
}

std::size_t Complaints::count_against(ServerId server) const {
  return std::ranges::count_if(standing_, [&](const auto& entry) {
    return std::ranges::count(entry.second.complaint.unreachable, server) != 0;
  });
}

// Either end of a broken path may be at fault, and the one that was asked a little more likely.
std::vector<Complaints::Blame> Complaints::blame(const std::vector<bool>& candidates, Nanos now) {
  constexpr std::size_t kAsked = 3;
  constexpr std::size_t kAsker = 2;
  const auto counts = [&](ServerId id) { return id < candidates.size() && candidates[id]; };
  const auto all = std::ranges::count(candidates, true);
  const auto few = static_cast<std::size_t>(std::min(kFewComplaints, all / kServersPerComplaint));
  std::vector<Blame> blames(candidates.size());
  std::vector<std::size_t> unproven(candidates.size());
  for (auto& [link, standing] : standing_) {
    const auto& [from, unreachable, cluster_id] = standing.complaint;
    const bool is_agent = from == kNoServer;
    // An agent that misses half of the servers, or more than a few, has a fault of its own.
    const auto missed = std::ranges::count_if(unreachable, counts);
    if (is_agent ? 2 * missed >= all || missed > kFewServers : !counts(from)) continue;
    const bool is_proven = few == 0 || now >= false_alarms_end_at_[0] ||
                           now - standing.since >= kLeasesOfAFalseAlarm * timing_.lease_ns;
    for (const ServerId id : unreachable) {
      if (!counts(id)) continue;
      standing.is_of_a_heard_server = true;
      Blame& asked = blames[id];
      (is_proven ? asked.points : unproven[id]) += kAsked;
      asked.since = std::min(asked.since, standing.since);
      if (is_agent) {
        ++asked.nodes;
        continue;
      }
      asked.peers.push_back(from);
      blames[from].misses_a_peer = true;
      if (is_proven) blames[from].points += kAsker;
    }
  }
  for (std::size_t id = 0; id < blames.size(); ++id) {
    if (unproven[id] > few * kAsked) blames[id].points += unproven[id];
  }
  return blames;
}

// A few nodes' broken paths are their own trouble, and must not become everyone's. But a cut
// between two servers stops writes on every node, and either end of it will do.
ServerId Complaints::choose(const ClusterMap& map, const IsCandidate& is_candidate, ServerId worst,
                            const Demand& demand, Nanos now) {
  const auto can_leave = [&](ServerId id, Leave leave) {
    const auto need = find_need(map, is_candidate, id, leave, demand.reserved_blocks);
    blames_[id].need = need ? need->reason : "";
    return !need;
  };
  ServerId other = worst == 0 ? 1 : 0;
  for (ServerId id = 0; id < static_cast<ServerId>(blames_.size()); ++id) {
    if (id != worst && blames_[id].points > blames_[other].points) other = id;
  }
  std::vector<bool> rest = candidates_;
  rest[other] = false;
  std::vector ends{worst};
  if (blames_[other].points != 0 && blames_[worst].nodes == 0 &&
      blame(rest, now)[worst].points == 0) {
    // An exchange would copy both servers' shares.
    ends.insert(map.servers[other].up ? ends.end() : ends.begin(), other);
  }
  for (const ServerId id : ends) {
    if (can_leave(id, Leave::kKeptOut)) return id;
  }
  const Blame& blamed = blames_[worst];
  if (blamed.peers.empty() && !blamed.misses_a_peer && 2 * blamed.nodes <= demand.nodes) {
    return kNoServer;
  }
  for (const ServerId id : ends) {
    if (can_leave(id, Leave::kUnusable)) return id;
  }
  return kNoServer;
}

const std::vector<ServerId>& Complaints::culprits(const ClusterMap& map,
                                                  const IsCandidate& is_candidate,
                                                  const std::vector<ServerId>& slow,
                                                  const Demand& demand, Nanos now) {
  std::erase_if(standing_, [&](const auto& entry) { return entry.second.until <= now; });
  culprits_.clear();
  blames_.clear();
  if (standing_.empty() && slow.empty()) return culprits_;
  candidates_.resize(map.servers.size());
  for (std::size_t id = 0; id < candidates_.size(); ++id) {
    candidates_[id] = is_candidate(static_cast<ServerId>(id));
  }
  blames_ = blame(candidates_, now);
  // Writes need two servers.
  if (std::ranges::count(candidates_, true) <= 2) return culprits_;

  const auto rank = [&](std::size_t id) {
    return std::pair(blames_[id].points + std::ranges::count(slow, id), !map.servers[id].up);
  };
  ServerId worst = 0;
  for (ServerId id = 1; id < static_cast<ServerId>(blames_.size()); ++id) {
    if (rank(id) > rank(worst)) worst = id;
  }
  const auto add = [&](ServerId id) {
    const auto is_neighbour = [&](ServerId other) {
      return map.servers[other].group == map.servers[id].group;
    };
    if (id != kNoServer && (!map.servers[id].up || now >= graces_[id].until) &&
        std::ranges::none_of(culprits_, is_neighbour)) {
      culprits_.push_back(id);
    }
  };
  if (blames_[worst].points != 0) add(choose(map, is_candidate, worst, demand, now));
  std::ranges::for_each(slow, add);
  return culprits_;
}

std::vector<std::string> Complaints::describe(const ClusterMap& map, Nanos now) const {
  std::vector<std::string> all;
  for (std::size_t id = 0; id < blames_.size(); ++id) {
    const Blame& blamed = blames_[id];
    if (blamed.since > now - kLeasesOfAFalseAlarm * timing_.lease_ns) continue;
    std::vector<std::string> callers;
    if (!blamed.peers.empty()) callers.push_back(name_servers(blamed.peers));
    if (blamed.nodes != 0)
      callers.push_back(fmt::format("{} node{}", blamed.nodes, blamed.nodes == 1 ? "" : "s"));
    const std::string fate = !map.servers[id].up ? ", which is kept out"
                             : blamed.need.empty()
                                 ? ""
                                 : ", which stays in use, since without it " + blamed.need;
    all.push_back(fmt::format("{} can't reach server {}{}. Fix the path, or the host at either end",
                              fmt::join(callers, " and "), id, fate));
  }
  return all;
}

}  // namespace ff
