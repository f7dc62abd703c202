#pragma once

#include "protocol/machine.h"

namespace ff {

// For the controllers to notice a crowded server, and to move some of its shards. 0 if none can
// move.
inline Nanos time_to_make_room_ns(const ClusterMap& map, const Timing& timing) {
  constexpr Nanos kLeases = 4;
  return map.copies == 1 || map.servers.size() <= map.copies ? 0 : kLeases * timing.lease_ns;
}

}  // namespace ff
