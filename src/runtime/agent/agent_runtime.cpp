#include "runtime/agent/agent_runtime.h"

#include <spdlog/spdlog.h>

#include <random>

#include "base/parallel.h"
#include "runtime/net/memory_reserve.h"

namespace ff {
namespace {

// With fewer, one partition's threads keep up with the link, and more would only spin.
constexpr std::size_t kJobsPerPartition = 4;

// By default their threads may take a quarter of the node's cores.
std::size_t most_partitions(const CpuOptions& cpu) {
  if (cpu.partitions != 0) return cpu.partitions;
  const std::size_t threads = 1 + cpu.bulk_threads + cpu.planner_threads;
  return std::clamp<std::size_t>(usable_cores() / 4 / threads, 1, kMaxPartitions);
}

}  // namespace

AgentRuntime::AgentRuntime(const ClusterConfig& config, NodeId id, std::uint32_t incarnation,
                           std::function<void(const ClusterMap&)> note_map)
    : config_(config),
      id_(id),
      incarnation_(incarnation),
      note_map_(std::move(note_map)),
      staff_(staff_for(config.agent_cpu)),
      admission_(std::make_shared<SharedAdmission>(config.link, std::random_device()())) {
  add_partition();
}

AgentRuntime::~AgentRuntime() {
  for (const auto& partition : partitions_) partition->stop();
}

// Servers keep write ids in order for each node, so each partition writes under an id of its own.
void AgentRuntime::add_partition() {
  static_assert(kMaxNodes * kMaxPartitions <= std::numeric_limits<NodeId>::max());
  const std::size_t index = partitions_.size();
  const AgentOptions options{.id = static_cast<NodeId>(id_ + index * kMaxNodes),
                             .incarnation = incarnation_,
                             .controllers = config_.controller_addresses(),
                             .timing = config_.timing,
                             .link = config_.link,
                             .couriers = {staff_},
                             .admission = admission_,
                             .note_map = note_map_,
                             .word = word_};
  Partition* first = index == 0 ? nullptr : partitions_.front().get();
  partitions_.push_back(std::make_unique<Partition>(config_, options, first));
}

Partition& AgentRuntime::choose_partition() {
  const std::scoped_lock lock(mutex_);
  const auto started = std::span(jobs_in_).first(partitions_.size());
  // Once a crowd has left, the few that come next gather in one again.
  auto chosen = std::ranges::find_if(started, [](auto jobs) { return jobs < kJobsPerPartition; });
  if (chosen == started.end() && started.size() < most_partitions(config_.agent_cpu)) {
    try {
      add_partition();
    } catch (const std::exception& error) {
      spdlog::warn("can't add a partition: {}", error.what());
    }
  }
  if (chosen == started.end() && started.size() == partitions_.size()) {
    chosen = std::ranges::min_element(started);
  }
  const std::size_t index = chosen - started.begin();
  ++jobs_in_[index];
  return *partitions_[index];
}

std::vector<Partition*> AgentRuntime::partitions() {
  const std::scoped_lock lock(mutex_);
  std::vector<Partition*> all(partitions_.size());
  std::ranges::transform(partitions_, all.begin(), [](const auto& each) { return each.get(); });
  return all;
}

Epoch AgentRuntime::epoch() {
  Epoch oldest = std::numeric_limits<Epoch>::max();
  for (Partition* partition : partitions()) {
    partition->locked(
        [&](Agent& agent, Nanos /*now*/) { oldest = std::min(oldest, agent.map()->epoch); });
  }
  return oldest;
}

MapPtr AgentRuntime::map() {
  MapPtr newest;
  for (Partition* partition : partitions()) {
    MapPtr map = partition->locked([](Agent& agent, Nanos /*now*/) { return agent.map(); });
    if (!newest || map->epoch > newest->epoch) newest = std::move(map);
  }
  return newest;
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
    auto job = std::make_shared<AttachedJob>(call, staff_, std::move(charge));
    BlockCache cache = job->make_cache(config_.link.protect);
    refusable.reset();
    choose_partition().attach(tenant.id, job, std::move(cache));
    return job;
  } catch (...) {
    release_cache(tenant.id, call.cache_blocks);
    throw;
  }
}

void AgentRuntime::detach(std::shared_ptr<AttachedJob> job) {
  Partition& partition = *job->partition;
  const TenantId tenant = job->state->tenant;
  const std::uint64_t blocks = job->layout.capacity();
  partition.detach(std::move(job));
  release_cache(tenant, blocks);
  const std::scoped_lock lock(mutex_);
  --jobs_in_[partition.index()];
}

}  // namespace ff
