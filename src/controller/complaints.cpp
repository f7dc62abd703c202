#include "controller/complaints.h"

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
std::vector<std::size_t> Complaints::blame(const std::vector<bool>& candidates, Nanos now) {
  constexpr std::size_t kAsked = 3;
  constexpr std::size_t kAsker = 2;
  const auto counts = [&](ServerId id) { return id < candidates.size() && candidates[id]; };
  const auto all = std::ranges::count(candidates, true);
  const auto few = static_cast<std::size_t>(std::min(kFewComplaints, all / kServersPerComplaint));
  std::vector<std::size_t> points(candidates.size());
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
      (is_proven ? points : unproven)[id] += kAsked;
      if (!is_agent && is_proven) points[from] += kAsker;
    }
  }
  for (std::size_t id = 0; id < points.size(); ++id) {
    if (unproven[id] > few * kAsked) points[id] += unproven[id];
  }
  return points;
}

const std::vector<ServerId>& Complaints::culprits(const ClusterMap& map,
                                                  const std::function<bool(ServerId)>& is_candidate,
                                                  const std::vector<ServerId>& slow, Nanos now) {
  std::erase_if(standing_, [&](const auto& entry) { return entry.second.until <= now; });
  culprits_.clear();
  if (standing_.empty() && slow.empty()) return culprits_;
  std::vector<bool> candidates(map.servers.size());
  for (std::size_t id = 0; id < candidates.size(); ++id) {
    candidates[id] = is_candidate(static_cast<ServerId>(id));
  }
  // Writes need two servers.
  if (std::ranges::count(candidates, true) <= 2) return culprits_;

  std::vector<std::size_t> points = blame(candidates, now);
  for (const ServerId id : slow) ++points[id];
  const auto rank = [&](std::size_t id) { return std::pair(points[id], !map.servers[id].up); };
  std::size_t worst = 0;
  for (std::size_t id = 1; id < points.size(); ++id) {
    if (rank(id) > rank(worst)) worst = id;
  }
  const auto add = [&](ServerId id) {
    const auto is_neighbour = [&](ServerId other) {
      return map.servers[other].group == map.servers[id].group;
    };
    if ((!map.servers[id].up || now >= graces_[id].until) &&
        std::ranges::none_of(culprits_, is_neighbour)) {
      culprits_.push_back(id);
    }
  };
  if (points[worst] != 0) add(static_cast<ServerId>(worst));
  std::ranges::for_each(slow, add);
  return culprits_;
}

}  // namespace ff
