// Takes servers away for a moment, and counts all that is copied because of it.
#pragma once

#include "bench/drills/drill.h"
#include "bench/drills/faults/nemesis.h"

namespace ff {

// On a cluster under load. The last few absences come with a second fault.
void strike_absences(LocalCluster& cluster, Nemesis& nemesis, std::vector<FaultRecord>& faults,
                     CaseResult& result);

}  // namespace ff
