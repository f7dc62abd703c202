#include "runtime/agent/agent_runtime.h"

#include <random>
#include <thread>

namespace ff {
namespace {

AgentOptions agent_options(const ClusterConfig& config, NodeId id, std::uint32_t incarnation) {
  return {.id = id,
          .incarnation = incarnation,
          .controllers = config.controller_addresses(),
          .timing = config.timing,
          .link = config.link,
          .seed = std::random_device()()};
}

void check_limits(const AttachCall& call) {
  if (call.cache_blocks == 0 || call.cache_blocks > kMaxCacheBlocks) {
    fail(FF_LIMIT, "a cache holds from 1 to {} blocks, not {}", kMaxCacheBlocks, call.cache_blocks);
  }
  if (call.timeout_ms == 0 || call.timeout_ms > kMaxTimeoutMs) {
    fail(FF_LIMIT, "a timeout is from 1 to {} ms, not {}", kMaxTimeoutMs, call.timeout_ms);
  }
  if (call.prefetch > FF_PREFETCH_LEAP64) {
    fail(FF_INVALID, "unknown prefetch policy {}", call.prefetch);
  }
}

}  // namespace

AgentRuntime::AgentRuntime(const ClusterConfig& config, NodeId id, std::uint32_t incarnation)
    : config_(config),
      id_(id),
      incarnation_(incarnation),
      leases_("fairfetch-leases", sizeof(LeaseTable), Sharing::kReadOnly),
      host_(
          make_host(data_host_options(config, config.agent_cpu, HostOptions::Contended::kReceiving,
                                      fmt::format("agent {}", id)))),
      agent_(agent_options(config, id, incarnation), *host_,
             *reinterpret_cast<LeaseTable*>(leases_.memory.data())),
      demand_(*host_, agent_) {
  const CpuOptions& cpu = config.agent_cpu;
  for (int thread = 1; thread <= cpu.bulk_threads + cpu.planner_threads; ++thread) {
    if (thread <= cpu.bulk_threads) {
      landers_.push_back(std::make_unique<LandingSource>(*host_, thread));
    } else {
      planners_.push_back(std::make_unique<PlannerSource>(*host_, agent_, thread));
    }
  }
  for (int thread = 0; cpu.planner_threads == 0 && thread <= cpu.bulk_threads; ++thread) {
    planners_.push_back(std::make_unique<PlannerSource>(*host_, agent_, thread));
  }
  host_->start(agent_);
}

TenantMeter& AgentRuntime::reserve_cache(const TenantInfo& tenant, std::uint64_t blocks) {
  const Host::Guard guard(*host_);
  const std::uint64_t room = config_.nodes[id_].cache_limit_blocks - cache_blocks_;
  if (blocks > room) {
    fail(FF_FULL, "node {} has room for {} more cached blocks, not {}", id_, room, blocks);
  }
  cache_blocks_ += blocks;
  TenantMeter& meter = meters_[tenant.id];
  meter.cache_blocks += blocks;
  ++meter.jobs;
  return meter;
}

void AgentRuntime::release_cache(TenantMeter& meter, std::uint64_t blocks) {
  const Host::Guard guard(*host_);
  cache_blocks_ -= blocks;
  meter.cache_blocks -= blocks;
  --meter.jobs;
}

std::shared_ptr<AttachedJob> AgentRuntime::attach(const TenantInfo& tenant,
                                                  const AttachCall& call) {
  check_limits(call);
  TenantMeter& meter = reserve_cache(tenant, call.cache_blocks);
  std::shared_ptr<AttachedJob> job;
  try {
    job = std::make_shared<AttachedJob>(call, meter);
  } catch (...) {
    release_cache(meter, call.cache_blocks);
    throw;
  }
  BlockCache cache = job->make_cache(config_.link.protect);
  locked([&](Agent& agent, Nanos /*now*/) {
    job->state = &agent.attach(tenant.id, std::move(cache), *job);
  });
  job->id = job->state->id;
  job->planner_source = &choose_planner();
  job->planner_source->add(job);
  demand_.add(job);
  for (const auto& lander : landers_) lander->add(job);
  return job;
}

// A few jobs are planned fastest on the demand thread. A crowd would fill it, and their misses
// would then keep out the very prefetches that prevent them, so the bulk threads take most of a
// crowd.
PlannerSource& AgentRuntime::choose_planner() {
  constexpr std::size_t kFewJobs = 8;
  constexpr std::size_t kDemandThreadCost = 3;
  const bool first_serves_demand = config_.agent_cpu.planner_threads == 0;
  return **std::ranges::min_element(planners_, {}, [&](const auto& planner) {
    const std::size_t jobs = planner->size();
    if (!first_serves_demand || planner != planners_.front()) return jobs;
    return jobs < kFewJobs ? 0 : (jobs - kFewJobs + 1) * kDemandThreadCost;
  });
}

void AgentRuntime::detach(std::shared_ptr<AttachedJob> job) {
  Frame next = 0;
  do {
    next = locked([&](Agent& agent, Nanos now) { return agent.shed(*job->state, next, now); });
  } while (next != 0);
  const auto remains = locked([&](Agent& agent, Nanos now) {
    return agent.detach(*std::exchange(job->state, nullptr), now);
  });
  release_cache(job->meter, job->layout.capacity());
  demand_.remove(job);
  for (const auto& lander : landers_) lander->remove(job);
  job->planner_source->remove(job);
  // Unmapping a cache takes milliseconds, which the data path's threads must not spend.
  while (job.use_count() > 1) std::this_thread::sleep_for(std::chrono::microseconds(200));
}

}  // namespace ff
