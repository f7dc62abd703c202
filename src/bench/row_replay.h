#pragma once

#include "bench/job_replay.h"

namespace ff {

// Where rows of this size lie in their table.
std::vector<std::uint64_t> offsets_of(const Rows& rows, std::size_t row_bytes);

// Runs a job's batches of rows. Its calls hold up its thread.
class RowReplay final : public JobReplay {
 public:
  RowReplay(const Scenario& scenario, const JobSpec& spec, ReplaySetup setup);

  Nanos advance() override;

 private:
  [[nodiscard]] Step step(std::uint32_t row, Op op) const;
  [[nodiscard]] std::span<std::byte> buffer(std::size_t place);
  void read(const RowJob::Batch& batch);
  void write(const Rows& rows);
  void move_on(std::size_t steps) override;
  void count_demand(const ff_job_stats& stats, JobResult& result) const override;

  const RowJob& plan_;
  std::size_t row_bytes_;
  fairfetch::Region table_;
  bool is_computing_ = false;
  std::vector<ReadChecker::Version> versions_;  // Of writes, or the floors of reads.
};

}  // namespace ff
