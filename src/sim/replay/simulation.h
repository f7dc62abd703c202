// Runs a scenario on a simulated cluster.
#pragma once

#include <functional>
#include <optional>

#include "checkers/promises.h"
#include "sim/staged_waits.h"
#include "workload/policy.h"

namespace ff::sim {

struct SimulationOptions {
  PrefetchPolicy policy = kPrefetchPolicies.front();
  std::uint64_t seed = 0;
  std::size_t threads = 1;  // The outcome is the same for any number.
  bool protect = true;
  bool charges_work = true;  // Otherwise only the links and the protocol limit the daemons.
  bool probes = false;       // See add_probes.
  std::function<void(std::uint64_t steps_done)> progress;
};

// How the cluster itself fared.
struct ClusterFigures {
  static constexpr Nanos kBinNs = 100 * kMillisecond;

  std::vector<double> blocks_per_second;  // Fetched by jobs, flooders apart, in each whole bin.
  double mean_blocks_per_second = 0;
  double used_blocks_per_second = 0;     // Less wasted prefetches, until the first job ends.
  double flooder_blocks_per_second = 0;  // The busiest flooder's.
  double mean_link_use = 0;              // Of servers' links, over the run. 1 is full.
  double peak_link_use = 0;              // The fullest link in the fullest bin.
  // The part of the run for which a lane's threads worked, at the busiest daemon.
  std::array<double, 2> server_thread_use{};
  std::array<double, 2> agent_thread_use{};
  // Leases, heartbeats and map queries, sent by the busiest server or agent.
  double upkeep_messages_per_second = 0;
  double upkeep_link_use = 0;
  std::size_t most_links = 0;
  std::size_t maps = 0;  // Committed during the run.
  std::size_t map_bytes = 0;
  Nanos slowest_map_spread_ns = 0;  // From a commit until every running daemon has it.
  Nanos longest_degraded_ns = 0;    // From a fault until every shard has two full copies.
  std::uint64_t blocks_restored = 0;
  double bookkeeping_bytes_per_block = 0;
};

struct Outcomes : Evidence {
  ClusterFigures cluster;
  std::map<ReaderId, StagedWaits> waits;
};

Outcomes simulate(Scenario scenario, const SimulationOptions& options);

}  // namespace ff::sim
