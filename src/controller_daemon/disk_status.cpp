#include "controller_daemon/disk_status.h"

#include <nlohmann/json.hpp>

#include "base/clock.h"
#include "controller/catalog_keys.h"
#include "controller/forgetting.h"

namespace ff {
namespace {

// Empty unless the drain can't end without an operator.
std::string why_files_stay(const Ledger::State& state) {
  if (const std::string want = want_of_keepers(*state.map); !want.empty()) {
    return want + ": start or forget the servers that are down";
  }
  for (const RegionId id : state.feed->disks.missing(clock_now())) {
    if (!state.catalog.regions().contains(id)) continue;
    return fmt::format("no whole copy of the sealed region '{}' has been found",
                       state.catalog.regions().at(id).spec.name);
  }
  return "";
}

// Empty unless reads of some of these wait for a server that is down.
std::string describe_stranded(const Ledger::State& state, std::set<RegionId> regions) {
  std::erase_if(regions, [&](RegionId id) { return !state.catalog.regions().contains(id); });
  std::vector<ServerId> absent;
  for (std::size_t id = 0; id < state.map->servers.size(); ++id) {
    const ServerEntry& server = state.map->servers[id];
    if (!server.up && server.may_have_files()) absent.push_back(static_cast<ServerId>(id));
  }
  if (regions.empty() || absent.empty()) return "";
  return fmt::format(
      "no server that is up has all of the sealed region '{}'{}, so reads wait for {}. {}",
      state.catalog.regions().at(*regions.begin()).spec.name,
      regions.size() > 1 ? fmt::format(" or of {} more", regions.size() - 1) : "",
      name_servers(absent), advice_on(absent));
}

// What a draining server with no shard left still has, that only an operator can help it give up.
std::string describe_leftovers(const Ledger::State& state, const DiskReport& report) {
  if (report.has_needed_save) {
    return "a save that lost shards may need: it gives that back once they take writes and any "
           "later saves have been found, unless their regions are deleted";
  }
  const std::string why = report.kept_bytes != 0 ? why_files_stay(state) : "";
  return why.empty() ? "" : "files: " + why;
}

}  // namespace

std::vector<Seal> seals_in(const Ledger::State& state, const Edit* edit) {
  const auto& regions = state.catalog.regions();
  std::vector<Seal> seals;
  const auto add = [&](const RegionRecord& region) {
    if (region.info.sealed_epoch == 0 || !state.map) return;
    seals.push_back(make_seal(region.info, region.seal_count, *state.map));
  };
  if (edit == nullptr) {
    for (const auto& [id, region] : regions) add(region);
    return seals;
  }
  for (const auto& [key, value] : *edit) {
    if (const auto found = regions.find(region_in_key(key)); found != regions.end()) {
      add(found->second);
    }
  }
  return seals;
}

bool comes_back_from_disk(const RegionInfo& region, const std::vector<RegionId>& missing) {
  return region.sealed_epoch != 0 && !std::ranges::binary_search(missing, region.id);
}

std::vector<bool> loading_shards(const Ledger::State& state) {
  const auto& shards = state.map->shards;
  const RegionId below = std::ranges::max_element(shards, {}, &ShardConfig::lost_below)->lost_below;
  SealNumber reset_seal = 0;
  for (const auto& [id, region] : state.catalog.regions()) {
    if (id >= below) break;
    if (region.info.sealed_epoch == 0) continue;
    reset_seal = std::max(reset_seal, seal_number(region.seal_count, id));
  }
  return state.feed->disks.loading(*state.map, reset_seal, clock_now());
}

void describe_disks(const Ledger::State& state, Json& status) {
  std::uint64_t unsaved = 0;
  std::uint64_t unloaded = 0;
  std::set<RegionId> lost;
  std::set<RegionId> stranded;
  for (Json& server : status["servers"]) {
    const DiskReport report = state.feed->disks.report(server["id"], clock_now());
    unsaved += report.unsaved_bytes;
    unloaded += report.unloaded_bytes;
    lost.insert(report.lost.begin(), report.lost.end());
    stranded.insert(report.stranded.begin(), report.stranded.end());
    server["disk_bytes"] = report.kept_bytes;
    server["disk_listed"] = report.is_listed;
    server["unsaved_bytes"] = report.unsaved_bytes;
    server["damaged_files_total"] = report.damaged_files;
    server["disk_failing"] = !report.problem.empty();
    server["emptied"] = state.map->servers.at(server["id"]).disk.is_emptied;
    server["has_needed_save"] = report.has_needed_save;
    if (server["draining"] && server["shards_held"] == 0) {
      if (const std::string kept = describe_leftovers(state, report); !kept.empty()) {
        status["problems"].push_back(
            fmt::format("server {} is draining, and keeps {}", server["id"].dump(), kept));
      }
    }
    if (report.problem.empty()) continue;
    status["problems"].push_back(
        fmt::format("server {}'s disk: {}", server["id"].dump(), report.problem));
  }
  if (const std::string wait = describe_stranded(state, std::move(stranded)); !wait.empty()) {
    status["problems"].push_back(wait);
  }
  std::erase_if(lost, [&](RegionId id) { return !state.catalog.regions().contains(id); });
  status["lost_sealed_regions"] = lost.size();
  status["unsaved_bytes"] = unsaved;
  status["unloaded_bytes"] = unloaded;
}

}  // namespace ff
