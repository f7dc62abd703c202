#include "agent_daemon/agent_runtime.h"

#include <random>

#include "net/memory_reserve.h"

namespace ff {

AgentRuntime::AgentRuntime(const ClusterConfig& config, const Registration& start,
                           std::function<void(const ClusterMap&)> note_map)
    : config_(config),
      id_(start.node),
      incarnation_(start.incarnation),
      worker_counts_(worker_counts_for(config.agent_cpu)),
      leases_(std::make_shared<NodeLeases>(start.sequence)),
      threads_(config,
               {.id = id_,
                .incarnation = incarnation_,
                .controllers = config.controller_addresses(),
                .timing = config.timing,
                .link = config.link,
                .io_workers = {worker_counts_},
                .admission = std::make_shared<SharedAdmission>(config.link, std::random_device()()),
                .note_map = std::move(note_map),
                .catalog = leases_}) {}

MapPtr AgentRuntime::map() {
  return threads_.locked([](Agent& agent, Nanos /*now*/) { return agent.map(); });
}

void AgentRuntime::reserve_cache(TenantId tenant, std::uint64_t blocks) {
  const std::scoped_lock lock(mutex_);
  cache_blocks_ += blocks;
  holdings_[tenant].cache_blocks += blocks;
  ++holdings_[tenant].jobs;
}

void AgentRuntime::release_cache(TenantId tenant, std::uint64_t blocks) {
  const std::scoped_lock lock(mutex_);
  cache_blocks_ -= blocks;
  holdings_[tenant].cache_blocks -= blocks;
  --holdings_[tenant].jobs;
}

std::shared_ptr<AttachedJob> AgentRuntime::attach(const TenantInfo& tenant, const AttachCall& call,
                                                  std::unique_ptr<MemoryCharge> charge) {
  if (net::is_short_of_memory()) fail(FF_LIMIT, "the agent is short of memory");
  reserve_cache(tenant.id, call.cache_blocks);
  try {
    std::optional<net::Refusable> refusable(std::in_place);  // The job's tables are large.
    auto job = std::make_shared<AttachedJob>(call, worker_counts_, std::move(charge));
    BlockCache cache = job->make_cache(config_.link.protect);
    refusable.reset();
    threads_.attach(tenant.id, job, std::move(cache));
    return job;
  } catch (...) {
    release_cache(tenant.id, call.cache_blocks);
    throw;
  }
}

void AgentRuntime::detach(std::shared_ptr<AttachedJob> job) {
  const TenantId tenant = job->state->tenant;
  const std::uint64_t blocks = job->layout.capacity();
  threads_.detach(std::move(job));
  release_cache(tenant, blocks);
}

}  // namespace ff
