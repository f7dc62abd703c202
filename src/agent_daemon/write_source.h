// Starts the jobs' writes, on the demand thread.
#pragma once

#include "agent_daemon/planner_source.h"

namespace ff {

class WriteSource final : public RingSource {
 public:
  WriteSource(Host& host, Agent& agent) : RingSource(host, agent, 0, &AttachedJob::demand_bell) {}

  bool poll(Nanos now) override;
  Nanos before_sleep(Nanos now) override;

 private:
  [[nodiscard]] bool has_work(AttachedJob& job) const override { return job.rings.has_request(); }

  std::vector<const JobPtr*> started_;  // The jobs that had requests in this poll.
};

}  // namespace ff
