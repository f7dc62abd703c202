// Reports a simulated cluster's figures.
#pragma once

#include "sim/replay/simulation.h"

namespace ff::sim {

Table cluster_table(const ClusterFigures& figures);
// The fixed form of the results, with the simulator's own figures added.
// Where the slow reads of the first few waited, with prefetching.
Table slow_reads_table(const Outcomes& run, std::span<const LatencyRatio> ratios);
nlohmann::ordered_json to_json(const Outcomes& run, const std::vector<LatencyRatio>& ratios);

}  // namespace ff::sim
