// How long a node may serve its jobs without word that no deletion or revocation has passed it by.
//
// The word comes from half of the servers that count, or from a controller that has just read etcd.
// So once more than half have a map, every node acts on it within this time, or serves nothing.
#pragma once

#include "protocol/cluster_map.h"

namespace ff {

inline constexpr Nanos kClearanceNs = 5 * kSecond;

// The servers that count under some maps.
struct Quorum {
  std::vector<ServerId> servers;
  Epoch last = 0;  // Of those maps.

  // One that is down counts, since it may have come back unknown to the node.
  static Quorum of(const ClusterMap& map) {
    Quorum quorum{.last = map.epoch};
    for (std::size_t id = 0; id < map.servers.size(); ++id) {
      if (map.servers[id].incarnation == 0 || map.servers[id].draining) continue;
      quorum.servers.push_back(static_cast<ServerId>(id));
    }
    return quorum;
  }
  // How many of them can keep a node cleared.
  [[nodiscard]] std::size_t needed() const { return (servers.size() + 1) / 2; }
  template <typename Test>
  [[nodiscard]] bool is_met_by(const Test& passes) const {
    return static_cast<std::size_t>(std::ranges::count_if(servers, passes)) >= needed();
  }
  FF_FIELDS(servers, last)
};

}  // namespace ff
