#include "server_daemon/server_stats.h"

#include <nlohmann/json.hpp>

namespace ff {

ServerStats::ServerStats(const Server& server, WireLoad wire)
    : wire_(wire),
      limit_bytes_per_ns_(server.limit_bytes_per_ns()),
      epoch_(server.map()->epoch),
      is_member_(server.is_member()),
      sessions_(server.sessions()),
      used_blocks_(server.store().frames().used()),
      bookkeeping_bytes_(server.store().bookkeeping_bytes()),
      counters_(server.counters()) {
  accuracies_.reserve(counters_.tenants.size());
  for (const auto& entry : counters_.tenants) {
    accuracies_.emplace_back(entry.first, server.scheduler().accuracy(entry.first));
  }
}

nlohmann::json ServerStats::json() const {
  auto tenants = nlohmann::json::array();
  for (const auto& [id, accuracy] : std::map(accuracies_.begin(), accuracies_.end())) {
    const TenantTraffic& traffic = counters_.tenants.at(id);
    tenants.push_back({{"tenant", std::to_string(id)},
                       {"accuracy", accuracy},
                       {"demand_blocks_total", blocks_worth(traffic.demand_bytes)},
                       {"prefetch_blocks_total", blocks_worth(traffic.prefetch_bytes)},
                       {"written_blocks_total", traffic.written_blocks},
                       {"prefetches_offered_total", blocks_worth(traffic.offered_bytes)},
                       {"prefetches_promoted_total", blocks_worth(traffic.promoted_bytes)},
                       {"dropped_queue_full_total", blocks_worth(traffic.dropped_queue_full_bytes)},
                       {"dropped_late_total", blocks_worth(traffic.dropped_late_bytes)},
                       {"dropped_busy_total", blocks_worth(traffic.dropped_busy_bytes)},
                       {"used_prefetches_total", blocks_worth(traffic.usage.used_bytes)},
                       {"wasted_prefetches_total", blocks_worth(traffic.usage.wasted_bytes)}});
  }
  return {{"epoch", epoch_},
          {"member", is_member_},
          {"sessions", sessions_},
          {"used_blocks", used_blocks_},
          {"bookkeeping_bytes", bookkeeping_bytes_},
          {"wire_bytes_total", wire_.offered_bytes},
          {"path_limit_bytes_per_second", limit_bytes_per_ns_ * kSecond},
          {"fills_sent_total", counters_.fills_sent},
          {"fills_received_total", counters_.fills_received},
          {"merges_total", counters_.merges},
          {"retries_recognised_total", counters_.retries_recognised},
          {"doubts_settled_total", counters_.doubts_settled},
          {"corrupt_blocks_total", counters_.corrupt_blocks},
          {"sent_to_relays_total", counters_.sent_to_relays},
          {"relay_fetches_total", counters_.relay_fetches},
          {"relay_answers_total", counters_.relay_answers},
          {"relay_refusals_total", counters_.relay_refusals},
          {"tenants", std::move(tenants)}};
}

Tally take_tally(const Server& server, WireLoad wire, Nanos now) {
  const ServerCounters& counters = server.counters();
  Tally tally{now, wire.offered_bytes, counters.fills_sent * kWireBlockBytes};
  tally.shards_given_up = counters.shards_given_up;
  tally.tenants.reserve(counters.tenants.size());
  for (const auto& [id, traffic] : counters.tenants) {
    const auto dropped = blocks_worth(traffic.dropped_queue_full_bytes +
                                      traffic.dropped_late_bytes + traffic.dropped_busy_bytes);
    tally.tenants.push_back({id, traffic.demand_bytes, traffic.prefetch_bytes, dropped,
                             traffic.usage.arrived_bytes, traffic.usage.used_bytes,
                             traffic.usage.wasted_bytes});
  }
  return tally;
}

}  // namespace ff
