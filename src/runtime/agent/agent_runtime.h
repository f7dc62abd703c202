// An Agent running on a Host, with the jobs attached to it.
#pragma once

#include <map>
#include <nlohmann/json_fwd.hpp>

#include "link/tally.h"
#include "runtime/agent/demand_source.h"
#include "runtime/agent/landing_source.h"
#include "runtime/catalog_client.h"

namespace ff {

// Thread-safe.
class AgentRuntime {
 public:
  AgentRuntime(const ClusterConfig& config, NodeId id, std::uint32_t incarnation);
  ~AgentRuntime() { host_->stop(); }
  AgentRuntime(const AgentRuntime&) = delete;
  AgentRuntime& operator=(const AgentRuntime&) = delete;

  // Throws if the call is past a limit, or the node has no room for its cache.
  std::shared_ptr<AttachedJob> attach(const TenantInfo& tenant, const AttachCall& call);
  // Frees the job's memory on the calling thread.
  void detach(std::shared_ptr<AttachedJob> job);

  // Calls body(agent, now) under the host's lock.
  template <typename Body>
  auto locked(Body body) {
    const Host::Guard guard(*host_);
    return body(agent_, guard.now());
  }

  [[nodiscard]] JobRef name_of(JobId job) const { return {id_, incarnation_, job}; }
  [[nodiscard]] int leases_file() const { return leases_.file.get(); }
  [[nodiscard]] bool spins() const { return config_.agent_cpu.spin; }
  nlohmann::json stats();
  Tally tally();

 private:
  PlannerSource& choose_planner();
  TenantMeter& reserve_cache(const TenantInfo& tenant, std::uint64_t blocks);
  void release_cache(TenantMeter& meter, std::uint64_t blocks);

  const ClusterConfig& config_;
  const NodeId id_;
  const std::uint32_t incarnation_;
  const SharedMemory leases_;
  const std::unique_ptr<Host> host_;
  Agent agent_;
  Planners planners_;
  std::vector<std::unique_ptr<LandingSource>> landers_;
  DemandSource demand_;
  // The host's lock guards these.
  std::map<TenantId, TenantMeter> meters_;
  std::uint64_t cache_blocks_ = 0;
};

}  // namespace ff
