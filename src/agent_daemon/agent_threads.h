// An Agent, the threads that run it and its I/O workers, and which of them serve each job.
#pragma once

#include <map>

#include "agent_daemon/io_worker_pool.h"
#include "agent_daemon/wakeup.h"
#include "agent_daemon/write_source.h"

namespace ff {

// Thread-safe.
class AgentThreads {
 public:
  AgentThreads(const ClusterConfig& config, const AgentOptions& options);
  ~AgentThreads();
  AgentThreads(const AgentThreads&) = delete;
  AgentThreads& operator=(const AgentThreads&) = delete;

  void attach(TenantId tenant, const std::shared_ptr<AttachedJob>& job, BlockCache cache);
  // Frees the job's memory on the calling thread.
  void detach(std::shared_ptr<AttachedJob> job);
  // Once it returns, each request that was taken from the job's rings counts as under way.
  void stop_starting(const std::shared_ptr<AttachedJob>& job) {
    job->stop_starting();
    demand_.await_turn(job);
  }
  // Does what both of the job's doorbells do.
  void rouse(const std::shared_ptr<AttachedJob>& job) {
    demand_.wake_for(job);
    job->planner_source->wake_for(job);
  }

  // Cancels the reads of a process that has gone.
  static void abandon_request_buffers(AttachedJob& job, MemberId member);
  // A job can't finish detaching while one of these is locked.
  std::vector<std::weak_ptr<AttachedJob>> jobs();
  // See RequestBufferPool::sweep.
  void sweep_request_buffers();

  // Calls body(agent, now) under the host's lock.
  template <typename Body>
  auto locked(Body body) {
    const Host::Guard guard(*host_);
    return body(agent_, guard.now());
  }

  [[nodiscard]] int leases_file() const { return leases_.file.get(); }
  // Needs the lock.
  [[nodiscard]] WireLoad wire(Nanos now) const { return host_->wire(now); }
  // Adds what each tenant has done here, and starts its latencies afresh if asked to.
  void add_meters(std::map<TenantId, TenantMeter>& totals, bool takes_latencies);
  // Drops the meters of a tenant that has no job here. Gives its count of corrupt answers.
  std::uint64_t forget(TenantId tenant);

 private:
  AgentOptions with_wakers(AgentOptions options);
  PlannerSource& choose_planner();

  const bool has_planner_threads_;
  const SharedMemory leases_;
  const std::unique_ptr<Host> host_;
  Wakeup wakeup_;
  Agent agent_;
  IoWorkerPool crew_;
  Planners planners_;
  WriteSource demand_;
  std::map<TenantId, TenantMeter> meters_;  // The host's lock guards it.

  std::mutex jobs_mutex_;
  std::set<std::shared_ptr<AttachedJob>> jobs_;
  std::map<TenantId, TenantMeter> counts_of_leavers_;  // See RequestBufferPool::add_counts.
};

}  // namespace ff
