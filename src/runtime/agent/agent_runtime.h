// A node's agent: its partitions, and which job goes to which.
#pragma once

#include <nlohmann/json_fwd.hpp>

#include "link/tally.h"
#include "runtime/agent/partition.h"
#include "runtime/catalog_client.h"

namespace ff {

// Thread-safe.
class AgentRuntime {
 public:
  AgentRuntime(const ClusterConfig& config, NodeId id, std::uint32_t incarnation,
               std::function<void(const ClusterMap&)> note_map);
  ~AgentRuntime();
  AgentRuntime(const AgentRuntime&) = delete;
  AgentRuntime& operator=(const AgentRuntime&) = delete;

  // The call has been checked against the limits.
  std::shared_ptr<AttachedJob> attach(const TenantInfo& tenant, const AttachCall& call,
                                      std::unique_ptr<MemoryCharge> charge);
  // Frees the job's memory on the calling thread.
  void detach(std::shared_ptr<AttachedJob> job);

  // Each partition numbers its own jobs.
  [[nodiscard]] JobRef name_of(const AttachedJob& job) const {
    return {id_, incarnation_,
            static_cast<JobId>(job.id * kMaxPartitions + job.partition->index())};
  }
  [[nodiscard]] NodeId node() const { return id_; }
  [[nodiscard]] std::uint32_t incarnation() const { return incarnation_; }
  [[nodiscard]] bool spins() const { return config_.agent_cpu.spin; }
  [[nodiscard]] const Staff& staff() const { return staff_; }
  [[nodiscard]] Epoch epoch();
  // The newest that any partition has.
  [[nodiscard]] MapPtr map();
  std::vector<Partition*> partitions();
  nlohmann::json stats();
  Tally tally();

 private:
  struct Holdings {
    std::uint64_t jobs = 0;
    std::uint64_t cache_blocks = 0;
  };

  void reserve_cache(TenantId tenant, std::uint64_t blocks);
  void release_cache(TenantId tenant, std::uint64_t blocks);
  // Counts one more job there.
  Partition& choose_partition();
  void add_partition();
  AgentCounters counters();

  const ClusterConfig& config_;
  const NodeId id_;
  const std::uint32_t incarnation_;
  const std::function<void(const ClusterMap&)> note_map_;
  const Staff staff_;
  const std::shared_ptr<SharedAdmission> admission_;
  const std::shared_ptr<NodeWord> word_ = std::make_shared<NodeWord>();

  std::mutex mutex_;
  std::vector<std::unique_ptr<Partition>> partitions_;  // It only grows.
  std::array<std::size_t, kMaxPartitions> jobs_in_{};
  std::map<TenantId, Holdings> holdings_;
  std::uint64_t cache_blocks_ = 0;

  std::mutex stats_mutex_;
  std::map<TenantId, double> demand_p99_us_;
  Nanos latencies_taken_at_ = 0;
};

}  // namespace ff
