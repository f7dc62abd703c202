// How long a node may serve named regions without word that no deletion or revocation has passed it
// by.
//
// The word comes from half of the servers that count, or from a controller that has just read etcd.
// So once more than half have a map, every node acts on it within this time, or serves none.
#pragma once

#include "protocol/machine.h"
#include "protocol/region.h"

namespace ff {

// It outlasts three calls to controllers that hang.
inline Nanos clearance_ns(const Timing& timing) {
  return std::max({10 * Timing{}.lease_ns, 10 * timing.lease_ns, 5 * timing.suspect_ns});
}

// A private region has nobody's bytes but its job's own.
constexpr bool needs_clearance(RegionKind kind) { return kind != RegionKind::kPrivate; }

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
