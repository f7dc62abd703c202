#include "controller_daemon/sync_call.h"

#include <nlohmann/json.hpp>

#include "base/clock.h"
#include "base/pack.h"

namespace ff {
namespace {

using State = Ledger::State;

SyncState judge(const DiskBook::Goal& goal, const State& state) {
  SyncState sync = state.feed->disks.judge(goal, *state.map, clock_now());
  if (sync.lost == 0) return sync;
  sync.obstacle = fmt::format(
      "part of the sealed region '{}' was lost before it was on disk, or with its disks: load it "
      "again, or delete it (its id is {})",
      state.catalog.regions().at(sync.lost).spec.name, sync.lost);
  return sync;
}

SyncState judge(std::vector<RegionId> regions, const State& state) {
  std::ranges::sort(regions);
  DiskBook::Goal goal;
  goal.concerns = [&](RegionId id) { return std::ranges::binary_search(regions, id); };
  std::set<ShardId> shards;
  for (const RegionId id : regions) {
    if (state.catalog.regions().at(id).info.sealed_epoch == 0) continue;
    const auto seal = state.feed->seals.find(id);
    if (!seal) return {.obstacle = "the region is being sealed"};  // In this very commit.
    if (!seal->shards.empty()) goal.up_to = std::max(goal.up_to, seal->number);
    shards.insert(seal->shards.begin(), seal->shards.end());
  }
  goal.shards.assign(shards.begin(), shards.end());
  return judge(goal, state);
}

SyncState sync_one(RegionId id, const State& state, Edit& edit) {
  const Catalog& catalog = state.catalog;
  if (!catalog.regions().contains(id)) fail(FF_NOT_FOUND, "the region has been deleted");
  const RegionRecord& region = catalog.regions().at(id);
  if (region.info.sealed_epoch == 0) {
    catalog.seal_hidden(id, state.map->epoch, edit);
    return {.obstacle = "the region is being sealed"};
  }
  // A table is of no use without its optimizers' states, on which programs have no handles.
  std::vector<RegionId> parts = catalog.optimizer_states(id);
  parts.push_back(id);
  if (SyncState sync = judge(std::move(parts), state); !sync.is_done()) return sync;
  catalog.end_sync(id, edit);
  // Its name must keep a version on disk, even if it was replaced a moment ago.
  const RegionRecord* next = catalog.named(region.tenant, region.spec.name);
  if (!region.replaced || region.is_unlinked || next == nullptr ||
      next->lineage != region.lineage) {
    return {};
  }
  catalog.owe_sync(next->info.id, edit);
  const SyncState sync = judge(std::vector{next->info.id}, state);
  return sync.lost != 0 ? SyncState{} : sync;
}

SyncState sync_all(TenantId tenant, SealNumber up_to, bool despite_losses, const State& state,
                   Edit& edit) {
  const auto& regions = state.catalog.regions();
  // Readers may hold a lost version for long after it has been loaded again.
  const auto has_a_name = [&](const RegionRecord& region) {
    return region.published && !region.replaced && (tenant == 0 || region.tenant == tenant);
  };
  const auto count = std::min<std::uint32_t>(up_to / seal_number(1, 0), state.catalog.seals());
  // Servers hear of no seal that has been deleted.
  DiskBook::Goal goal{.up_to = state.feed->seals.latest(up_to), .despite_losses = despite_losses};
  goal.concerns = [&](RegionId id) {
    return regions.contains(id) && regions.at(id).seal_count <= count && has_a_name(regions.at(id));
  };
  if (SyncState sync = judge(goal, state); !sync.is_done() || despite_losses) return sync;
  // From here on these names go only to versions that are on disk. Those that have got them since
  // the sync began are all that is left to wait for.
  state.catalog.end_sync(tenant, count, edit);
  if (state.catalog.seals() == count) return {};
  std::vector<RegionId> successors;
  for (const auto& [id, region] : regions) {
    if (region.inherited_count <= count && region.seal_count > count && has_a_name(region) &&
        region.syncing != Syncing::kDone) {
      successors.push_back(id);
    }
  }
  return judge(std::move(successors), state);
}

}  // namespace

Json sync_state(const Json& request, const State& state, Edit& edit) {
  if (const RegionId only = request.value("region", RegionId{0}); only != 0) {
    if (request.contains("tenant")) state.catalog.require_readable(request.at("tenant"), only);
    return pack(sync_one(only, state, edit));
  }
  SealNumber up_to = request.value("up_to", SealNumber{0});
  if (up_to == 0) up_to = state.feed->seals.latest(~SealNumber{0});
  SyncState sync = sync_all(request.value("tenant", TenantId{0}), up_to,
                            request.value("despite_losses", false), state, edit);
  sync.up_to = up_to;
  return pack(sync);
}

}  // namespace ff
