// The catalog's rules for names: what each means, and how they are listed and changed.
#include "base/pack.h"
#include "base/printable.h"
#include "controller/catalog_keys.h"
#include "controller/names.h"
#include "protocol/state_prefix.h"

namespace ff {

const RegionRecord& Catalog::region(TenantId owner, const std::string& name) const {
  check_region_name(name);
  const RegionRecord* found = named(owner, name);
  if (found == nullptr) fail(FF_NOT_FOUND, "there is no region '{}'", name);
  return *found;
}

const RegionRecord* Catalog::named(TenantId owner, const std::string& name) const {
  const auto found = region_names_.find({owner, name});
  return found == region_names_.end() ? nullptr : found->second;
}

bool Catalog::has_folder(TenantId owner, std::string_view folder, RegionId besides) const {
  const RegionRecord* first = first_within(owner, folder);
  if (first != nullptr && first->info.id == besides)
    first = first_within(owner, folder, first->spec.name);
  return first != nullptr;
}

// A tenant's name may have slashes too. Only an operator can add one.
std::vector<Path> Catalog::readings(const std::string& name) const {
  std::vector<Path> found;
  for (std::size_t slash = name.rfind('/', kMaxNameBytes); slash != std::string::npos && slash != 0;
       slash = name.rfind('/', slash - 1)) {
    const auto owner = tenant_names_.find(name.substr(0, slash));
    if (owner != tenant_names_.end() && slash + 1 < name.size())
      found.push_back({owner->second, name.substr(slash + 1)});
  }
  return found;
}

Path Catalog::locate(TenantId asker, const std::string& name) const {
  const std::size_t first = name.find('/');
  if (first == 0 || first == std::string::npos ||
      has_folder(asker, std::string_view(name).substr(0, first + 1))) {
    return {asker, without_root(name)};
  }
  const std::vector<Path> found = readings(name);
  if (found.empty()) return {asker, name};
  // A's "A/A/x" can't mean its "A/x", since making that one would change what the name means.
  const Path& path = found.front();
  const bool would_hide_itself =
      path.owner == asker && path.name.starts_with(name.substr(0, first + 1));
  return would_hide_itself ? Path{asker, name} : path;
}

Path Catalog::locate_in_full(const std::string& name) const {
  std::vector<Path> found = readings(name);
  if (found.empty()) {
    fail(FF_NOT_FOUND, "'{}' is no tenant's region: spell it OWNER/NAME, as `region list` does",
         printable(name));
  }
  Path longest = found.front();
  std::erase_if(found, [&](const Path& path) { return named(path.owner, path.name) == nullptr; });
  if (found.size() > 1) {
    fail(FF_INVALID, "'{}' names a region of '{}' and one of '{}': have either renamed", name,
         tenant(found[0].owner).name, tenant(found[1].owner).name);
  }
  return found.empty() ? longest : found.front();
}

std::string Catalog::new_name(TenantId owner, const std::string& name) const {
  const Path path = locate(owner, name);
  const std::string& own = path.owner == owner ? path.name : name;
  check_region_name(own);
  if (named(owner, own) == nullptr) check_new_name("region", own);
  return own;
}

RegionInfo Catalog::open(TenantId tenant_id, const std::string& name) const {
  const std::string& own_name = tenant(tenant_id).name;
  const Path path = locate(tenant_id, name);
  // The answer is the same whether or not the region exists.
  if (permission(tenant_id, path.owner, path.name) == Permission::kNone) {
    check_region_name(path.name);
    fail(FF_DENIED, "tenant '{}' has no grant for region '{}'", own_name, name);
  }
  const RegionRecord* found = named(path.owner, path.name);
  return as_seen_by(tenant_id, found != nullptr ? *found : region(path.owner, path.name));
}

ListPage Catalog::list(TenantId owner, const ListQuery& query, std::size_t bytes) const {
  constexpr std::size_t kBytesBesideName = 25;
  std::ignore = tenant(owner);
  const Path path =
      query.resolves ? locate(owner, query.prefix) : Path{owner, without_root(query.prefix)};
  if (path.owner != owner) return {};
  const std::string& prefix = path.name;
  const auto folder_of = [&](const std::string& name) {
    const bool may_have_one = query.by_folder && name.starts_with(prefix);
    return name.substr(0, may_have_one ? name.find('/', prefix.size()) + 1 : 0);
  };
  const auto next_after = [&](const std::string& name) {
    const std::string folder = folder_of(name);
    const std::string last = folder.empty() ? name : past(folder);
    return region_names_.upper_bound({owner, last});
  };
  const bool has_any_states = first_within(owner, std::string(kStateFolder)) != nullptr;
  ListPage page;
  if (query.resolves) {
    page.own_prefix = prefix;
    bytes -= std::min(bytes, prefix.size());
  }
  auto entry =
      query.after < prefix ? region_names_.lower_bound({owner, prefix}) : next_after(query.after);
  while (entry != region_names_.end() && entry->first.first == owner &&
         entry->first.second.starts_with(prefix)) {
    const RegionRecord& region = *entry->second;
    ListedName listed{folder_of(region.spec.name)};
    entry = listed.name.empty() ? std::next(entry) : next_after(listed.name);
    if (listed.name.empty())
      listed = {region.spec.name, region.info.size_bytes, region.info.kind, region.info.full_id()};
    listed.may_have_states =
        has_any_states && listed.id != 0 && first_within(owner, state_prefix(listed.id)) != nullptr;
    const std::size_t needed = listed.name.size() + kBytesBesideName;
    page.has_more = needed > bytes;
    if (page.has_more) break;
    bytes -= needed;
    page.names.push_back(std::move(listed));
  }
  return page;
}

Lineage Catalog::resolve_own(TenantId tenant_id, const std::string& name) const {
  const RegionRecord& region = regions_.at(open(tenant_id, name).id);
  if (region.tenant != tenant_id) fail(FF_DENIED, "only its owner can delete or rename '{}'", name);
  Lineage lineage = region.as_lineage();
  lineage.has_grants =
      std::ranges::count(tenant(tenant_id).grants, lineage.name, &RegionGrant::region) != 0;
  return lineage;
}

const RegionRecord* Catalog::latest(const Lineage& lineage) const {
  const RegionRecord* region = named(lineage.owner, lineage.name);
  return region != nullptr && region->lineage == lineage.first ? region : nullptr;
}

std::vector<RegionId> Catalog::earlier_versions(TenantId owner, const std::string& name) const {
  std::vector<RegionId> found;
  const auto end = versions_.upper_bound({owner, name, std::numeric_limits<RegionId>::max()});
  for (auto version = versions_.lower_bound({owner, name, 0}); version != end; ++version) {
    found.push_back(std::get<2>(*version));
  }
  return found;
}

void Catalog::take_name(RegionRecord& region, Edit& edit) const {
  region.lineage = region.info.id;
  region.named_at = counters_.moves;
  const RegionRecord* present = named(region.tenant, region.spec.name);
  if (present == nullptr) return;
  RegionRecord old = *present;
  old.replaced = true;
  region.lineage = old.lineage;
  if (old.info.kind == RegionKind::kSealed) {
    region.inherited_count = std::min(region.inherited_count, old.first_seal_count());
  }
  edit[region_key(old.info.id)] =
      old.info.kind == RegionKind::kSealed ? std::optional(pack(old)) : std::nullopt;
}

bool Catalog::rename(const Renaming& renaming, Edit& edit) const {
  const TenantId owner = renaming.from.owner;
  const std::string name = new_name(owner, renaming.to);
  const RegionRecord* present = named(owner, name);
  const RegionRecord* source = latest(renaming.from);
  if (source == nullptr) fail(FF_NOT_FOUND, "there is no region '{}'", renaming.from.name);
  if (source == present) return false;
  if (present != nullptr && !renaming.replace) fail(FF_EXISTS, "region '{}' exists", name);

  RegionRecord moved = *source;
  moved.spec.name = name;
  require_hiding_nothing(moved);
  if (moved.places() > source->places()) require_places(owner, moved.places() - source->places());
  if (present != nullptr) require_as_safe(moved, *present);
  return change_name(*source, name, renaming.request, edit);
}

bool Catalog::change_name(const RegionRecord& source, const std::string& name,
                          std::uint64_t request, Edit& edit) const {
  RegionRecord moved = source;
  moved.spec.name = name;
  moved.renamed_by = request;
  take_name(moved, edit);
  edit[region_key(moved.info.id)] = pack(moved);
  const bool takes_a_right = move_grants(source.tenant, {{source.spec.name, name}}, edit);
  // Whoever has an earlier version open keeps it, until the new name is deleted.
  move_versions({source.as_lineage(), moved.as_lineage()}, edit);
  return takes_a_right;
}

void Catalog::unname(RegionRecord region, Edit& edit) {
  region.replaced = region.is_unlinked = true;
  edit[region_key(region.info.id)] =
      region.info.kind == RegionKind::kSealed ? std::optional(pack(region)) : std::nullopt;
}

bool Catalog::unlink(const Lineage& lineage, Edit& edit) const {
  const RegionRecord* source = latest(lineage);
  if (source == nullptr) return false;
  unname(*source, edit);
  move_grants(source->tenant, {{source->spec.name, ""}}, edit);
  move_versions({source->as_lineage()}, edit);
  return true;
}

bool Catalog::move_grants(TenantId owner, const NextNames& names, Edit& edit) const {
  end_grants(owner, names, edit);
  std::map<std::string_view, std::map<TenantId, Permission>> entries;
  for (const RegionGrant& grant : tenant(owner).grants) {
    if (tenants_.contains(grant.grantee)) entries[grant.region][grant.grantee] = grant.permission;
  }
  auto& on_all = entries[kEveryRegion];
  std::set<TenantId> losers;
  for (const auto& [old_name, name] : names) {
    // What follows the region also binds the versions that it replaces.
    const bool replaces = named(owner, name) != nullptr || !earlier_versions(owner, name).empty();
    auto on_old = entries[old_name];
    // Without its own entry, a copy is left with its source's exceptions.
    const RegionRecord* moved = named(owner, old_name);
    if (moved != nullptr && moved->spec.like.region != 0) {
      for (const auto& [grantee, given] : on_old) losers.insert(grantee);
    }
    auto on_new = entries[name];
    for (const auto& [grantee, given] : on_old) on_new.try_emplace(grantee, on_all[grantee]);
    for (const auto& [grantee, there] : on_new) {
      const Permission before = on_old.try_emplace(grantee, on_all[grantee]).first->second;
      if (there < before || (replaces && before < there && before < on_all[grantee]))
        losers.insert(grantee);
    }
  }
  if (!losers.empty()) count_lost_grants(losers, edit);
  return !losers.empty();
}

}  // namespace ff
