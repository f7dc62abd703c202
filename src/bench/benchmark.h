#pragma once

#include <map>
#include <memory>
#include <span>

#include "bench/access_log.h"
#include "bench/job_replay.h"
#include "bench/link_recorder.h"
#include "bench/progress.h"
#include "checkers/promises.h"
#include "cluster/local_cluster.h"

namespace ff {

struct BenchmarkOptions {
  std::size_t runs = 1;     // How many times run() may be called.
  std::size_t at_once = 0;  // Run the jobs this many at a time, in their order. 0: all together.
  std::size_t threads = 0;  // For the jobs that read blocks. 0: one each if the cores allow.
  Nanos stop_after_ns = 0;  // Cuts each job short this long after the start. 0: never.
  std::vector<ProbeSpec> probes;  // From add_probes.
  std::filesystem::path program;  // As in LocalOptions.
};

// A scenario's cluster, started in a temporary directory and loaded. It stops with this object.
class Benchmark {
 public:
  Benchmark(const Scenario& scenario, const BenchmarkOptions& options);

  // Replays every job, each with a fresh cache. With a directory, keeps the raw record there.
  Results run(const PrefetchPolicy& policy, const std::filesystem::path& record_directory = {});

  // The same, with what the flooders and probes saw. Then it reads every block that jobs write.
  Evidence examine(const PrefetchPolicy& policy);

  // The first error or wrong read of all runs, or nothing.
  [[nodiscard]] const std::string& first_failure() const { return first_failure_; }
  [[nodiscard]] LocalCluster& cluster() { return cluster_; }

 private:
  using Replays = std::vector<std::unique_ptr<JobReplay>>;

  void heal();
  Evidence replay_all(const PrefetchPolicy& policy, AccessLog* log);
  std::uint64_t count_lost_writes();
  Replays attach(std::span<const JobSpec> jobs, const ReplaySetup& common,
                 std::map<std::string, Barrier>& barriers);
  Nanos replay(const Replays& replays, Progress& progress, std::uint64_t steps_before);

  const Scenario& scenario_;
  std::size_t at_once_;
  std::size_t traces_at_once_;
  std::size_t threads_;  // For those.
  Nanos stop_after_ns_;
  std::vector<ProbeSpec> probes_;
  std::optional<ReadChecker> checker_;
  LocalCluster cluster_;
  std::vector<Guest> guests_;  // By tenant.
  std::string first_failure_;
};

}  // namespace ff
