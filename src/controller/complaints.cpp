#include "controller/complaints.h"

namespace ff {
namespace {

constexpr Nanos kLeasesStanding = 3;  // A complaint is repeated every lease.
constexpr int kMostDoublings = 6;

}  // namespace

void Complaints::add(LinkId link, const Complaint& complaint, Nanos now) {
  if (complaint.unreachable.size() > kMaxServers) return;
  standing_[link] = {complaint, now + kLeasesStanding * timing_.lease_ns};
}

// Complaints about the time before take a lease to be withdrawn. If this controller wanted the
// server out, another hears fewer complaints, and the two must not flip it for ever.
void Complaints::vouched_for(ServerId server, Nanos now) {
  Grace& grace = graces_[server];
  grace.doublings = server == culprit_ ? std::min(grace.doublings + 1, kMostDoublings) : 0;
  grace.until = now + (2 * timing_.lease_ns << grace.doublings);
}

std::size_t Complaints::count_against(ServerId server) const {
  return std::ranges::count_if(standing_, [&](const auto& entry) {
    return std::ranges::count(entry.second.complaint.unreachable, server) != 0;
  });
}

// Either end of a broken path may be at fault, and the one that was asked a little more likely.
std::vector<std::size_t> Complaints::blame(const std::vector<bool>& candidates) const {
  constexpr std::size_t kAsked = 3;
  constexpr std::size_t kAsker = 2;
  const auto counts = [&](ServerId id) { return id < candidates.size() && candidates[id]; };
  const auto all = std::ranges::count(candidates, true);
  std::vector<std::size_t> points(candidates.size());
  for (const auto& [link, standing] : standing_) {
    const auto& [from, unreachable, cluster_id] = standing.complaint;
    const bool is_agent = from == kNoServer;
    // An agent that misses half of the servers has a fault of its own.
    if (is_agent ? 2 * std::ranges::count_if(unreachable, counts) >= all : !counts(from)) continue;
    for (const ServerId id : unreachable) {
      if (!counts(id)) continue;
      points[id] += kAsked;
      if (!is_agent) points[from] += kAsker;
    }
  }
  return points;
}

ServerId Complaints::culprit(const ClusterMap& map,
                             const std::function<bool(ServerId)>& is_candidate, ServerId otherwise,
                             Nanos now) {
  std::erase_if(standing_, [&](const auto& entry) {
    return entry.second.until <= now || entry.second.complaint.unreachable.empty();
  });
  culprit_ = kNoServer;
  if (standing_.empty() && otherwise == kNoServer) return culprit_;
  std::vector<bool> candidates(map.servers.size());
  for (std::size_t id = 0; id < candidates.size(); ++id) {
    candidates[id] = is_candidate(static_cast<ServerId>(id));
  }
  // Writes need two servers.
  if (std::ranges::count(candidates, true) <= 2) return culprit_;

  std::vector<std::size_t> points = blame(candidates);
  if (otherwise != kNoServer) ++points[otherwise];
  const auto rank = [&](std::size_t id) { return std::pair(points[id], !map.servers[id].up); };
  std::size_t worst = 0;
  for (std::size_t id = 1; id < points.size(); ++id) {
    if (rank(id) > rank(worst)) worst = id;
  }
  if (points[worst] != 0 && (!map.servers[worst].up || now >= graces_[worst].until)) {
    culprit_ = static_cast<ServerId>(worst);
  }
  return culprit_;
}

}  // namespace ff
