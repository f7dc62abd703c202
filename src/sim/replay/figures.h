// Reports a simulated cluster's figures.
#pragma once

#include "sim/replay/simulation.h"

namespace ff::sim {

Table cluster_table(const ClusterFigures& figures);
// The fixed form of the results, with the simulator's own figures added.
nlohmann::ordered_json to_json(const Outcomes& run, const std::vector<LatencyRatio>& ratios);

}  // namespace ff::sim
