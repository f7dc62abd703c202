// A scenario's job on a simulated node.
#pragma once

#include "report/results.h"
#include "sim/replay/program.h"

namespace ff::sim {

class JobProgram : public Program {
 public:
  JobProgram(Setting& setting, NodeHost& node, const JobSpec& spec, ff_prefetch policy)
      : Program(setting, node, spec.tenant,
                CacheLayout(spec.cache_blocks, spec.rows ? kBlockBytes : kShortBlockBytes), policy),
        spec_(spec),
        result_(blank_result(setting.scenario, spec)) {}

  void start(Nanos run_start_ns) {
    started_ = run_start_ns + spec_.start_ns;
    move_on(0, started_);
  }

  [[nodiscard]] bool has_finished() const { return position_ == spec_.steps(); }
  [[nodiscard]] const JobSpec& spec() const { return spec_; }
  [[nodiscard]] std::size_t steps_done() const { return position_; }
  [[nodiscard]] JobResult result() const {
    JobResult result = result_;
    result.wrong_reads = wrong_reads_;
    result.errors = errors_;
    result.fetched_blocks = stats().fetched_blocks;
    result.prefetched_blocks = stats().prefetched_blocks;
    result.used_prefetches = stats().used_prefetches;
    result.late_prefetches = stats().late_prefetches;
    result.dropped_prefetches = stats().dropped_prefetches;
    result.predictor_bytes = attachment_.predictor_bytes();
    return result;
  }

 protected:
  // These steps ended at `from`.
  void move_on(std::size_t steps, Nanos from) {
    position_ += steps;
    result_.elapsed_ns = from - started_;
    due_ = has_finished() ? kNever : from + think_ns_before_step();
  }
  [[nodiscard]] virtual Nanos think_ns_before_step() const = 0;

  const JobSpec& spec_;
  JobResult result_;
  std::size_t position_ = 0;

 private:
  Nanos started_ = 0;
};

}  // namespace ff::sim
