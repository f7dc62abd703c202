// What the catalog's edits mean for those who have regions open, or know them by name.
#include "base/pack.h"
#include "controller/catalog_keys.h"

namespace ff {
namespace {

// Beyond this many regions in a folder that moves, it costs less to have nodes forget all names.
constexpr std::size_t kMostToldSingly = 4096;

bool is_listed_otherwise(const RegionRecord& next, const RegionRecord& old) {
  // A shared region's time is read only from a controller, so no restore waits for a silent node.
  const bool shows_time = next.info.kind == RegionKind::kSealed;
  return next.renamed_by != old.renamed_by ||
         (shows_time && next.info.modified_at != old.info.modified_at);
}

}  // namespace

std::uint64_t Catalog::hash_name(TenantId owner, std::string_view name) {
  return std::hash<std::string_view>()(name) + mix(owner);
}

std::string Catalog::tenants_folder_in(const std::string& name) const {
  const std::size_t slash = name.find('/');
  if (slash == std::string::npos) return "";
  const std::string folder = name.substr(0, slash + 1);
  const auto within = tenant_names_.lower_bound(folder);
  const bool is_a_tenants = tenant_names_.contains(folder.substr(0, slash)) ||
                            (within != tenant_names_.end() && within->first.starts_with(folder));
  return is_a_tenants ? folder : "";
}

bool Catalog::hides_a_tenant(TenantId owner, const std::string& name) const {
  const std::string folder = tenants_folder_in(name);
  return !folder.empty() && !has_folder(owner, folder);
}

std::vector<const RegionRecord*> Catalog::few_regions_of(const FolderMove& move) const {
  std::vector<const RegionRecord*> regions;
  for (const RegionRecord* next = first_within(move.owner, move.from); next != nullptr;
       next = first_within(move.owner, move.from, next->spec.name)) {
    if (regions.size() == kMostToldSingly) return {};
    regions.push_back(next);
  }
  return regions;
}

std::vector<CatalogChange> Catalog::changes_of_move(const Edit& edit) const {
  const std::optional<FolderMove> added = move_in(edit);
  if (!added) return {};
  const FolderMove& move = *added;
  std::vector<CatalogChange> changes;
  const std::vector<const RegionRecord*> regions = few_regions_of(move);
  for (const RegionRecord* region : regions) {
    const std::uint64_t name = hash_name(move.owner, region->spec.name);
    changes.push_back({{0, region->info.id, ChangeKind::kRenamed}, name, 0, move.owner});
  }
  std::set<TenantId> askers;  // Those for whom every name is looked up anew.
  if (regions.empty()) {
    for (const RegionGrant& grant : tenant(move.owner).grants) askers.insert(grant.grantee);
  }
  if (regions.empty() || hides_a_tenant(move.owner, move.to)) askers.insert(move.owner);
  for (const TenantId asker : askers) {
    changes.push_back(
        {{0, asker, ChangeKind::kNewFolder}, hash_name(move.owner, "/"), 0, move.owner});
  }
  return changes;
}

std::vector<Path> Catalog::names_in(const Edit& edit) const {
  std::vector<Path> names;
  const auto add_name = [&](TenantId owner, const std::string& name) {
    names.push_back({owner, tenants_folder_in(name).empty() ? name : ""});
  };
  const auto add = [&](const RegionRecord& region) {
    if (region.published && !region.replaced) add_name(region.tenant, region.spec.name);
  };
  if (const std::optional<FolderMove> move = move_in(edit)) {
    const std::vector<const RegionRecord*> regions = few_regions_of(*move);
    if (regions.empty()) add_name(move->owner, "");
    for (const RegionRecord* region : regions) {
      add(*region);
      add_name(move->owner, move->destination_of(region->spec.name));
    }
  }
  if (const auto intent = edit.find(std::string(kIntentKey));
      intent != edit.end() && intent->second) {
    const auto promised = unpack<Intent>(*intent->second);
    for (const RegionId id : promised.regions) {
      if (regions_.contains(id)) add_name(regions_.at(id).tenant, regions_.at(id).spec.name);
    }
  }
  for (const auto& [key, value] : edit) {
    const RegionId id = region_in_key(key);
    if (id == 0) continue;
    if (regions_.contains(id)) add(regions_.at(id));
    if (value) add(unpack<RegionRecord>(*value));
  }
  return names;
}

std::vector<CatalogChange> Catalog::changes_in(const Edit& edit) const {
  std::vector<CatalogChange> changes = changes_of_move(edit);
  for (const auto& [key, value] : edit) {
    const RegionId id = region_in_key(key);
    const auto found = regions_.find(id);
    if (found == regions_.end()) {
      // One commit may make a region, and sweep it too.
      if (!value && id >= next_region()) changes.push_back({{0, id, ChangeKind::kDeleted}});
      continue;
    }
    const RegionRecord& old = found->second;
    const std::uint64_t name = hash_name(old.tenant, old.spec.name);
    const TenantId owner = old.published && !old.replaced ? old.tenant : 0;
    if (!value) {
      // Whoever deletes a table waits for the changes to its name, so its states' are among them.
      const auto table = edit.find(region_key(old.info.state_of));
      const bool goes_along =
          table != edit.end() && !table->second && regions_.contains(old.info.state_of);
      const RegionRecord& named = goes_along ? regions_.at(old.info.state_of) : old;
      changes.push_back({{0, id, ChangeKind::kDeleted},
                         hash_name(named.tenant, named.spec.name),
                         old.info.blocks(),
                         owner});
      continue;
    }
    const auto next = unpack<RegionRecord>(*value);
    if (next.info.size_bytes != old.info.size_bytes) {
      const Growth growth = Growth::of(next.info, old.info.stretches.size());
      changes.push_back({{0, id, ChangeKind::kGrown, next.info.size_bytes, growth}, name});
    }
    if (next.replaced != old.replaced)
      changes.push_back({{0, id, ChangeKind::kReplaced}, name, 0, owner});
    if (is_listed_otherwise(next, old))
      changes.push_back({{0, id, ChangeKind::kRenamed}, name, 0, owner});
    if (next.published && !next.replaced && hides_a_tenant(next.tenant, next.spec.name))
      changes.push_back(
          {{0, next.tenant, ChangeKind::kNewFolder}, hash_name(next.tenant, "/"), 0, next.tenant});
  }
  return changes;
}

std::vector<RegionChange> Catalog::states_of(std::span<const RegionId> regions) const {
  std::vector<RegionChange> states;
  for (const RegionId id : regions) {
    const auto found = regions_.find(id);
    if (found == regions_.end()) {
      states.push_back({0, id, ChangeKind::kDeleted});
      continue;
    }
    const RegionRecord& region = found->second;
    if (region.replaced) states.push_back({0, id, ChangeKind::kReplaced});
    if (region.info.size_bytes != region.spec.size_bytes) {
      states.push_back(
          {0, id, ChangeKind::kGrown, region.info.size_bytes, Growth::of(region.info, 0)});
    }
  }
  return states;
}

DeletedRegions Catalog::deleted_regions() const {
  IdRuns gaps;
  RegionId first = 1;
  const auto end_gap = [&](RegionId live) {
    if (first < live) gaps.insert(gaps.end(), {first, live});
    first = live + 1;
  };
  for (const auto& [id, region] : regions_) end_gap(id);
  end_gap(next_region());
  DeletedRegions deleted;
  deleted.add(gaps);
  return deleted;
}

std::vector<RegionId> Catalog::replaced_versions() const {
  std::vector<RegionId> all;
  all.reserve(versions_.size());
  for (const auto& [owner, name, id] : versions_) all.push_back(id);
  return all;
}

}  // namespace ff
