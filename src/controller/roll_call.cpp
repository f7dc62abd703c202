#include "controller/roll_call.h"

#include <set>

#include "controller/capacity.h"

namespace ff {
namespace {

std::set<ServerId> holders(const ClusterMap& map) {
  std::set<ServerId> ids;
  for (const ShardConfig& shard : map.shards) {
    ids.insert({shard.primary, shard.backup});
    ids.insert(shard.bases.begin(), shard.bases.end());
  }
  std::erase_if(ids, [&](ServerId id) { return id == kNoServer || map.servers[id].forgotten; });
  return ids;
}

}  // namespace

void RollCall::heard(const Heartbeat& heartbeat) {
  answers_[heartbeat.server] = {heartbeat.entry.incarnation, heartbeat.cluster_id,
                                heartbeat.disk.crashed};
}

std::vector<ServerId> RollCall::absent(const ClusterMap& map) const {
  std::vector<ServerId> ids;
  if (!follows_a_full_stop(map) && !is_restored_) return ids;
  if (follows_a_power_cut(map)) return ids;
  for (const ServerId id : holders(map)) {
    const auto found = answers_.find(id);
    // A process with another cluster's data knows nothing of this one's disk.
    if (found == answers_.end() ||
        (found->second.cluster_id != 0 && found->second.cluster_id != map.cluster_id)) {
      ids.push_back(id);
    }
  }
  return ids;
}

// Not only holders count: while shards are being rebuilt, a few servers may hold them all.
bool RollCall::follows_a_power_cut(const ClusterMap& map) const {
  std::size_t servers = 0;
  std::size_t witnesses = 0;
  for (std::size_t id = 0; id < map.servers.size(); ++id) {
    const ServerEntry& named = map.servers[id];
    if (named.incarnation == 0 || named.forgotten || (named.draining && !named.up)) continue;
    ++servers;
    const auto found = answers_.find(static_cast<ServerId>(id));
    if (found != answers_.end()) {
      witnesses += std::ranges::count(found->second.crashed, named.incarnation) +
                   (found->second.incarnation == named.incarnation && !is_restored_ ? 1 : 0);
    }
  }
  return 2 * witnesses >= servers && witnesses >= 2;
}

bool RollCall::follows_a_full_stop(const ClusterMap& map) const {
  const auto runs_on = [&](ServerId id) {
    return id < map.servers.size() && !map.servers[id].forgotten && answers_.contains(id) &&
           answers_.at(id).incarnation == map.servers[id].incarnation;
  };
  return std::ranges::none_of(holders(map), runs_on) ||
         2 * std::ranges::count_if(answers_, runs_on, [](const auto& each) { return each.first; }) <
             std::ranges::count_if(map.servers, stays);
}

}  // namespace ff
