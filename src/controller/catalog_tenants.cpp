// The catalog's rules for tenants and their grants.
#include "base/pack.h"
#include "controller/catalog_keys.h"
#include "controller/names.h"

namespace ff {
namespace {

// A folder's marker is a region of its own, whose narrowing would pass for the whole folder's.
void require_no_more_below(const RegionGrant& folder, const TenantRecord& owner) {
  for (const RegionGrant& old : owner.grants) {
    const bool is_below = old.region.starts_with(folder.region) && !old.region.ends_with('/');
    if (old.grantee == folder.grantee && old.permission > folder.permission &&
        (is_below || old.region == kEveryRegion)) {
      fail(FF_INVALID,
           "nothing has changed: '{}' is a folder, and its files would keep the right that the "
           "grant on '{}' gives. Name each file in place of the folder, or '*'",
           folder.region, old.region);
    }
  }
}

// A table's snapshots follow its exception, whichever came first. The latest are changed first, and
// Catalog::permission covers any that don't fit in the edit.
void pass_to_snapshots(const Catalog& catalog, const RegionRecord& table,
                       const std::set<RegionId>& candidates, const RegionGrant& grant, Edit& edit) {
  if (table.info.kind != RegionKind::kShared) return;
  for (auto id = candidates.rbegin(); id != candidates.rend() && *id > table.info.id; ++id) {
    const RegionRecord& found = catalog.regions().at(*id);
    if (found.spec.like.region != table.info.full_id() || found.info.state_of != 0 ||
        found.info.kind != RegionKind::kSealed) {
      continue;
    }
    const auto old = std::ranges::find(found.withheld, grant.grantee, &Withholding::grantee);
    const Permission most = old != found.withheld.end() ? old->most : Permission::kWrite;
    if (most == grant.permission || edit.size() >= Catalog::kMaxEdit) continue;
    RegionRecord copy = found;
    std::erase_if(copy.withheld, [&](const auto& each) { return each.grantee == grant.grantee; });
    if (grant.permission != Permission::kWrite)
      copy.withheld.push_back({grant.grantee, grant.permission});
    edit[region_key(*id)] = pack(copy);
  }
}

}  // namespace

bool may_take_a_right(const TenantRecord& owner, const RegionGrant& grant) {
  if (grant.permission != Permission::kRead) return grant.permission == Permission::kNone;
  return std::ranges::any_of(owner.grants, [&](const RegionGrant& old) {
    return old.grantee == grant.grantee &&
           (old.region == grant.region || old.region == kEveryRegion);
  });
}

const TenantRecord& Catalog::tenant(TenantId id) const {
  const auto found = tenants_.find(id);
  if (found == tenants_.end()) fail(FF_DENIED, "the tenant has been removed");
  return found->second;
}

const TenantRecord& Catalog::tenant(const std::string& name) const {
  check_tenant_name(name);
  const auto found = tenant_names_.find(name);
  if (found == tenant_names_.end()) fail(FF_NOT_FOUND, "there is no tenant '{}'", name);
  return tenant(found->second);
}

const TenantRecord& Catalog::authenticate(const std::string& credential_hash) const {
  const auto found = credentials_.find(credential_hash);
  if (found == credentials_.end()) fail(FF_DENIED, "no tenant has this credential");
  return tenant(found->second);
}

const Catalog::Holdings& Catalog::holdings(TenantId tenant) const {
  static const Holdings none;
  const auto found = holdings_.find(tenant);
  return found == holdings_.end() ? none : found->second;
}

std::uint64_t Catalog::used_bytes(TenantId tenant) const {
  return holdings(tenant).blocks * kBlockBytes;
}

void Catalog::add_tenant(TenantRecord tenant, Edit& edit) const {
  check_tenant_name(tenant.name);
  if (credentials_.contains(tenant.credential_hash)) return;
  if (tenant_names_.contains(tenant.name)) fail(FF_EXISTS, "tenant '{}' exists", tenant.name);
  check_new_name("tenant", tenant.name);
  check_parts("tenant", tenant.name, /*may_be_a_folder=*/false);
  require_hiding_nothing(tenant);
  if (tenants_.size() >= kMaxTenants)
    fail(FF_LIMIT, "a cluster has {} tenants at most", kMaxTenants);
  Counters counters = counters_;
  tenant.id = counters.next_tenant++;
  update_tenant(tenant, edit);
  edit[std::string(kCountersKey)] = pack(counters);
}

void Catalog::update_tenant(const TenantRecord& tenant, Edit& edit) {
  if (!(tenant.weight >= kMinWeight && tenant.weight <= kMaxWeight)) {
    fail(FF_INVALID, "a weight must be from {} to {}", kMinWeight, kMaxWeight);
  }
  TenantRecord stored = tenant;
  for (RegionGrant& grant : stored.grants) {
    if (grant.name_number != 0) grant.region.clear();
  }
  edit[tenant_key(tenant.id)] = pack(stored);
}

bool Catalog::has_outlasted_region(TenantId owner, const RegionGrant& grant) const {
  return grant.region != kEveryRegion && named(owner, grant.region) == nullptr;
}

bool Catalog::is_spent(TenantId owner, const RegionGrant& grant) const {
  return grant.has_followed && has_outlasted_region(owner, grant) &&
         earlier_versions(owner, grant.region).empty();
}

// Long names move out, the newest first. A record of format 4 has all its names within, and sheds a
// few with each change.
void Catalog::fit_grants(TenantRecord& owner, Edit& edit) const {
  if (owner.grants.size() > kMaxGrantsPerTenant) {
    fail(FF_LIMIT,
         "nothing has changed: a tenant has {} grants and revocations at most. {} of these are of "
         "deleted regions: to drop one, grant that name what '*' grants. Revoking '*' always works",
         kMaxGrantsPerTenant, std::ranges::count_if(owner.grants, [&](const RegionGrant& grant) {
           return has_outlasted_region(owner.id, grant);
         }));
  }
  constexpr std::size_t kOtherKeys =
      4;  // The owner's, the lost grants', an intent's and a receipt's.
  constexpr std::size_t kMostBytesWithin = 48;
  const auto end = granted_names_.upper_bound({owner.id, UINT32_MAX});
  const bool has_any = end != granted_names_.begin() && std::prev(end)->first.first == owner.id;
  std::uint32_t number = has_any ? std::prev(end)->first.second : 0;
  for (auto grant = owner.grants.rbegin(); grant != owner.grants.rend(); ++grant) {
    if (grant->name_number != 0 || grant->region.size() <= kMostBytesWithin) continue;
    if (const auto newer = grant.base();
        newer != owner.grants.end() && newer->region == grant->region) {
      grant->name_number = newer->name_number;
      continue;
    }
    if (edit.size() + kOtherKeys >= kMaxEdit) return;
    grant->name_number = ++number;
    edit[granted_name_key(owner.id, number)] = grant->region;
  }
}

void Catalog::remove_tenant(TenantId tenant, Edit& edit) { edit[tenant_key(tenant)].reset(); }

void Catalog::grant(const TenantRecord& owner, const RegionGrant& grant, Edit& edit) const {
  const bool revoking = grant.permission == Permission::kNone;
  if (grant.grantee == owner.id) {
    if (revoking) fail(FF_INVALID, "tenant '{}' is the owner, and keeps every right", owner.name);
    return;
  }
  const Permission present = permission(grant.grantee, owner.id, grant.region);
  if ((revoking || grant.permission < present) && grant.region.ends_with('/')) {
    const RegionRecord* marker = named(owner.id, grant.region);
    if (marker == nullptr || marker->info.size_bytes == 0) require_no_more_below(grant, owner);
  }
  if (grant.permission > present) require_in_sight(owner, grant.grantee);
  const auto find = [&](std::string_view name) {
    return std::ranges::find_if(owner.grants, [&](const RegionGrant& old) {
      return old.grantee == grant.grantee && old.region == name;
    });
  };
  const bool has_outlasted = has_outlasted_region(owner.id, grant);
  // An entry that has outlasted its region can still be changed.
  if (has_outlasted && find(grant.region) == owner.grants.end()) {
    std::ignore = region(owner.id, grant.region);
  }
  TenantRecord changed = owner;
  std::erase_if(changed.grants, [&](const RegionGrant& old) {
    const bool covered = old.region == grant.region || (revoking && grant.region == kEveryRegion);
    return !tenants_.contains(old.grantee) || is_spent(owner.id, old) ||
           (old.grantee == grant.grantee && covered);
  });
  // A grant that names the region overrides one on all of them, so a refusal is recorded too.
  const auto on_all = find(kEveryRegion);
  const bool is_kept = has_outlasted
                           ? on_all != owner.grants.end() && grant.permission < on_all->permission
                           : !revoking || grant.region != kEveryRegion;
  if (is_kept) changed.grants.push_back(grant);
  fit_grants(changed, edit);
  update_tenant(changed, edit);
  if (may_take_a_right(owner, grant)) count_lost_grants({grant.grantee}, edit);
  if (const RegionRecord* table = named(owner.id, grant.region))
    pass_to_snapshots(*this, *table, holdings(owner.id).regions, grant, edit);
}

void Catalog::count_lost_grants(const std::set<TenantId>& grantees, Edit& edit) const {
  TenantCounts counts = lost_grants_;
  counts.keep_only(tenants_);
  for (const TenantId grantee : grantees) counts.raise(grantee);
  edit[std::string(kLostGrantsKey)] = pack(counts);
}

TenantLosses Catalog::losses(TenantId tenant_id) const {
  const TenantRecord& loser = tenant(tenant_id);
  return {loser.id, loser.lost_credentials, loser.lost_grants + lost_grants_.of(loser.id)};
}

RegionInfo Catalog::as_seen_by(TenantId tenant_id, const RegionRecord& region) const {
  RegionInfo info = region.info;
  info.has_others_states = has_others_states(tenant_id, region);
  if (tenant_id == region.tenant) return info;
  const bool may_write = permission(tenant_id, region) == Permission::kWrite;
  info.writable &= may_write;
  info.grant = GrantSeen{losses(tenant_id).grants, may_write};
  return info;
}

}  // namespace ff
