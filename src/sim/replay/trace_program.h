// Replays one job's trace, as `fairfetch bench` does through the client library.
#pragma once

#include "sim/replay/job_program.h"
#include "workload/oracle.h"
#include "workload/policy.h"

namespace ff::sim {

class TraceProgram final : public JobProgram {
 public:
  TraceProgram(Setting& setting, NodeHost& node, const JobSpec& spec, const PrefetchPolicy& policy);

  void advance(Nanos now) override;
  void complete(std::uint64_t token, ff_status status, Bytes data) override;

  [[nodiscard]] bool is_at_barrier() const { return is_at_barrier_; }
  void pass_barrier();

 private:
  // Counts the current step, and those of kind `op` that continue it.
  [[nodiscard]] std::size_t run_length(Op op, std::size_t limit) const;
  void read(Nanos now);
  void write(Nanos now);
  void hint(Nanos now);
  void note(const Step& step, Outcome outcome);
  void finish_operation();
  [[nodiscard]] Nanos think_ns_before_step() const override { return trace_[position_].think_ns; }
  void run_oracle();

  const Trace& trace_;
  std::optional<Oracle> oracle_;
  bool is_at_barrier_ = false;

  // The steps under way.
  Nanos began_ = 0;
  std::size_t steps_ = 0;
  std::size_t hits_ = 0;
  std::size_t unanswered_ = 0;
  std::array<ReadChecker::Version, FF_MAX_PENDING> versions_{};
  std::vector<Access> accesses_;
  std::vector<BlockKey> hints_;
};

}  // namespace ff::sim
