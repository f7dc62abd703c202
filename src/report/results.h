// What `bench` and `sim` measured, and its fixed JSON form.
#pragma once

#include <map>
#include <nlohmann/json_fwd.hpp>
#include <string>
#include <vector>

#include "base/histogram.h"
#include "base/table.h"
#include "workload/scenario.h"

namespace ff {

struct JobResult {
  std::string name;
  std::string tenant;
  std::string job_class;
  std::uint64_t cache_blocks = 0;
  std::size_t row_bytes = 0;  // 0 unless it reads rows. Its reads and writes are then of rows.
  std::uint64_t reads = 0;
  std::uint64_t writes = 0;
  std::uint64_t wrong_reads = 0;
  std::uint64_t errors = 0;
  Nanos elapsed_ns = 0;  // From the job's own start.
  Nanos stall_ns = 0;    // Inside read and hint calls, hits included.
  Nanos write_ns = 0;
  Nanos think_ns = 0;
  std::uint64_t demand_reads = 0;
  Histogram demand_ns;
  std::uint64_t missed_rows = 0;
  std::map<std::size_t, Histogram> batch_ns;  // The demand reads of rows, by the batch's size.
  std::uint64_t fetched_blocks = 0;           // Rows count as the blocks that they would fill.
  std::uint64_t prefetched_blocks = 0;
  std::uint64_t used_prefetches = 0;
  std::uint64_t late_prefetches = 0;
  std::uint64_t dropped_prefetches = 0;
  std::uint64_t predictor_ns = 0;
  std::uint64_t predictor_bytes = 0;

  // A batch of rows that waits for the network is one demand read.
  void note_waiting_batch(std::size_t rows, Nanos took_ns) {
    ++demand_reads;
    demand_ns.record(took_ns);
    batch_ns[rows].record(took_ns);
  }
};

// One run of a scenario under one policy.
struct Results {
  std::string scenario;
  std::string policy;
  bool simulated = false;
  Nanos elapsed_ns = 0;
  std::vector<JobResult> jobs;
  std::uint64_t map_changes = 0;  // None, unless a server failed or was taken to have.

  [[nodiscard]] std::uint64_t total(std::uint64_t JobResult::*counter) const;
};

inline double to_seconds(Nanos ns) { return static_cast<double>(ns) / kSecond; }

// A result with the job's names and cache size, and nothing measured yet.
JobResult blank_result(const Scenario& scenario, const JobSpec& job);

nlohmann::ordered_json to_json(const Results& results);

struct JobGroup {
  std::string name;
  std::vector<std::size_t> jobs;  // Indexes into Results::jobs.
};

std::vector<JobGroup> group_by_class(const Results& results);
// A group for each job, or for each class if the jobs are too many to list.
std::vector<JobGroup> group_for_display(const Results& results);

std::string format_accuracy(const JobResult& job);
// One for the jobs that read blocks and one for those that read rows, if there are any.
std::vector<Table> results_tables(const Results& results);
std::string summarize(const Results& results);
// The tables and the summary, for a terminal.
std::string format_results(const Results& results);

}  // namespace ff
