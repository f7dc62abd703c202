#include "sim/replay/figures.h"

#include <nlohmann/json.hpp>

namespace ff::sim {
namespace {

struct Figure {
  const char* key;
  const char* label;
  double value;
};

std::vector<Figure> list_figures(const ClusterFigures& cluster) {
  const auto& rates = cluster.blocks_per_second;
  const double peak = rates.empty() ? 0 : std::ranges::max(rates);
  const auto ms = [](Nanos ns) { return static_cast<double>(ns) / kMillisecond; };
  return {
      {"mean_blocks_per_second", "blocks/s fetched by jobs", cluster.mean_blocks_per_second},
      {"used_blocks_per_second", "  and used, while every job ran", cluster.used_blocks_per_second},
      {"peak_blocks_per_second", "  in the best 100 ms", peak},
      {"flooder_blocks_per_second", "blocks/s fetched by the busiest flooder",
       cluster.flooder_blocks_per_second},
      {"mean_link_percent", "% use of servers' links", 100 * cluster.mean_link_use},
      {"peak_link_percent", "  of the fullest, in its fullest 100 ms", 100 * cluster.peak_link_use},
      {"server_demand_percent", "% use of the busiest server's demand threads",
       100 * cluster.server_thread_use[0]},
      {"server_bulk_percent", "  and bulk threads", 100 * cluster.server_thread_use[1]},
      {"agent_demand_percent", "% use of the busiest agent's demand thread",
       100 * cluster.agent_thread_use[0]},
      {"agent_bulk_percent", "  and bulk thread", 100 * cluster.agent_thread_use[1]},
      {"upkeep_messages_per_second", "lease and heartbeat messages/s, busiest daemon",
       cluster.upkeep_messages_per_second},
      {"upkeep_link_percent", "  as % of its link", 100 * cluster.upkeep_link_use},
      {"most_links", "links of the busiest daemon", static_cast<double>(cluster.most_links)},
      {"maps", "new maps", static_cast<double>(cluster.maps)},
      {"map_bytes", "bytes in a map", static_cast<double>(cluster.map_bytes)},
      {"map_spread_ms", "ms for a map to reach everyone, slowest",
       ms(cluster.slowest_map_spread_ns)},
      {"degraded_ms", "ms with a copy missing, longest", ms(cluster.longest_degraded_ns)},
      {"blocks_restored", "blocks restored", static_cast<double>(cluster.blocks_restored)},
      {"bookkeeping_bytes_per_block", "bytes of bookkeeping a block",
       cluster.bookkeeping_bytes_per_block},
  };
}

}  // namespace

Table cluster_table(const ClusterFigures& figures) {
  Table table{.rows = {{"cluster (simulated)", "value"}}};
  for (const Figure& figure : list_figures(figures)) {
    const bool is_whole = figure.value >= 100 || figure.value == std::floor(figure.value);
    table.rows.push_back({figure.label, fmt::format("{:.{}f}", figure.value, is_whole ? 0 : 3)});
  }
  return table;
}

Table slow_reads_table(const Outcomes& run, std::span<const LatencyRatio> ratios) {
  Table table{.rows = {{"mean us of the slow reads of"}}};
  table.rows[0].insert(table.rows[0].end(), kTripPartNames.begin(), kTripPartNames.end());
  for (const LatencyRatio& each : ratios.first(std::min(ratios.size(), kRatiosShown))) {
    StagedWaits::Sum slow;
    for (const ReaderId& reader : each.readers) {
      const auto found = run.waits.find(reader);
      if (found != run.waits.end()) slow.add(found->second.above(each.slow_ns()));
    }
    if (slow.reads == 0) continue;
    table.rows.push_back({each.name});
    for (const Nanos ns : slow.ns)
      table.rows.back().push_back(std::to_string(ns / slow.reads / kMicrosecond));
  }
  return table;
}

nlohmann::ordered_json to_json(const Outcomes& run, const std::vector<LatencyRatio>& ratios) {
  nlohmann::ordered_json json = ff::to_json(run, ratios);
  for (const Figure& figure : list_figures(run.cluster)) json["cluster"][figure.key] = figure.value;
  if (run.shares) {
    json["worst_share"] = {{"tenant", run.shares->worst_tenant},
                           {"from_seconds", to_seconds(run.shares->worst_from)}};
  }
  json["cluster"]["blocks_per_second_by_100_ms"] = run.cluster.blocks_per_second;
  return json;
}

}  // namespace ff::sim
