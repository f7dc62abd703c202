#pragma once

#include <map>

#include "cluster/local_cluster.h"
#include "workload/scenario.h"

namespace ff {

// Applies a scenario's faults to a cluster as their times come.
class FaultPlan {
 public:
  FaultPlan(LocalCluster& cluster, const std::vector<FaultSpec>& faults);

  void advance(Nanos since_start_ns);
  // Brings back every server that is still down, and waits for the copies to be restored.
  void heal();

 private:
  enum class Action : std::uint8_t { kKill, kPause, kBringBack };

  void apply(Action action, ServerId server);

  LocalCluster& cluster_;
  std::multimap<Nanos, std::pair<Action, ServerId>> steps_;
};

}  // namespace ff
