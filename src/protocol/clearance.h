// How long a node may serve its jobs without word that no deletion or revocation has passed it by.
//
// The word comes from half of the servers that count, or from a controller that has just read etcd.
// So once more than half have a map, every node acts on it within this time, or serves nothing.
#pragma once

#include "protocol/cluster_map.h"

namespace ff {

inline constexpr Nanos kClearanceNs = 5 * kSecond;

// One that is down counts, since it may have come back unknown to the node.
inline bool counts_for_clearance(const ServerEntry& server) {
  return server.incarnation != 0 && !server.draining;
}

// How many of them can keep a node cleared.
inline std::size_t servers_for_clearance(const ClusterMap& map) {
  return (std::ranges::count_if(map.servers, counts_for_clearance) + 1) / 2;
}

}  // namespace ff
