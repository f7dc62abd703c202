// What an agent reports. Counters are copied under the lock, and formatted outside it.
#include <nlohmann/json.hpp>

#include "runtime/agent/agent_runtime.h"

namespace ff {
namespace {

// The latency is that of the time between two looks, unless they come closer than this.
constexpr Nanos kShortestLatencyPeriod = 500 * kMillisecond;

std::map<TenantId, Usage> use_by_tenant(const AgentCounters& counters) {
  std::map<TenantId, Usage> result;
  for (const auto& [source, use] : counters.use) result[source.first].add(use);
  return result;
}

}  // namespace

nlohmann::json AgentRuntime::stats() {
  std::optional<Host::Guard> guard(std::in_place, *host_);
  std::vector<std::pair<TenantId, TenantCounts>> counts;
  for (auto& [id, meter] : meters_) {
    if (guard->now() - meter.since >= kShortestLatencyPeriod) {
      meter.demand_p99_us = meter.demand_ns.quantile_us(0.99);
      meter.demand_ns = {};
      meter.since = guard->now();
    }
    counts.emplace_back(id, meter);
  }
  const AgentCounters counters = agent_.counters();
  const WireLoad wire = host_->wire(guard->now());
  nlohmann::json result{{"epoch", agent_.map()->epoch}, {"cache_blocks", cache_blocks_}};
  guard.reset();

  auto use = use_by_tenant(counters);
  auto tenants = nlohmann::json::array();
  for (const auto& [id, tenant] : counts) {
    const TenantSkips skips = counters.skips.contains(id) ? counters.skips.at(id) : TenantSkips{};
    tenants.push_back({{"tenant", std::to_string(id)},
                       {"jobs", tenant.jobs},
                       {"cache_blocks", tenant.cache_blocks},
                       {"reads_total", tenant.reads},
                       {"misses_total", tenant.misses},
                       {"writes_total", tenant.writes},
                       {"errors_total", tenant.errors},
                       {"used_prefetches_total", use[id].used_bytes / kWireBlockBytes},
                       {"wasted_prefetches_total", use[id].wasted_bytes / kWireBlockBytes},
                       {"skipped_queue_full_total", skips.queue_full},
                       {"skipped_stale_total", skips.stale},
                       {"skipped_unavailable_total", skips.unavailable},
                       {"dropped_by_server_total", skips.dropped_by_server},
                       {"demand_p99_us", tenant.demand_p99_us}});
  }
  result.update({{"wire_bytes_total", wire.offered_bytes - wire.backlog_bytes},
                 {"path_limit_bytes_per_second", wire.path.bytes_per_ns * kSecond},
                 {"invalidations_total", counters.invalidations},
                 {"voided_prefetches_total", counters.voided_prefetches},
                 {"write_retries_total", counters.write_retries},
                 {"rerouted_reads_total", counters.rerouted_reads},
                 {"corrupt_blocks_total", counters.corrupt_blocks},
                 {"tenants", std::move(tenants)}});
  return result;
}

Tally AgentRuntime::tally() {
  std::optional<Host::Guard> guard(std::in_place, *host_);
  const WireLoad wire = host_->wire(guard->now());
  Tally tally{guard->now(), wire.offered_bytes - wire.backlog_bytes};
  const AgentCounters counters = agent_.counters();
  guard.reset();
  for (const auto& [of, use] : counters.use) {
    tally.tenants.push_back({.tenant = of.first,
                             .arrived_bytes = use.arrived_bytes,
                             .used_bytes = use.used_bytes,
                             .wasted_bytes = use.wasted_bytes,
                             .source = of.second});
  }
  return tally;
}

}  // namespace ff
