// A cluster, its data and its jobs, as scenarios/README.md describes them.
#pragma once

#include <filesystem>
#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "workload/generator.h"
#include "workload/row_job.h"

namespace ff {

struct ClusterSpec {
  std::size_t servers = 4;
  std::size_t nodes = 4;
  std::size_t racks = 0;  // Servers take them in turn. 0: they name none.
  double link_gbps = 25;
  double delay_us = 10;  // One way.
  double jitter_us = 0;  // The median of a further delay, which has a long tail.
  // Runs everything this many times slower: links, delays, timeouts, think times and start times.
  // load_scenario has already applied it to all that a Scenario holds.
  double slowdown = 1;
};

struct TenantSpec {
  std::string name;
  double weight = 1;
};

struct JobSpec {
  std::string name;
  std::string job_class;   // Groups jobs in reports: graph, embedding, columnar...
  std::size_t tenant = 0;  // An index into the scenario's tenants.
  NodeId node = 0;
  std::uint64_t cache_blocks = 0;
  Nanos start_ns = 0;
  std::string barrier;  // Running jobs with the same one wait for each other at each Op::kPhase.
  std::shared_ptr<const Trace> trace;  // Empty if it reads rows.
  std::shared_ptr<const RowJob> rows;  // Null if it does not.

  [[nodiscard]] std::size_t steps() const { return rows ? rows->batches.size() : trace->size(); }
};

// Prefetches a region's blocks or a table's rows without end, and reads a fixed part of what
// arrives.
struct FlooderSpec {
  std::size_t tenant = 0;
  NodeId node = 0;
  std::size_t region = 0;
  double accuracy = 0;
};

struct FaultSpec {
  enum class Kind : std::uint8_t { kKill, kPause };

  Kind kind = Kind::kKill;
  ServerId server = 0;
  Nanos at_ns = 0;
  Nanos duration_ns = kNever;  // Until the server is restarted or resumed.
};

struct Scenario {
  std::string name;  // The file's stem.
  ClusterSpec cluster;
  std::vector<RegionSpec> regions;
  std::vector<TenantSpec> tenants;
  std::vector<JobSpec> jobs;
  std::vector<FaultSpec> faults;
  std::vector<FlooderSpec> flooders;
};

// Of blocks and of rows.
std::uint64_t count_writes(const Scenario& scenario);
// The blocks that jobs write to, each once.
std::vector<BlockKey> written_blocks(const Scenario& scenario);
std::uint64_t count_steps(const Scenario& scenario);

// What a command line may change in every job.
struct ScenarioOverrides {
  std::optional<double> local;  // The cache, as a fraction of the blocks that the job touches.
  std::optional<Help> help;
  std::uint64_t seed = 0;         // Added to every generator's seeds.
  std::vector<std::string> only;  // If there are any, just the [[job]] tables of these names.
  double size = 1;                // Multiplies the servers, the nodes and each job's count.
  double length = 1;  // Multiplies generators' data and accesses, and the times of faults.
  double crowd = 1;   // Multiplies each job's count alone.
};

// Reads the file and its traces, and runs its generators, on all cores. Throws FF_INVALID, naming
// the file and line, at the first mistake.
Scenario load_scenario(const std::filesystem::path& file, const ScenarioOverrides& overrides = {});

}  // namespace ff
