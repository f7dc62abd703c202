// Takes in the blocks that programs have fetched, feeds accesses to eviction and the predictors,
// and queues guesses and hints.
#pragma once

#include "agent_daemon/job_source.h"

namespace ff {

class PlannerSource final : public RingSource {
 public:
  PlannerSource(Host& host, Agent& agent, Host::Thread thread)
      : RingSource(host, agent, thread, &AttachedJob::planner_bell) {}

  bool poll(Nanos now) override;
  Nanos before_sleep(Nanos now) override;

 private:
  [[nodiscard]] bool has_work(AttachedJob& job) const override;
  // Each takes one short step, and returns false if it had nothing to do.
  bool take_turn(AttachedJob& job, Nanos now);
  bool plan(AttachedJob& job, Nanos now);
  // Counts the events just taken, and acts on them. False if the job has left.
  bool observe(AttachedJob& job, bool guesses);
  bool request_planned(AttachedJob& job);

  alignas(kCacheLine) RingEvents events_;
  std::vector<IndexLink> links_;
  std::size_t turn_ = 0;  // The job that was looked at last.
  Nanos last_event_ = 0;
  Nanos round_trip_ns_ = 0;
};

using Planners = std::vector<std::unique_ptr<PlannerSource>>;

}  // namespace ff
