#include "runtime/agent/partition.h"

#include <thread>

namespace ff {
namespace {

HostOptions host_options(const ClusterConfig& config, NodeId id, Host* first) {
  std::string name = fmt::format("agent {}", id % kMaxNodes);
  if (first != nullptr) name += fmt::format(".{}", id / kMaxNodes);
  HostOptions options =
      data_host_options(config, config.agent_cpu, HostOptions::Contended::kReceiving, name);
  options.shares_wire_with = first;
  return options;
}

// The one that does the bulk lane's due work.
Host::Thread asking_thread(const CpuOptions& cpu) {
  return cpu.planner_threads == 0 ? 0 : cpu.bulk_threads + 1;
}

AgentOptions with(AgentOptions options, std::unique_ptr<Admission> admission) {
  options.admission = std::move(admission);
  return options;
}

}  // namespace

Partition::Partition(const ClusterConfig& config, const AgentOptions& options,
                     SharedAdmission& admission, Partition* first)
    : index_(options.id / kMaxNodes),
      has_planner_threads_(config.agent_cpu.planner_threads != 0),
      leases_("fairfetch-leases", sizeof(LeaseTable), Sharing::kReadOnly),
      host_(make_host(
          host_options(config, options.id, first != nullptr ? first->host_.get() : nullptr))),
      agent_(with(options, admission.join(index_, *host_, asking_thread(config.agent_cpu))), *host_,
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
  if (first == nullptr) return;
  // So that it can serve at once, even while the controllers are away.
  const MapPtr map = first->locked([](Agent& agent, Nanos /*now*/) { return agent.map(); });
  locked([&](Agent& agent, Nanos now) {
    agent.on_message(kNoLink, Lane::kDemand, MapUpdate{map}, now);
  });
}

void Partition::attach(TenantId tenant, const std::shared_ptr<AttachedJob>& job, BlockCache cache) {
  locked([&](Agent& agent, Nanos /*now*/) {
    job->meter = &meters_[tenant];
    job->state = &agent.attach(tenant, std::move(cache), *job);
  });
  job->id = job->state->id;
  job->partition = this;
  job->planner_source = &choose_planner();
  job->is_planned_by_lander =
      !has_planner_threads_ && job->planner_source != planners_.front().get();
  job->planner_source->add(job);
  demand_.add(job);
  for (const auto& lander : landers_) lander->add(job);
}

// A few jobs are planned fastest on the demand thread. A crowd would fill it, and their misses
// would then keep out the very prefetches that prevent them, so the bulk threads take most of a
// crowd.
PlannerSource& Partition::choose_planner() {
  constexpr std::size_t kFewJobs = 8;
  constexpr std::size_t kDemandThreadCost = 3;
  return **std::ranges::min_element(planners_, {}, [&](const auto& planner) {
    const std::size_t jobs = planner->size();
    if (has_planner_threads_ || planner != planners_.front()) return jobs;
    return jobs < kFewJobs ? 0 : (jobs - kFewJobs + 1) * kDemandThreadCost;
  });
}

void Partition::detach(std::shared_ptr<AttachedJob> job) {
  while (locked([&](Agent& agent, Nanos now) { return agent.shed(*job->state, now); })) {
  }
  // Freeing a cache's tables and unmapping it take milliseconds. That is for this thread, and
  // outside the lock.
  const auto remains = locked([&](Agent& agent, Nanos now) {
    return agent.detach(*std::exchange(job->state, nullptr), now);
  });
  demand_.remove(job);
  for (const auto& lander : landers_) lander->remove(job);
  job->planner_source->remove(job);
  while (job.use_count() > 1) std::this_thread::sleep_for(std::chrono::microseconds(200));
}

// One tenant for each hold of the lock, since a histogram is large.
void Partition::add_meters(std::map<TenantId, TenantMeter>& totals, bool takes_latencies) {
  for (TenantId next = 0;; ++next) {
    TenantMeter meter;
    {
      const Host::Guard guard(*host_);
      const auto found = meters_.lower_bound(next);
      if (found == meters_.end()) return;
      next = found->first;
      meter = found->second;
      if (takes_latencies) found->second.demand_ns = {};
    }
    totals[next].add(meter);
  }
}

}  // namespace ff
