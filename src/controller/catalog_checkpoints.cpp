// What the catalog knows of tables' checkpoints and restores.
#include "base/pack.h"
#include "controller/catalog_keys.h"
#include "protocol/checkpoint_names.h"

namespace ff {
namespace {

// Each is a series of the metrics, which costs a controller many times what its mark does.
constexpr std::size_t kMostCheckpointTimes = 256;

std::map<std::string, Nanos> oldest_of(std::vector<std::pair<Nanos, std::string_view>> folders) {
  std::ranges::sort(folders);
  folders.resize(std::min(folders.size(), kMostCheckpointTimes));
  std::map<std::string, Nanos> times;
  for (const auto& [taken_at, folder] : folders) times.emplace(folder, taken_at);
  return times;
}

}  // namespace

void Catalog::swap_restore_mark(TenantId tenant_id, const MarkSwap& swap, Edit& edit) const {
  const auto found = regions_.find(static_cast<RegionId>(swap.table));
  if (found == regions_.end() || found->second.info.full_id() != swap.table)
    fail(FF_NOT_FOUND, "the region has been deleted");
  RegionRecord table = found->second;
  if (permission(tenant_id, table) != Permission::kWrite)
    fail(FF_DENIED, "tenant '{}' has no grant to write the region", tenant(tenant_id).name);
  if (table.info.kind != RegionKind::kShared) fail(FF_INVALID, "only a shared region has a mark");
  const RestoreMark present = restore_mark_of(table.info);
  if (present == swap.next) return;
  if (present != swap.expected.value_or(present))
    fail(FF_EXISTS, "another restore of '{}' has begun", table.spec.name);
  table.info.modified_at = swap.next;
  edit[region_key(table.info.id)] = pack(table);
  // A restore renews its mark once it writes. No snapshot of the owner's has other tenants' states,
  // so they start afresh. Like the rows, they are the owner's to delete.
  if (tenant_id != table.tenant || !is_unfinished(present) || !is_unfinished(swap.next)) return;
  for (const RegionId state : optimizer_states(table.info.id)) {
    if (regions_.at(state).tenant != tenant_id && edit.size() < kMaxEdit - 1) remove(state, edit);
  }
}

bool Catalog::has_others_states(TenantId tenant_id, const RegionRecord& table) const {
  return std::ranges::any_of(optimizer_states(table.info.id), [&](RegionId state) {
    const TenantId trainer = regions_.at(state).tenant;
    return trainer != tenant_id && tenants_.contains(trainer) &&
           permission(trainer, table) == Permission::kWrite;
  });
}

// Its tables got their names together, before the wait for the disks.
std::map<std::string, Nanos> Catalog::checkpoint_times(
    TenantId owner, const std::function<bool(const RegionInfo&)>& has_lost_blocks) const {
  const auto is_sound = [&](const RegionRecord& region) {
    const auto is_lost = [&](RegionId state) { return has_lost_blocks(regions_.at(state).info); };
    return !has_lost_blocks(region.info) &&
           std::ranges::none_of(optimizer_states(region.info.id), is_lost);
  };
  // Empty unless it could be restored.
  const auto time_of = [&](const RegionRecord& mark) -> std::optional<Nanos> {
    const std::string_view name = mark.spec.name;
    const std::string_view path = name.substr(0, name.rfind('/') + 1);
    std::uint64_t tables = 0;
    Nanos taken_at = kNever;
    for (const RegionRecord* each = first_within(owner, path); each != nullptr;
         each = first_within(owner, path, each->spec.name)) {
      if (!is_sound(*each)) return std::nullopt;
      if (!may_be_checkpoints_table(std::string_view(each->spec.name).substr(path.size())))
        continue;
      ++tables;
      taken_at = std::min(taken_at, each->info.published_at);
    }
    const auto count = number_after(kWholeMarkPrefix, name.substr(path.size()));
    const bool has_list = mark.info.size_bytes != 0;
    const bool is_whole = tables == count || (tables > count && has_list);
    return is_whole && tables != 0 ? std::optional(taken_at) : std::nullopt;
  };
  // The latest first, as a restore goes.
  std::map<std::string_view, std::multimap<std::uint64_t, const RegionRecord*, std::greater<>>>
      marks;
  for (auto each = whole_marks_.lower_bound({owner, 0});
       each != whole_marks_.end() && each->first == owner; ++each) {
    const RegionRecord& mark = regions_.at(each->second);
    if (const auto place = place_of_whole_mark(mark.spec.name))
      marks[place->folder].emplace(place->number, &mark);
  }
  std::vector<std::pair<Nanos, std::string_view>> all;
  for (const auto& [folder, numbered] : marks) {
    for (const auto& [number, mark] : numbered) {
      const auto taken_at = time_of(*mark);
      if (!taken_at) continue;
      all.emplace_back(*taken_at, folder);
      break;
    }
  }
  return oldest_of(std::move(all));
}

}  // namespace ff
