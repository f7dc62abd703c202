// What every change of the map keeps true, stated apart from the code that makes the changes.
#pragma once

#include "controller/transitions.h"

namespace ff {

// Does nothing unless invariants are checked.
void check_step(const ClusterMap& map, const News& news, const ClusterMap& next);

}  // namespace ff
