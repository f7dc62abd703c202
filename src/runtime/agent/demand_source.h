// Starts the jobs' reads and writes, on the demand thread.
#pragma once

#include "runtime/agent/planner_source.h"

namespace ff {

class DemandSource final : public RingSource {
 public:
  DemandSource(Host& host, Agent& agent, const Planners& planners)
      : RingSource(host, agent, 0, &AttachedJob::demand_bell, &JobRings::demand_asleep),
        planners_(planners) {}

  bool poll(Nanos now) override;
  Nanos before_sleep(Nanos now) override;

 private:
  const Planners& planners_;
};

}  // namespace ff
