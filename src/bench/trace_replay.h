#pragma once

#include "bench/job_replay.h"
#include "workload/oracle.h"

namespace ff {

// Replays a job's trace of blocks.
class TraceReplay final : public JobReplay {
 public:
  // Opens the regions that the trace uses.
  TraceReplay(const Scenario& scenario, const JobSpec& spec, ReplaySetup setup);

  Nanos advance() override;

 private:
  enum class State : std::uint8_t { kThinking, kInFlight, kAtBarrier, kEnded };

  [[nodiscard]] const Step& step(std::size_t ahead = 0) const {
    return trace_[steps_done() + ahead];
  }
  [[nodiscard]] ff_region* region(const Step& step) const { return handles_[step.region]; }

  void begin_step();
  void begin_access();
  void end_access(ff_status status, bool waited);
  void read_batch();
  void hint();
  void run_oracle();
  void collect_run(Op op);
  void move_on(std::size_t steps) override;
  void count_demand(const ff_job_stats& stats, JobResult& result) const override;

  const Trace& trace_;
  std::vector<fairfetch::Region> regions_;
  std::vector<ff_region*> handles_;  // By the scenario's index.
  std::optional<Oracle> oracle_;

  State state_ = State::kThinking;
  ff_ticket ticket_ = 0;
  ReadChecker::Version version_ = 0;  // A write's version, or a read's floor.
  std::uint64_t barrier_round_ = 0;
  std::vector<std::uint64_t> run_blocks_;
  std::vector<ReadChecker::Version> run_floors_;
  bool batched_ = false;
};

}  // namespace ff
