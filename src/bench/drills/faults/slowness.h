// Makes a server slow, and times what the cluster does about it.
#pragma once

#include "bench/drills/drill.h"
#include "bench/drills/faults/nemesis.h"

namespace ff {

enum class Ailment : std::uint8_t {
  kStalls,    // It runs a sixth of the time.
  kThrottle,  // Its link carries a fiftieth of its rate.
};

// On a cluster under load, with a victim of its own for each ailment. Another server is killed
// once the work has moved. It ends when the victim has its work back, and throws if that never is.
FaultRecord slow_a_server(LocalCluster& cluster, Ailment ailment, CaseResult& result);

}  // namespace ff
