#include "agent_daemon/agent_threads.h"

#include <thread>

namespace ff {
namespace {

// The host's own bulk thread only sends long writes, and helps to plan a crowd of jobs.
CpuOptions host_cpu(CpuOptions cpu) {
  cpu.bulk_threads = std::min(cpu.bulk_threads, 1);
  return cpu;
}

HostOptions host_options(const ClusterConfig& config, NodeId id) {
  HostOptions options =
      data_host_options(config, host_cpu(config.agent_cpu), HostOptions::Contended::kReceiving,
                        fmt::format("agent {}", id));
  options.thread_names[0] = "ff-agent";
  return options;
}

// The one that does the bulk lane's due work.
Host::Thread asking_thread(const CpuOptions& cpu) {
  return cpu.planner_threads == 0 ? 0 : host_cpu(cpu).bulk_threads + 1;
}

LeaseTable& table_in(const SharedMemory& leases) {
  return *reinterpret_cast<LeaseTable*>(leases.memory.data());
}

}  // namespace

AgentThreads::AgentThreads(const ClusterConfig& config, const AgentOptions& options)
    : has_planner_threads_(config.agent_cpu.planner_threads != 0),
      leases_("fairfetch-leases", sizeof(LeaseTable), Sharing::kReadOnly),
      host_(make_host(host_options(config, options.id))),
      wakeup_(*host_, asking_thread(config.agent_cpu)),
      agent_(with_wakers(options), *host_, table_in(leases_)),
      crew_(config, host_options(config, options.id), wire_of(*host_), agent_.io_workers(),
            table_in(leases_), *options.admission),
      demand_(*host_, agent_) {
  const CpuOptions cpu = host_cpu(config.agent_cpu);
  for (int planner = 1; planner <= cpu.planner_threads; ++planner) {
    planners_.push_back(
        std::make_unique<PlannerSource>(*host_, agent_, cpu.bulk_threads + planner));
  }
  for (int thread = 0; cpu.planner_threads == 0 && thread <= cpu.bulk_threads; ++thread) {
    planners_.push_back(std::make_unique<PlannerSource>(*host_, agent_, thread));
  }
  crew_.start(cpu, *host_, asking_thread(cpu));
  wakeup_.start();
  host_->start(agent_);
}

AgentThreads::~AgentThreads() {
  host_->stop();
  crew_.stop();
}

AgentOptions AgentThreads::with_wakers(AgentOptions options) {
  options.io_workers.wake_io_worker = [this](std::uint32_t io_worker) { crew_[io_worker].wake(); };
  options.io_workers.wake_agent = [this] { wakeup_.issue(); };
  return options;
}

void AgentThreads::attach(TenantId tenant, const std::shared_ptr<AttachedJob>& job,
                          BlockCache cache) {
  job->io_workers = &agent_.io_workers();
  locked([&](Agent& agent, Nanos /*now*/) {
    job->meter = &meters_[tenant];
    job->state = &agent.attach(tenant, std::move(cache), *job);
    job->id = job->state->id;
    agent.serve_request_buffers(*job->state, {job, &job->request_buffer_pool.request_buffers()});
  });
  job->tenant = tenant;
  job->threads = this;
  job->planner_source = &choose_planner();
  job->planner_source->add(job);
  demand_.add(job);
  crew_.watch(job->request_buffer_pool.bells(), job->id);
  const std::scoped_lock lock(jobs_mutex_);
  jobs_.insert(job);
}

// It may have been killed between posting a request and ringing for it. Its request buffer's next
// owner would then take the doorbell to have been rung.
void AgentThreads::abandon_request_buffers(AttachedJob& job, MemberId member) {
  job.request_buffer_pool.request_buffers().abandon_all_of(member);
  for (std::uint32_t io_worker = 0; io_worker < job.io_workers->worker_counts().size();
       ++io_worker) {
    job.io_workers->tell(io_worker, notice::Rouse{job.id});
  }
}

std::vector<std::weak_ptr<AttachedJob>> AgentThreads::jobs() {
  const std::scoped_lock lock(jobs_mutex_);
  return {jobs_.begin(), jobs_.end()};
}

void AgentThreads::sweep_request_buffers() {
  for (const auto& each : jobs()) {
    if (const auto job = each.lock()) job->request_buffer_pool.sweep();
  }
}

// A few jobs are planned fastest on the demand thread. A crowd would fill it, and their misses
// would then keep out the very prefetches that prevent them, so the bulk threads take most of a
// crowd.
PlannerSource& AgentThreads::choose_planner() {
  constexpr std::size_t kFewJobs = 8;
  constexpr std::size_t kDemandThreadCost = 3;
  return **std::ranges::min_element(planners_, {}, [&](const auto& planner) {
    const std::size_t jobs = planner->size();
    if (has_planner_threads_ || planner != planners_.front()) return jobs;
    return jobs < kFewJobs ? 0 : (jobs - kFewJobs + 1) * kDemandThreadCost;
  });
}

void AgentThreads::detach(std::shared_ptr<AttachedJob> job) {
  while (locked([&](Agent& agent, Nanos now) { return agent.shed(*job->state, now); })) {
  }
  // Freeing a cache's tables and unmapping it take milliseconds. That is for this thread, and
  // outside the lock.
  const auto remains = locked([&](Agent& agent, Nanos now) {
    return agent.detach(*std::exchange(job->state, nullptr), now);
  });
  demand_.remove(job);
  job->planner_source->remove(job);
  crew_.unwatch(job->request_buffer_pool.bells());
  {
    const std::scoped_lock lock(jobs_mutex_);
    jobs_.erase(job);
    job->request_buffer_pool.add_counts(counts_of_leavers_[job->tenant]);
  }
  while (job.use_count() > 1) std::this_thread::sleep_for(std::chrono::microseconds(200));
}

void AgentThreads::add_meters(std::map<TenantId, TenantMeter>& totals, bool takes_latencies) {
  add_each_meter(meters_, totals, takes_latencies, [&] { return Host::Guard(*host_); });
  for (IoWorkerThread& io_worker : crew_) io_worker.add_meters(totals, takes_latencies);
  const std::scoped_lock lock(jobs_mutex_);
  for (const auto& [tenant, counts] : counts_of_leavers_) totals[tenant].add(counts);
  for (const auto& job : jobs_) job->request_buffer_pool.add_counts(totals[job->tenant]);
}

std::uint64_t AgentThreads::forget(TenantId tenant) {
  locked([&](Agent& agent, Nanos /*now*/) {
    meters_.erase(tenant);
    agent.forget(tenant);
  });
  for (IoWorkerThread& io_worker : crew_) io_worker.forget(tenant);
  const std::scoped_lock lock(jobs_mutex_);
  const auto counts = counts_of_leavers_.extract(tenant);
  return counts ? counts.mapped().corrupt_answers : 0;
}

}  // namespace ff
