#include "runtime/control/cluster_status.h"

#include <fmt/core.h>

#include <nlohmann/json.hpp>

#include "controller/capacity.h"
#include "controller/transitions.h"

namespace ff {
namespace {

using Json = nlohmann::json;

Json describe_servers(const ClusterMap& map, const std::vector<ServerReport>& reports) {
  std::vector<std::size_t> led(map.servers.size());
  std::vector<std::size_t> held(map.servers.size());
  for (const ShardConfig& shard : map.shards) {
    ++led[shard.primary];
    ++held[shard.primary];
    if (shard.backup != kNoServer) ++held[shard.backup];
    for (const ServerId base : shard.bases) held[base] += base == shard.backup ? 0 : 1;
  }
  Json rows = Json::array();
  for (std::size_t id = 0; id < map.servers.size(); ++id) {
    const ServerEntry& server = map.servers[id];
    rows.push_back({{"id", id},
                    {"address", server.address},
                    {"host", server.host},
                    {"up", server.up},
                    {"heard", reports[id].heard},
                    {"draining", server.draining},
                    {"map_epoch", reports[id].map_epoch},
                    {"shards_led", led[id]},
                    {"shards_held", held[id]},
                    {"used_bytes", reports[id].used_blocks * kBlockBytes},
                    {"capacity_bytes", server.capacity_blocks * kBlockBytes}});
  }
  return rows;
}

}  // namespace

std::string describe_cut(std::size_t controller, const ClusterMap& map,
                         const std::vector<ServerReport>& reports, bool reads_etcd) {
  const auto heard = std::ranges::count_if(reports, &ServerReport::heard);
  const auto up = std::ranges::count_if(map.servers, &ServerEntry::up);
  // A host that is cut off still hears its own server.
  if (!reads_etcd && 2 * heard <= up) {
    return fmt::format("controller {} is cut off: it can't use etcd, and hears {} of {} servers",
                       controller, heard, up);
  }
  if (heard > 0) return "";
  return fmt::format("controller {} hears no server: it is cut off, or none is running",
                     controller);
}

Json describe_cluster(const Ledger::State& state, const std::vector<ServerReport>& reports,
                      bool is_cut_off) {
  // A failure shows as soon as it is noticed, so that nobody takes the next step on stale news.
  ClusterMap map = *state.map;
  for (std::size_t id = 0; id < map.servers.size() && !is_cut_off; ++id) {
    map.servers[id].up &=
        reports[id].heard && reports[id].incarnation == map.servers[id].incarnation;
  }
  const auto& regions = state.catalog.regions();
  const auto is_lost = [&](const ShardConfig& shard) {
    return !regions.empty() && regions.begin()->first < shard.lost_below;
  };
  const auto degraded = std::ranges::count_if(
      map.shards, [&](const ShardConfig& shard) { return is_degraded(map, shard); });
  const auto whole = std::ranges::count_if(
      map.shards, [&](const ShardConfig& shard) { return is_whole(map, shard); });
  const auto moving = std::ssize(map.shards) - whole - degraded;
  Holdings holdings;
  for (const ServerReport& report : reports) holdings.push_back(report.holdings);
  const bool is_arriving = std::ranges::any_of(map.servers, &ServerEntry::unconfirmed_since);
  return {{"epoch", map.epoch},
          {"copies", map.copies},
          {"shards", map.shards.size()},
          {"degraded_shards", is_cut_off ? Json() : Json(degraded)},
          {"shards_without_room", count_without_room(*state.map, holdings)},
          {"moving_shards", moving},
          {"lost_shards", std::ranges::count_if(map.shards, is_lost)},
          {"balanced", !is_cut_off && degraded + moving == 0 && !is_arriving &&
                           rebalance(map, holdings).epoch == map.epoch},
          {"room_bytes", room_blocks(*state.map, 1) * kBlockBytes},
          {"reserved_bytes", state.catalog.reserved_blocks() * kBlockBytes},
          {"regions", regions.size()},
          {"tenants", state.catalog.tenants().size()},
          {"servers", describe_servers(map, reports)}};
}

}  // namespace ff
