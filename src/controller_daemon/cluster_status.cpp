#include "controller_daemon/cluster_status.h"

#include <fmt/core.h>

#include <nlohmann/json.hpp>
#include <set>

#include "admin/http_client.h"
#include "base/clock.h"
#include "base/size.h"
#include "controller/capacity.h"
#include "controller/forgetting.h"
#include "controller_daemon/disk_status.h"
#include "protocol/codec.h"
#include "server_daemon/saved_file.h"

namespace ff {
namespace {

using Json = nlohmann::json;

// The servers that shards wait for, and that will not be up without an operator's help.
std::vector<ServerId> awaited_in_vain(ClusterMap map, const std::vector<ServerReport>& reports) {
  for (std::size_t id = 0; id < map.servers.size(); ++id) {
    // An old map takes the servers with the current data for empty successors.
    if (reports[id].heard && reports[id].map_epoch > map.epoch) return {};
    map.servers[id].up = reports[id].heard && !reports[id].has_moved && !map.servers[id].forgotten;
  }
  return awaited_servers(map);
}

Json describe_servers(const ClusterMap& map, const std::vector<ServerReport>& reports) {
  std::vector<std::size_t> led(map.servers.size());
  std::vector<std::size_t> held(map.servers.size());
  std::vector<std::size_t> put_off(map.servers.size());
  for (const ShardConfig& shard : map.shards) {
    if (map.is_put_off(shard)) ++put_off[shard.bases.front()];
    if (!shard.primary_gone) {
      ++led[shard.primary];
      ++held[shard.primary];
    }
    if (shard.backup != kNoServer) ++held[shard.backup];
    for (const ServerId base : shard.bases) held[base] += base == shard.backup ? 0 : 1;
  }
  const std::vector<ServerId> awaited = awaited_in_vain(map, reports);
  Json rows = Json::array();
  for (std::size_t id = 0; id < map.servers.size(); ++id) {
    const ServerEntry& server = map.servers[id];
    Json scrub_age;
    if (const auto& age_ns = reports[id].scrub_age_ns; age_ns && reports[id].heard) {
      scrub_age = static_cast<double>(*age_ns) / kSecond;
    }
    rows.push_back({{"id", id},
                    {"address", server.address},
                    {"host", server.host},
                    {"rack", server.rack},
                    {"group", server.group},
                    {"up", server.up},
                    {"heard", reports[id].heard},
                    {"draining", server.draining},
                    {"forgotten", server.forgotten},
                    {"awaited", std::ranges::binary_search(awaited, id)},
                    {"deletions_known", reports[id].deletions},
                    {"map_epoch", reports[id].map_epoch},
                    {"shards_led", led[id]},
                    {"shards_held", held[id]},
                    {"rebuilds_put_off", put_off[id]},
                    {"saved_wait_seconds", static_cast<double>(server.saved_wait_ns) / kSecond},
                    {"slow", reports[id].heard && reports[id].is_slow},
                    {"used_bytes", reports[id].used_blocks * kBlockBytes},
                    {"capacity_bytes", server.capacity_blocks * kBlockBytes},
                    {"scrub_age_seconds", scrub_age}});
  }
  return rows;
}

// Whether the servers that it hears are all on one host, and others are up elsewhere.
bool hears_one_host(const ClusterMap& map, const std::vector<ServerReport>& reports) {
  std::set<std::string> heard;
  std::set<std::string> up;
  for (std::size_t id = 0; id < map.servers.size(); ++id) {
    const ServerEntry& server = map.servers[id];
    if (reports[id].heard) heard.insert(server.host);
    if (reports[id].heard || server.up) up.insert(server.host);
  }
  return heard.size() == 1 && up.size() > 1;
}

// What only more room would repair.
Json describe_want_of_room(const ClusterMap& map, std::uint64_t reserved_blocks,
                           std::ptrdiff_t stuck_on_one_host, std::ptrdiff_t stuck_in_one_rack) {
  Json problems = Json::array();
  for (const auto& [count, where] :
       {std::pair(stuck_on_one_host, "on one host"), std::pair(stuck_in_one_rack, "in one rack")}) {
    if (count == 0) continue;
    problems.push_back(
        fmt::format("{} shards have both copies {}, since no other has room: start or add a server "
                    "elsewhere, or delete regions",
                    count, where));
  }
  if (map.copies == 1 && std::ranges::count_if(map.servers, stays) > 1 &&
      !can_add_second_copies(map, reserved_blocks)) {
    problems.push_back(fmt::format(
        "shards still have one copy: the servers have room for two of {}, and the regions need {}",
        format_size(room_for_two_copies(map.servers) * kBlockBytes),
        format_size(reserved_blocks * kBlockBytes)));
  }
  return problems;
}

// Whether some servers are down, and none of them can come back with its data.
bool have_all_absent_crashed(const ClusterMap& map, const std::vector<ServerReport>& reports) {
  bool is_any_down = false;
  for (std::size_t id = 0; id < map.servers.size(); ++id) {
    if (map.servers[id].up) continue;
    if (!reports[id].has_crashed && !map.servers[id].forgotten) return false;
    is_any_down = true;
  }
  return is_any_down;
}

// By shard: whether a copy or a base has damaged blocks that are still to be replaced.
std::vector<bool> damaged_shards(const ClusterMap& map, const std::vector<ServerReport>& reports) {
  std::vector<bool> damaged(map.shards.size());
  const bool is_waiting_in_vain = have_all_absent_crashed(map, reports);
  for (std::size_t server = 0; server < reports.size(); ++server) {
    for (const Holding& holding : reports[server].holdings) {
      if (!holding.is_damaged || holding.shard >= damaged.size()) continue;
      if (holding.awaits_only_absent && is_waiting_in_vain) continue;
      if (map.shards[holding.shard].has_role(static_cast<ServerId>(server)))
        damaged[holding.shard] = true;
    }
  }
  return damaged;
}

bool were_all_saves_outdated(const ClusterMap& map, const std::vector<ServerReport>& reports) {
  bool is_any_up = false;
  for (std::size_t id = 0; id < map.servers.size(); ++id) {
    if (!map.servers[id].up) continue;
    if (!map.servers[id].came_empty || !reports[id].had_a_save) return false;
    is_any_up = true;
  }
  return is_any_up;
}

// Those whose primaries have given up on a damaged block.
std::ptrdiff_t count_corrupt_shards(const ClusterMap& map,
                                    const std::vector<ServerReport>& reports) {
  const bool is_waiting_in_vain = have_all_absent_crashed(map, reports);
  std::ptrdiff_t count = 0;
  for (std::size_t server = 0; server < reports.size(); ++server) {
    count += std::ranges::count_if(reports[server].holdings, [&](const Holding& holding) {
      return holding.is_corrupt && (!holding.is_damaged || is_waiting_in_vain) &&
             holding.shard < map.shards.size() && map.shards[holding.shard].primary == server;
    });
  }
  return count;
}

// As it would be if no drain had been asked for.
ClusterMap undrained(ClusterMap map) {
  for (ServerEntry& server : map.servers) server.draining = false;
  return map;
}

// The same, if every server that may come back had.
ClusterMap reunited(const ClusterMap& map) {
  ClusterMap all = undrained({.servers = map.servers});
  for (ServerEntry& server : all.servers) server.up = server.incarnation != 0 && !server.forgotten;
  return all;
}

std::vector<ServerId> absent_servers(const ClusterMap& map) {
  const ClusterMap all = reunited(map);
  std::vector<ServerId> ids;
  for (ServerId id = 0; id < static_cast<ServerId>(map.servers.size()); ++id) {
    if (all.servers[id].up && !map.servers[id].up) ids.push_back(id);
  }
  return ids;
}

// For a cluster in which no move is under way or due.
void describe_stalled_drains(const ClusterMap& map, Json& problems) {
  const std::vector<ServerId> absent = absent_servers(map);
  for (ServerId id = 0; id < static_cast<ServerId>(map.servers.size()); ++id) {
    if (!map.servers[id].draining || map.is_drained(id) || map.copies == 1) continue;
    problems.push_back(fmt::format(
        "server {} is draining, and keeps shards for which no server is up, has room, and would "
        "keep the copies apart: {}add a server, delete regions, or cancel the drain",
        id, absent.empty() ? "" : fmt::format("start or forget {}, ", name_servers(absent))));
  }
}

void describe_stranded_damage(const ClusterMap& map, const std::vector<ServerReport>& reports,
                              Json& problems) {
  std::set<ShardId> shards;
  for (const ServerReport& report : reports) {
    for (const Holding& holding : report.holdings) {
      if (report.heard && holding.awaits_only_absent) shards.insert(holding.shard);
    }
  }
  const std::vector<ServerId> absent = absent_servers(map);
  if (shards.empty() || absent.empty() || have_all_absent_crashed(map, reports)) return;
  problems.push_back(
      fmt::format("{} shards have damaged blocks whose only sound copy may be on {}, so calls on "
                  "those wait. {}",
                  shards.size(), name_servers(absent), advice_on(absent)));
}

std::ptrdiff_t count_lost_shards(const Ledger::State& state) {
  const auto& shards = state.map->shards;
  const RegionId below = std::ranges::max_element(shards, {}, &ShardConfig::lost_below)->lost_below;
  const std::vector<RegionId> missing = state.feed->disks.missing(clock_now());
  std::vector<RegionId> regions;
  for (const auto& [id, region] : state.catalog.regions()) {
    if (id >= below) break;
    if (!comes_back_from_disk(region.info, missing)) regions.push_back(id);
  }
  return std::ranges::count_if(shards, [&](const ShardConfig& shard) {
    const auto is_next_lost = [&](RegionId from) {
      const auto next = std::ranges::lower_bound(regions, from);
      return next != regions.end() && shard.is_lost(*next);
    };
    return is_next_lost(0) || std::ranges::any_of(shard.eras, [&](const Era& era) {
             return is_next_lost(era.from) || std::ranges::any_of(era.also, is_next_lost);
           });
  });
}

// A failure shows as soon as it is noticed, so that nobody takes the next step on stale news.
ClusterMap as_heard(ClusterMap map, const std::vector<ServerReport>& reports) {
  for (std::size_t id = 0; id < map.servers.size(); ++id) {
    map.servers[id].up &=
        reports[id].heard && reports[id].incarnation == map.servers[id].incarnation;
  }
  return map;
}

Holdings holdings_in(const std::vector<ServerReport>& reports) {
  Holdings holdings;
  for (const ServerReport& report : reports) holdings.push_back(report.holdings);
  return holdings;
}

}  // namespace

Situation situation_in(const Ledger::State& state, const std::vector<ServerReport>& reports) {
  Situation now{as_heard(*state.map, reports), holdings_in(reports),
                state.catalog.reserved_blocks(), loading_shards(state)};
  const std::vector<bool> is_damaged = damaged_shards(now.map, reports);
  for (std::size_t id = 0; id < is_damaged.size(); ++id) {
    if (is_damaged[id]) now.is_unsound[id] = true;
  }
  // One that has said that it will save is as good as stopped.
  for (std::size_t id = 0; id < now.map.servers.size(); ++id) {
    now.map.servers[id].up &= reports[id].goes_on;
  }
  return now;
}

void confirm_crashes(const ClusterConfig& config, std::vector<ServerReport>& reports) {
  // A knock may take time, and one server that may have a sound copy is enough to wait for.
  bool matters = std::ranges::any_of(reports, [](const ServerReport& report) {
    return std::ranges::any_of(report.holdings, [](const Holding& holding) {
      return holding.is_damaged && holding.awaits_only_absent;
    });
  });
  for (std::size_t id = 0; id < reports.size(); ++id) {
    if (!reports[id].has_crashed) continue;
    // It keeps its admin port until it has saved.
    std::error_code error;
    matters = matters && id < config.servers.size() &&
              HttpClient::knock(config.servers[id].admin, config.timing.lease_ns / 4) ==
                  Knock::kRefusedHere &&
              !exists(SavedFile::path_in(config.directory, static_cast<ServerId>(id)), error) &&
              !error;
    reports[id].has_crashed = matters;
  }
}

std::string describe_cut(std::size_t controller, const ClusterMap& map,
                         const std::vector<ServerReport>& reports, bool reads_etcd) {
  const auto heard = std::ranges::count_if(reports, &ServerReport::heard);
  const auto up = std::ranges::count_if(map.servers, &ServerEntry::up);
  // A host that is cut off still hears its own servers.
  if (!reads_etcd && (2 * heard <= up || hears_one_host(map, reports))) {
    return fmt::format("controller {} is cut off: it can't use etcd, and hears {} of {} servers",
                       controller, heard, up);
  }
  if (heard > 0) return "";
  const std::vector<ServerId> awaited = awaited_in_vain(map, reports);
  return fmt::format("controller {} hears no server: it is cut off, or none is running{}",
                     controller, awaited.empty() ? "" : ". " + advice_on(awaited));
}

std::string describe_outage(const ClusterMap& map, const std::vector<ServerReport>& reports) {
  const std::vector<ServerId> awaited = awaited_in_vain(map, reports);
  if (awaited.empty()) return "";
  std::vector<ServerId> moved;
  std::ranges::copy_if(awaited, std::back_inserter(moved),
                       [&](ServerId id) { return reports[id].heard; });
  const std::string successors =
      moved.empty() ? ""
                    : fmt::format(
                          " ({} started empty at another address, and the old process may still "
                          "be serving)",
                          name_servers(moved));
  return fmt::format("some shards have no copy that is up, and wait for {}{}. {}",
                     name_servers(awaited), successors, advice_on(awaited));
}

struct ShardCounts {
  std::ptrdiff_t loading = 0;
  std::ptrdiff_t degraded = 0;
  std::ptrdiff_t in_one_rack = 0;
  std::ptrdiff_t away = 0;
  std::ptrdiff_t on_one_host = 0;
  std::ptrdiff_t moving = 0;
  // Since all other hosts, or racks, are down. These may be loading or moving too.
  std::ptrdiff_t left_on_one_host = 0;
  std::ptrdiff_t left_in_one_rack = 0;
};

ShardCounts count_shards(const ClusterMap& map, const std::vector<bool>& is_damaged,
                         const std::vector<bool>& is_loading) {
  const ClusterMap whole = undrained({.servers = map.servers});
  const bool has_two_hosts = spans_hosts(whole);
  const bool has_two_racks = spans_racks(whole);
  const ClusterMap all = reunited(map);
  const bool misses_hosts = !has_two_hosts && spans_hosts(all);
  const bool misses_racks = !has_two_racks && spans_racks(all);
  ShardCounts counts;
  for (std::size_t id = 0; id < map.shards.size(); ++id) {
    const ShardConfig& shard = map.shards[id];
    counts.away += is_away(map, static_cast<ShardId>(id)) ? 1 : 0;
    if (is_degraded(map, shard) || is_damaged[id]) {
      ++counts.degraded;
      continue;
    }
    if (has_two_hosts && is_on_one_host(map, shard)) {
      ++counts.on_one_host;
      continue;
    }
    if (misses_hosts && is_on_one_host(map, shard)) {
      ++counts.left_on_one_host;
    } else if (misses_racks && is_in_one_rack(map, shard)) {
      ++counts.left_in_one_rack;
    }
    if (has_two_racks && is_in_one_rack(map, shard)) {
      ++counts.in_one_rack;
    } else if (is_loading[id]) {
      ++counts.loading;
    } else if (shard.filling) {
      ++counts.moving;
    }
  }
  return counts;
}

Json describe_cluster(const Ledger::State& state, const std::vector<ServerReport>& reports,
                      bool is_cut_off) {
  const ClusterMap map = is_cut_off ? *state.map : as_heard(*state.map, reports);
  const auto [loading, degraded, in_one_rack, away, on_one_host, moving, left_on_one_host,
              left_in_one_rack] =
      count_shards(map, damaged_shards(map, reports), loading_shards(state));
  const auto unavailable = std::ranges::count_if(map.shards, [&](const ShardConfig& shard) {
    return is_unavailable(map, shard) || map.awaits_nodes(shard) ||
           !(reports[shard.primary].heard ||
             (shard.backup != kNoServer && reports[shard.backup].heard));
  });
  const Holdings holdings = holdings_in(reports);
  const bool is_arriving = std::ranges::any_of(map.servers, &ServerEntry::unconfirmed_since);
  const std::uint64_t reserved = state.catalog.reserved_blocks();
  const bool is_at_rest = !is_cut_off && degraded == 0 && !is_arriving &&
                          std::ranges::none_of(map.shards, &ShardConfig::filling) &&
                          rebalance(map, holdings, reserved).epoch == map.epoch;
  // The others are together because a drain was told to put them so.
  const std::ptrdiff_t stuck_on_one_host = is_at_rest && spans_hosts(map) ? on_one_host : 0;
  const std::ptrdiff_t stuck_in_one_rack = is_at_rest && spans_racks(map) ? in_one_rack : 0;
  const std::ptrdiff_t corrupt = count_corrupt_shards(map, reports);
  Json status{
      {"problems", describe_want_of_room(map, reserved, stuck_on_one_host, stuck_in_one_rack)},
      {"version", std::to_string(kWireVersion)},
      {"epoch", map.epoch},
      {"copies", map.copies},
      {"shards", map.shards.size()},
      {"degraded_shards",
       is_cut_off ? Json() : Json(degraded + on_one_host + in_one_rack + loading)},
      {"unavailable_shards", unavailable},
      {"shards_on_one_host", on_one_host + left_on_one_host},
      {"shards_in_one_rack", in_one_rack + left_in_one_rack},
      {"shards_left_together", left_on_one_host + left_in_one_rack},
      {"shards_away", away},
      {"shards_without_room", count_without_room(*state.map, holdings)},
      {"moving_shards", moving},
      {"lost_shards", count_lost_shards(state)},
      {"corrupt_shards", corrupt},
      {"loading_shards", loading},
      {"placed", is_at_rest && stuck_on_one_host + stuck_in_one_rack == 0},
      {"balanced", is_at_rest && on_one_host + in_one_rack + loading == 0},
      {"room_bytes", room_blocks(*state.map) * kBlockBytes},
      {"reserved_bytes", reserved * kBlockBytes},
      {"regions", state.catalog.regions().size()},
      {"tenants", state.catalog.tenants().size()},
      {"servers", describe_servers(map, reports)}};
  if (status["lost_shards"] != 0 && were_all_saves_outdated(map, reports)) {
    status["problems"].push_back(
        "etcd had gone on without the save of every server, as when a copy of the cluster has used "
        "it. They are kept as server-N.data.unused, and newer saves beside them bring lost shards "
        "back");
  }
  for (const auto& [count, where] :
       {std::pair(left_on_one_host, "on one host"), std::pair(left_in_one_rack, "in one rack")}) {
    if (count == 0) continue;
    status["problems"].push_back(fmt::format(
        "{} shards have both copies {}, whose loss would lose them: start {}, or add a server "
        "elsewhere",
        count, where, name_servers(absent_servers(map))));
  }
  if (is_at_rest) describe_stalled_drains(map, status["problems"]);
  describe_stranded_damage(map, reports, status["problems"]);
  describe_disks(state, status);
  if (corrupt != 0) {
    status["problems"].push_back(fmt::format(
        "{} shards have damaged blocks with no sound copy, which read as FF_CORRUPT: write them "
        "whole, or delete their regions",
        corrupt));
  }
  return status;
}

}  // namespace ff
