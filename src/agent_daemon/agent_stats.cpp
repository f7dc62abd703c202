// What an agent reports. Counters are copied under the lock, and formatted outside it.
#include <nlohmann/json.hpp>

#include "admin/metrics.h"
#include "agent_daemon/agent_runtime.h"
#include "base/clock.h"

namespace ff {
namespace {

// The latency is that of the time between two looks, unless they come closer than this.
constexpr Nanos kShortestLatencyPeriod = 500 * kMillisecond;

std::map<TenantId, Usage> use_by_tenant(const AgentCounters& counters) {
  std::map<TenantId, Usage> result;
  for (const auto& [source, use] : counters.use) result[source.first].add(use);
  return result;
}

std::pair<Nanos, WireLoad> look_at_wire(AgentThreads& threads) {
  return threads.locked(
      [&](Agent& /*agent*/, Nanos now) { return std::pair(now, threads.wire(now)); });
}

nlohmann::json metrics_of(AttachedJob& job) {
  const TableAccount total{
      .counts = job.request_buffer_pool.request_buffers().request_buffers.counters().totals()};
  return {{"name", job.name},
          {"id", std::to_string(job.id)},
          {"wait_seconds_total", total.wait_seconds()},
          {"read_bytes_total", total[Count::kReadBytes]},
          {"missed_bytes_total", total[Count::kMissedBytes]},
          {"fetched_bytes_total", total[Count::kFetchedBytes]},
          {"prefetched_bytes_total", total[Count::kPrefetchedBytes]},
          {"used_prefetch_bytes_total", total[Count::kUsedBytes]},
          {"written_bytes_total", total[Count::kWrittenBytes]}};
}

}  // namespace

JobAccount AgentRuntime::account_of(AttachedJob& job) {
  const JobRequestBuffers& request_buffers = job.request_buffer_pool.request_buffers();
  JobAccount account{.name = job.name,
                     .tenant = job.tenant,
                     .id = job.id,
                     .began_at = job.began_at,
                     .seconds = static_cast<double>(clock_now() - job.began_at) / kSecond,
                     .cache_bytes = std::uint64_t{job.layout.capacity()} * kBlockBytes,
                     .predicts = job.predicts,
                     .link_bytes_per_second = config_.link.gbps * 1e9 / 8};
  account.prefetches =
      request_buffers.added_to(threads_.locked([&](Agent& /*agent*/, Nanos /*now*/) {
        return job.state != nullptr ? job.state->stats : FetchStats{};
      }));
  account.read(request_buffers.request_buffers.counters());
  return account;
}

std::vector<JobAccount> AgentRuntime::accounts() {
  std::vector<JobAccount> accounts;
  for (const auto& each : threads_.jobs()) {
    if (const auto job = each.lock()) accounts.push_back(account_of(*job));
  }
  return accounts;
}

AgentCounters AgentRuntime::counters() {
  return threads_.locked([](Agent& agent, Nanos /*now*/) { return agent.counters(); });
}

// No job can attach meanwhile.
void AgentRuntime::forget_removed_tenants() {
  const MapPtr current = map();
  const std::scoped_lock lock(stats_mutex_, mutex_);
  std::erase_if(holdings_, [&](const auto& entry) {
    const auto& [tenant, held] = entry;
    if (held.jobs != 0 || current->losses_of(tenant).credentials != UINT64_MAX) return false;
    corrupt_answers_of_removed_ += threads_.forget(tenant);
    demand_p99_us_.erase(tenant);
    return true;
  });
}

nlohmann::json AgentRuntime::stats() {
  const std::scoped_lock one_at_a_time(stats_mutex_);
  const bool takes_latencies = clock_now() - latencies_taken_at_ >= kShortestLatencyPeriod;
  std::map<TenantId, TenantMeter> meters;
  threads_.add_meters(meters, takes_latencies);
  if (takes_latencies) {
    latencies_taken_at_ = clock_now();
    for (const auto& [id, meter] : meters) demand_p99_us_[id] = meter.demand_ns.quantile_us(0.99);
  }
  const AgentCounters counters = this->counters();
  const WireLoad wire = look_at_wire(threads_).second;
  const double limit_bytes_per_ns = threads_.locked(
      [](Agent& agent, Nanos /*now*/) { return agent.admission().limit_bytes_per_ns(); });
  nlohmann::json result{{"epoch", epoch()}};
  std::unique_lock lock(mutex_);
  auto holdings = holdings_;
  result["cache_blocks"] = cache_blocks_;
  lock.unlock();

  auto use = use_by_tenant(counters);
  std::map<TenantId, std::vector<nlohmann::json>> jobs;
  for (const auto& each : threads_.jobs()) {
    if (const auto job = each.lock()) jobs[job->tenant].push_back(metrics_of(*job));
  }
  auto tenants = nlohmann::json::array();
  std::uint64_t corrupt_blocks = counters.corrupt_blocks + corrupt_answers_of_removed_;
  for (const auto& [id, tenant] : meters) {
    corrupt_blocks += tenant.corrupt_answers;
    const TenantSkips skips = counters.skips.contains(id) ? counters.skips.at(id) : TenantSkips{};
    tenants.push_back(
        {{"tenant", std::to_string(id)},
         {"jobs", holdings[id].jobs},
         {"job", jobs[id]},
         {"cache_blocks", holdings[id].cache_blocks},
         {"reads_total", tenant.reads},
         {"misses_total", tenant.misses},
         {"writes_total", tenant.writes},
         {"errors_total", tenant.errors},
         {"used_prefetches_total", use[id].used_bytes / kWireBlockBytes},
         {"wasted_prefetches_total", use[id].wasted_bytes / kWireBlockBytes},
         {"skipped_queue_full_total", skips.queue_full},
         {"skipped_stale_total", skips.stale + tenant.skipped_hints},
         {"skipped_unavailable_total", skips.unavailable + tenant.skipped_unavailable},
         {"dropped_by_server_total", skips.dropped_by_server + tenant.dropped_by_server},
         {"miss_seconds", histogram_json(tenant.miss_times)},
         {"write_seconds", histogram_json(tenant.write_times)},
         {"demand_p99_us", demand_p99_us_[id]}});
  }
  result.update({{"wire_bytes_total", wire.offered_bytes},
                 {"path_limit_bytes_per_second", limit_bytes_per_ns * kSecond},
                 {"invalidations_total", counters.invalidations},
                 {"voided_prefetches_total", counters.voided_prefetches},
                 {"write_retries_total", counters.write_retries},
                 {"rerouted_reads_total", counters.rerouted_reads},
                 {"corrupt_blocks_total", corrupt_blocks},
                 {"tenants", std::move(tenants)}});
  return result;
}

Tally AgentRuntime::tally() {
  const auto [now, wire] = look_at_wire(threads_);
  Tally tally{now, wire.offered_bytes};
  for (const auto& [of, use] : counters().use) {
    tally.tenants.push_back({.tenant = of.first,
                             .arrived_bytes = use.arrived_bytes,
                             .used_bytes = use.used_bytes,
                             .wasted_bytes = use.wasted_bytes,
                             .source = of.second});
  }
  return tally;
}

}  // namespace ff
