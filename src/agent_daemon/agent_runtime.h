// A node's agent: its threads, and what it reports of its tenants.
#pragma once

#include <nlohmann/json_fwd.hpp>

#include "account/account.h"
#include "agent_daemon/agent_threads.h"
#include "daemon/catalog_client.h"
#include "link/tally.h"

namespace ff {

// Thread-safe.
class AgentRuntime {
 public:
  AgentRuntime(const ClusterConfig& config, const Registration& start,
               std::function<void(const ClusterMap&)> note_map);
  AgentRuntime(const AgentRuntime&) = delete;
  AgentRuntime& operator=(const AgentRuntime&) = delete;

  // The call has been checked against the limits.
  std::shared_ptr<AttachedJob> attach(const TenantInfo& tenant, const AttachCall& call,
                                      std::unique_ptr<MemoryCharge> charge);
  // Frees the job's memory on the calling thread.
  void detach(std::shared_ptr<AttachedJob> job);

  [[nodiscard]] JobRef name_of(const AttachedJob& job) const { return {id_, incarnation_, job.id}; }
  [[nodiscard]] NodeId node() const { return id_; }
  [[nodiscard]] std::uint32_t incarnation() const { return incarnation_; }
  [[nodiscard]] const WorkerCounts& worker_counts() const { return worker_counts_; }
  [[nodiscard]] NodeLeases& leases() const { return *leases_; }
  [[nodiscard]] Epoch epoch() { return map()->epoch; }
  [[nodiscard]] MapPtr map();
  AgentThreads& threads() { return threads_; }
  nlohmann::json stats();
  Tally tally();
  JobAccount account_of(AttachedJob& job);
  std::vector<JobAccount> accounts();
  // Drops what it keeps of removed tenants whose jobs have left.
  void forget_removed_tenants();

 private:
  struct Holdings {
    std::uint64_t jobs = 0;
    std::uint64_t cache_blocks = 0;
  };

  void reserve_cache(TenantId tenant, std::uint64_t blocks);
  void release_cache(TenantId tenant, std::uint64_t blocks);
  AgentCounters counters();

  const ClusterConfig& config_;
  const NodeId id_;
  const std::uint32_t incarnation_;
  const WorkerCounts worker_counts_;
  const std::shared_ptr<NodeLeases> leases_;
  AgentThreads threads_;

  std::mutex mutex_;
  std::map<TenantId, Holdings> holdings_;
  std::uint64_t cache_blocks_ = 0;

  std::mutex stats_mutex_;
  std::map<TenantId, double> demand_p99_us_;
  Nanos latencies_taken_at_ = 0;
  std::uint64_t corrupt_answers_of_removed_ = 0;  // The node's total must not fall.
};

}  // namespace ff
