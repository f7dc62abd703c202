// The catalog's rules for the life of a region.
#include "base/pack.h"
#include "base/size.h"
#include "controller/catalog_keys.h"

namespace ff {
namespace {

std::string format_blocks(std::uint64_t blocks) { return format_size(blocks * kBlockBytes); }

bool has_room_for_states(const NewRegion& table) {
  const InlineStates& states = table.inline_states;
  return table.first_block_bytes == kBlockBytes && table.block_bytes % states.row_bytes == 0 &&
         states.state_bytes != 0 &&
         table.block_bytes + states.bytes_per_block(table.block_bytes) <= kBlockBytes;
}

void check_size(const ByteLayout& layout, std::uint64_t size_bytes) {
  if (const std::uint64_t most = layout.start_of(kMaxRegionBlocks); size_bytes > most) {
    fail(FF_LIMIT, "a region holds {} at most", format_size(most));
  }
}

bool is_plain_file(const RegionRecord& region) {
  const NewRegion& spec = region.spec;
  return spec.kind == RegionKind::kSealed && spec.like.region == 0 &&
         spec.pinned_server == kNoServer;
}

// The one that decides, or null.
const RegionGrant* grant_on(const std::string& name, TenantId grantee, const TenantRecord& owner) {
  const RegionGrant* best = nullptr;
  for (const RegionGrant& grant : owner.grants) {
    const bool fits = grant.region == name || (!best && grant.region == kEveryRegion);
    if (grant.grantee == grantee && fits) best = &grant;
  }
  return best;
}

// The grants have their new names. False if nothing changes.
bool follow(std::vector<RegionGrant> grants, TenantRecord& owner) {
  if (grants.empty()) return false;
  std::ranges::stable_sort(grants, {}, &RegionGrant::region);  // Neighbours share a long name.
  std::map<std::pair<std::string, TenantId>, std::size_t> places;
  for (std::size_t at = 0; at < owner.grants.size(); ++at)
    places[{owner.grants[at].region, owner.grants[at].grantee}] = at;
  bool has_changed = false;
  for (const RegionGrant& grant : grants) {
    const auto [place, is_new] =
        places.try_emplace({grant.region, grant.grantee}, owner.grants.size());
    if (is_new) owner.grants.push_back(grant);
    RegionGrant& there = owner.grants[place->second];
    const bool narrows = there.has_followed && grant.permission < there.permission;
    if (narrows) there.permission = grant.permission;
    has_changed |= is_new || narrows;
  }
  return has_changed;
}

}  // namespace

Permission Catalog::permission(TenantId tenant_id, TenantId owner, const std::string& name) const {
  if (tenant_id == owner) return Permission::kWrite;
  if (const RegionRecord* region = named(owner, name)) return permission(tenant_id, *region);
  const RegionGrant* best = grant_on(name, tenant_id, tenant(owner));
  return best != nullptr ? best->permission : Permission::kNone;
}

// An optimizer's state is part of its table, so a grant on all regions gives no more of it.
Permission Catalog::permission(TenantId tenant_id, const RegionRecord& region) const {
  if (tenant_id == region.tenant) return Permission::kWrite;
  const auto table = regions_.find(region.info.state_of);
  const bool is_state = table != regions_.end() && table->second.tenant == region.tenant;
  Permission allowed = Permission::kWrite;
  for (const RegionRecord* each : {&region, is_state ? &table->second : &region}) {
    const RegionGrant* best = grant_on(each->spec.name, tenant_id, tenant(region.tenant));
    allowed = std::min(allowed, best != nullptr ? best->permission : Permission::kNone);
    if (best == nullptr || best->region != kEveryRegion) break;
    const auto exception = std::ranges::find(each->withheld, tenant_id, &Withholding::grantee);
    if (exception != each->withheld.end()) allowed = std::min(allowed, exception->most);
    const auto source = regions_.find(static_cast<RegionId>(each->spec.like.region));
    if (each->info.kind != RegionKind::kSealed || source == regions_.end() ||
        source->second.tenant != region.tenant || source->second.info.kind != RegionKind::kShared) {
      continue;
    }
    const RegionGrant* on_source =
        grant_on(source->second.spec.name, tenant_id, tenant(region.tenant));
    allowed = std::min(allowed, on_source->permission);  // There is one on all regions.
  }
  return allowed;
}

// A state, and a state's copy, follow their tables instead.
std::vector<Withholding> Catalog::withheld_from_copy(const RegionRecord& draft) const {
  const auto found = regions_.find(static_cast<RegionId>(draft.spec.like.region));
  if (found == regions_.end() || found->second.tenant != draft.tenant || draft.info.state_of != 0) {
    return {};
  }
  const RegionRecord& source = found->second;
  std::map<TenantId, Permission> exceptions;
  for (const auto& [grantee, most] : source.withheld) exceptions[grantee] = most;
  for (const RegionGrant& grant : tenant(draft.tenant).grants) {
    if (grant.region == source.spec.name) exceptions[grant.grantee] = grant.permission;
  }
  std::vector<Withholding> withheld;
  for (const auto& [grantee, most] : exceptions) {
    if (most != Permission::kWrite && tenants_.contains(grantee))
      withheld.push_back({grantee, most});
  }
  return withheld;
}

RegionInfo Catalog::reopen(TenantId tenant_id, const JobRef& job, FullRegionId id) const {
  const std::string& own_name = tenant(tenant_id).name;
  const auto found = regions_.find(static_cast<RegionId>(id));
  if (found == regions_.end() || found->second.info.full_id() != id || is_orphan(found->second)) {
    fail(FF_NOT_FOUND, "the region has been deleted");
  }
  const RegionRecord& region = found->second;
  if (!region.published && authorship(tenant_id, job, region.info.id) == Authorship::kAnothers) {
    fail(FF_DENIED, "tenant '{}' has no grant for the region", own_name);
  }
  require_readable(tenant_id, region.info.id);
  return as_seen_by(tenant_id, region);
}

Authorship Catalog::authorship(TenantId tenant_id, const JobRef& job, RegionId id) const {
  const RegionRecord* made = made_by(job, id);
  if (made == nullptr || made->tenant != tenant_id) return Authorship::kAnothers;
  return made->published ? Authorship::kPublished : Authorship::kHidden;
}

void Catalog::require_readable(TenantId tenant_id, RegionId id) const {
  const auto found = regions_.find(id);
  if (found == regions_.end() || is_orphan(found->second)) {
    fail(FF_NOT_FOUND, "the region has been deleted");
  }
  const RegionRecord& region = found->second;
  if (permission(tenant_id, region) == Permission::kNone) {
    fail(FF_DENIED, "tenant '{}' has no grant for the region", tenant(tenant_id).name);
  }
}

bool Catalog::is_orphan(const RegionRecord& region) const {
  const auto agent = agents_.find(region.creator.node);
  const bool is_rolled_back =
      !region.published && agent != agents_.end() && region.info.id < agent->second.deleted_below;
  return is_rolled_back || !tenants_.contains(region.tenant) ||
         loose_states_.contains(region.info.id) ||
         (region.replaced && !region.is_unlinked && latest(region.as_lineage()) == nullptr);
}

RegionInfo Catalog::create(RegionRecord draft, const ClusterMap& map, Edit& edit) const {
  if (const auto done = requests_.find(draft.request); done != requests_.end()) {
    return regions_.at(done->second).info;
  }
  NewRegion& spec = draft.spec;
  if (spec.kind > RegionKind::kPrivate) fail(FF_INVALID, "there is no such kind of region");
  if (spec.kind != RegionKind::kPrivate || !spec.name.empty())
    spec.name = new_name(draft.tenant, spec.name);
  const std::size_t least_bytes =
      spec.like.region != 0 || spec.inline_states ? 1 : kBlockBytes / 2 + 1;
  if (spec.block_bytes < least_bytes || spec.block_bytes > kBlockBytes) {
    fail(FF_INVALID, "a block holds from {} to {} of a region's bytes", least_bytes, kBlockBytes);
  }
  if (spec.first_block_bytes == 0 || spec.first_block_bytes > kBlockBytes) {
    fail(FF_INVALID, "the first block holds from 1 to {} of a region's bytes", kBlockBytes);
  }
  if (spec.inline_states && spec.like.state_of == 0 && !has_room_for_states(spec)) {
    fail(FF_INVALID, "the blocks have no room for the states of their rows");
  }
  check_size({spec.block_bytes, spec.first_block_bytes}, spec.size_bytes);
  if (spec.kind != RegionKind::kPrivate) require_free_name(draft);

  if (const auto agent = agents_.find(draft.creator.node); agent != agents_.end())
    spec.machine = agent->second.folder.machine;
  Counters counters = counters_;
  draft.info = {take_region_id(draft.tenant, counters), spec.size_bytes, spec.kind, true};
  draft.info.key = key_of(draft);
  draft.info.block_bytes = spec.block_bytes;
  draft.info.first_block_bytes = spec.first_block_bytes;
  draft.info.inline_states = spec.inline_states;
  take_room(draft, map, edit);
  draft.withheld = withheld_from_copy(draft);
  edit[region_key(draft.info.id)] = pack(draft);
  edit[std::string(kCountersKey)] = pack(counters);
  return draft.info;
}

// Ids are never reused. Of their second half, a tenant takes no more than it leaves to the others.
// The last are kept for those that have taken few, so no number of tenants can take them all.
RegionId Catalog::take_region_id(TenantId owner, Counters& counters) const {
  constexpr RegionId kOwnIds = 1 << 16;
  const std::uint64_t taken = counters.late_ids.of(owner);
  const RegionId left = std::numeric_limits<RegionId>::max() - counters.next_region;
  if (left == 0) fail(FF_LIMIT, "the cluster has used up its region ids");
  if (taken >= left || (taken >= kOwnIds && left <= (kMaxTenants + 1) * kOwnIds)) {
    fail(FF_LIMIT, "tenant '{}' has used up its share of the cluster's region ids",
         tenant(owner).name);
  }
  counters.late_ids.keep_only(tenants_);
  if (left < counters.next_region) counters.late_ids.raise(owner);
  return counters.next_region++;
}

// Room that a job has been given is never asked for again, since others may have the rest by now.
void Catalog::take_room(RegionRecord& draft, const ClusterMap& map, Edit& edit) const {
  const RegionRecord* old = made_by(draft.creator, draft.spec.in_place_of);
  const bool inherits = old != nullptr && !old->published && old->tenant == draft.tenant &&
                        is_plain_file(*old) && is_plain_file(draft);
  const std::size_t places = inherits ? old->places() : 0;
  const std::uint64_t blocks = inherits ? old->info.blocks() : 0;
  const bool fits = inherits && draft.info.blocks() <= blocks;
  if (draft.places() > places) require_places(draft.tenant, draft.places() - places);
  if (!fits) require_quota(draft.tenant, draft.info.blocks() - blocks);
  try {
    place(draft, map);
  } catch (const Error&) {
    if (!fits) throw;
    draft.info.stretches = old->info.stretches;
    draft.info.hashed_shards = old->info.hashed_shards;
  }
  if (inherits) remove(old->info.id, edit);
}

void Catalog::place(RegionRecord& draft, const ClusterMap& map) const {
  const NewRegion& spec = draft.spec;
  if (spec.like.region == 0) {
    return sites_.place(draft.tenant, draft.info, {spec.min_servers, spec.pinned_server}, map);
  }
  const RegionInfo model = reopen(draft.tenant, draft.creator, spec.like.region);
  RegionInfo& info = draft.info;
  if (spec.like.state_of != 0) {
    info.state_of = reopen(draft.tenant, draft.creator, spec.like.state_of).id;
  }
  info.extents = spec.like.extents.value_or(model.extents);
  if (!info.extents.is_sound()) {
    fail(FF_INVALID, "an extent has from 1 to {} blocks", Extents::kMostBlocks);
  }
  sites_.place_like(model, info, std::exchange(info.size_bytes, 0), map);
}

void Catalog::require_free_name(const RegionRecord& region) const {
  if (!region.spec.replace && region_names_.contains({region.tenant, region.spec.name})) {
    fail(FF_EXISTS, "region '{}' exists", region.spec.name);
  }
  require_hiding_nothing(region);
}

void Catalog::require_places(TenantId owner, std::size_t places) const {
  const std::size_t own = holdings(owner).places + places;
  if (own > kMaxRegionsPerTenant)
    throw TooManyRegions(fmt::format("a tenant has {} regions at most", kMaxRegionsPerTenant));
  if (own > kOwnRegionsPerTenant && places_ + places > kMaxRegions) {
    throw TooManyRegions(
        fmt::format("the cluster has {} regions, so only a tenant with under {} may make more",
                    kMaxRegions, kOwnRegionsPerTenant));
  }
}

void Catalog::require_quota(TenantId owner_id, std::uint64_t blocks) const {
  const TenantRecord& owner = tenant(owner_id);
  const Holdings& held = holdings(owner_id);
  if (blocks == 0) return;  // A tenant that is over its quota still takes locks on the mount.
  if (owner.quota_bytes != 0 && (held.blocks + blocks) * kBlockBytes > owner.quota_bytes) {
    throw OverQuota(fmt::format("{} would take tenant '{}' past its quota: it uses {} of {}",
                                format_blocks(blocks), owner.name, format_blocks(held.blocks),
                                format_size(owner.quota_bytes)));
  }
}

const RegionRecord* Catalog::made_by(const JobRef& job, RegionId id) const {
  const auto found = regions_.find(id);
  return found != regions_.end() && found->second.creator == job ? &found->second : nullptr;
}

RegionInfo Catalog::publish(const JobRef& job, RegionId id, Epoch map_epoch, Edit& edit,
                            std::optional<FullRegionId> predecessor, Nanos wall_time) const {
  const RegionRecord* made = made_by(job, id);
  if (made == nullptr) fail(FF_NOT_FOUND, "the region has been deleted");
  RegionRecord region = *made;
  if (region.published) return region.info;
  if (region.info.kind == RegionKind::kPrivate) {
    fail(FF_INVALID, "a private region can't be published");
  }
  const RegionRecord* present = named(region.tenant, region.spec.name);
  if (predecessor && *predecessor != (present != nullptr ? present->info.full_id() : 0)) {
    fail(FF_EXISTS, "'{}' has another version than the one to be replaced", region.spec.name);
  }
  require_free_name(region);
  if (const RegionRecord* old = named(region.tenant, region.spec.name))
    require_as_safe(region, *old);
  return give_name(std::move(region), map_epoch, wall_time, edit);
}

RegionInfo Catalog::give_name(RegionRecord region, Epoch map_epoch, Nanos wall_time,
                              Edit& edit) const {
  const RegionRecord* replaced = named(region.tenant, region.spec.name);
  region.info.first_version = replaced != nullptr ? replaced->info.file_id() : 0;
  region.info.published_at = wall_time;
  take_name(region, edit);
  region.spec.owner = {};  // No process owns it any more, and this is most of its record.
  region.spec.machine = 0;
  region.published = true;
  seal(region, map_epoch, edit);
  edit[region_key(region.info.id)] = pack(region);
  return region.info;
}

RegionInfo Catalog::grow(TenantId tenant_id, const JobRef& job, FullRegionId id,
                         std::uint64_t size_bytes, const ClusterMap& map, Edit& edit) const {
  RegionRecord region = regions_.at(reopen(tenant_id, job, id).id);
  RegionInfo& info = region.info;
  if (region.tenant != tenant_id) fail(FF_DENIED, "only its owner can make a region grow");
  if (info.sealed_epoch != 0) fail(FF_READ_ONLY, "a sealed region can't grow");
  if (size_bytes <= info.size_bytes) return info;
  check_size(info.layout(), size_bytes);
  require_quota(tenant_id, info.layout().blocks_for(size_bytes) - info.blocks());
  if (info.state_of != 0) {
    sites_.place_like(regions_.at(info.state_of).info, info, size_bytes, map);
  } else if (info.extents == Extents{}) {
    sites_.grow(tenant_id, info, size_bytes, map);
  } else {
    fail(FF_INVALID, "an optimizer's state grows only with its table");
  }
  if (info.kind != RegionKind::kPrivate) require_hiding_nothing(region);
  edit[region_key(info.id)] = pack(region);
  return info;
}

void Catalog::set_time(TenantId tenant_id, FullRegionId id, Nanos modified_at, Edit& edit) const {
  const auto found = regions_.find(static_cast<RegionId>(id));
  if (found == regions_.end() || found->second.info.full_id() != id) return;
  RegionRecord region = found->second;
  if (region.tenant != tenant_id) fail(FF_DENIED, "only its owner can set a region's time");
  if (region.info.sealed_epoch == 0) fail(FF_INVALID, "only a sealed region keeps a time");
  if (!region.published || region.replaced || region.info.modified_at == modified_at) return;
  region.info.modified_at = modified_at;
  edit[region_key(region.info.id)] = pack(region);
}

HiddenRegion Catalog::prolong(const JobRef& job, RegionId id, Lifetime lifetime, Edit& edit) const {
  const RegionRecord* made = made_by(job, id);
  if (made == nullptr) fail(FF_NOT_FOUND, "the region has been deleted");
  RegionRecord region = *made;
  if (region.info.kind != RegionKind::kPrivate || lifetime > Lifetime::kJob) {
    fail(FF_INVALID, "only a private region can be prolonged, to the end of its job at most");
  }
  if (lifetime > region.lifetime) {
    region.lifetime = lifetime;
    edit[region_key(id)] = pack(region);
  }
  return region.as_hidden();
}

void Catalog::discard(const JobRef& job, RegionId id, Edit& edit, Lifetime ended) const {
  const RegionRecord* made = made_by(job, id);
  if (made != nullptr && !made->published && made->lifetime <= ended) remove(id, edit);
}

void Catalog::remove(RegionId id, Edit& edit) const {
  const auto found = regions_.find(id);
  if (found == regions_.end()) return;
  const RegionRecord& region = found->second;
  edit[region_key(id)].reset();
  for (const RegionId state : optimizer_states(id)) {  // Any that don't fit are swept.
    if (edit.size() < kMaxEdit - 1) edit[region_key(state)].reset();
  }
  if (!region.published || region.replaced || !tenants_.contains(region.tenant)) return;
  for (const RegionId version : earlier_versions(region.tenant, region.spec.name)) {
    if (edit.size() < kMaxEdit - 1 && !regions_.at(version).is_unlinked)
      edit[region_key(version)].reset();
  }
  end_grants(region.tenant, {{region.spec.name, ""}}, edit);
}

bool Catalog::remove(const Lineage& lineage, Edit& edit) const {
  const RegionRecord* region = latest(lineage);
  if (region != nullptr) remove(region->info.id, edit);
  return region != nullptr;
}

// Nobody gains a right to a later region of the same name. So the grants on the name end, but for
// those that give less than a grant on all regions would. Those also follow the region to its next
// name, unless an operator has given that an entry for the grantee.
void Catalog::end_grants(TenantId owner_id, const NextNames& names, Edit& edit) const {
  TenantRecord owner = tenant(owner_id);
  std::map<TenantId, Permission> on_all;
  for (const RegionGrant& grant : owner.grants) {
    if (grant.region == kEveryRegion) on_all[grant.grantee] = grant.permission;
  }
  const auto ends = [&](const RegionGrant& grant) {
    return is_spent(owner.id, grant) ||
           (names.contains(grant.region) && grant.permission >= on_all[grant.grantee]);
  };
  bool has_changed = std::erase_if(owner.grants, ends) > 0;
  std::vector<RegionGrant> lasting;
  for (const RegionGrant& grant : owner.grants) {
    const auto next = names.find(grant.region);
    if (next != names.end() && !next->second.empty() && tenants_.contains(grant.grantee))
      lasting.push_back({next->second, grant.grantee, grant.permission, 0, /*has_followed=*/true});
  }
  has_changed |= follow(std::move(lasting), owner);
  if (!has_changed) return;
  if (!names.empty() && !names.begin()->second.empty()) fit_grants(owner, edit);
  update_tenant(owner, edit);
}

}  // namespace ff
