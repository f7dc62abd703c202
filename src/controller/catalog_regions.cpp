// The catalog's rules for regions and their names.
#include "base/pack.h"
#include "base/size.h"
#include "controller/capacity.h"
#include "controller/catalog_keys.h"
#include "controller/names.h"

namespace ff {
namespace {

Lineage lineage_of(const RegionRecord& region) {
  return {region.tenant, region.spec.name, region.lineage};
}

std::string format_blocks(std::uint64_t blocks) { return format_size(blocks * kBlockBytes); }

std::vector<ShardId> shards_led_by(ServerId server, const ClusterMap& map) {
  std::vector<ShardId> shards;
  for (std::size_t id = 0; id < map.shards.size(); ++id) {
    if (map.shards[id].primary == server) shards.push_back(static_cast<ShardId>(id));
  }
  return shards;
}

}  // namespace

const RegionRecord& Catalog::region(TenantId owner, const std::string& name) const {
  check_region_name(name);
  const RegionRecord* found = named(owner, name);
  if (found == nullptr) fail(FF_NOT_FOUND, "there is no region '{}'", name);
  return *found;
}

const RegionRecord* Catalog::named(TenantId owner, const std::string& name) const {
  const auto found = region_names_.find({owner, name});
  return found == region_names_.end() ? nullptr : &regions_.at(found->second);
}

RegionInfo Catalog::open(TenantId tenant_id, const std::string& name) const {
  const std::size_t slash = name.rfind('/');
  const std::string own_name = tenant(tenant_id).name;
  const std::string owner_name = slash == std::string::npos ? own_name : name.substr(0, slash);
  const std::string region_name = name.substr(slash + 1);
  if (owner_name == own_name) return region(tenant_id, region_name).info;

  check_tenant_name(owner_name);
  check_region_name(region_name);
  const auto owner = tenant_names_.find(owner_name);
  const Permission allowed = owner == tenant_names_.end()
                                 ? Permission::kNone
                                 : permission(tenant_id, owner->second, region_name);
  // The answer is the same whether or not the tenant and the region exist.
  if (allowed == Permission::kNone) {
    fail(FF_DENIED, "tenant '{}' has no grant for region '{}'", own_name, name);
  }
  return as_seen_by(tenant_id, region(owner->second, region_name));
}

Permission Catalog::permission(TenantId tenant_id, TenantId owner, const std::string& name) const {
  if (tenant_id == owner) return Permission::kWrite;
  const RegionGrant* best = nullptr;
  for (const RegionGrant& grant : tenant(owner).grants) {
    const bool fits = grant.region == name || (!best && grant.region == kEveryRegion);
    if (grant.grantee == tenant_id && fits) best = &grant;
  }
  return best ? best->permission : Permission::kNone;
}

RegionInfo Catalog::reopen(TenantId tenant_id, const JobRef& job, FullRegionId id) const {
  const std::string& own_name = tenant(tenant_id).name;
  const auto found = regions_.find(static_cast<RegionId>(id));
  if (found == regions_.end() || found->second.info.full_id() != id || is_orphan(found->second)) {
    fail(FF_NOT_FOUND, "the region has been deleted");
  }
  const RegionRecord& region = found->second;
  const Permission allowed = permission(tenant_id, region.tenant, region.spec.name);
  const bool is_own = region.tenant == tenant_id && region.creator == job;
  if (region.published ? allowed == Permission::kNone : !is_own) {
    fail(FF_DENIED, "tenant '{}' has no grant for the region", own_name);
  }
  return as_seen_by(tenant_id, region);
}

std::vector<ListedRegion> Catalog::list(TenantId owner, const std::string& after,
                                        std::size_t bytes) const {
  constexpr std::size_t kBytesBesideName = 16;
  std::ignore = tenant(owner);
  std::vector<ListedRegion> listed;
  for (auto entry = region_names_.upper_bound({owner, after});
       entry != region_names_.end() && entry->first.first == owner; ++entry) {
    const RegionRecord& region = regions_.at(entry->second);
    const std::size_t needed = region.spec.name.size() + kBytesBesideName;
    if (needed > bytes) break;
    bytes -= needed;
    listed.push_back({region.spec.name, region.info.size_bytes, region.info.kind});
  }
  return listed;
}

Lineage Catalog::resolve_own(TenantId tenant_id, const std::string& name) const {
  const RegionRecord& region = regions_.at(open(tenant_id, name).id);
  if (region.tenant != tenant_id) fail(FF_DENIED, "only its owner can delete '{}'", name);
  return lineage_of(region);
}

const RegionRecord* Catalog::latest(const Lineage& lineage) const {
  const RegionRecord* region = named(lineage.owner, lineage.name);
  return region != nullptr && region->lineage == lineage.first ? region : nullptr;
}

bool Catalog::is_orphan(const RegionRecord& region) const {
  const auto agent = agents_.find(region.creator.node);
  const bool is_rolled_back =
      !region.published && agent != agents_.end() && region.info.id < agent->second.deleted_below;
  return is_rolled_back || !tenants_.contains(region.tenant) ||
         (region.replaced && latest(lineage_of(region)) == nullptr);
}

RegionInfo Catalog::create(RegionRecord draft, const ClusterMap& map, Edit& edit) const {
  if (const auto done = requests_.find(draft.request); done != requests_.end()) {
    return regions_.at(done->second).info;
  }
  NewRegion& spec = draft.spec;
  if (const std::string own = tenant(draft.tenant).name + "/"; spec.name.starts_with(own)) {
    spec.name.erase(0, own.size());
  }
  if (spec.kind > RegionKind::kPrivate) fail(FF_INVALID, "there is no such kind of region");
  if (spec.kind != RegionKind::kPrivate || !spec.name.empty()) check_region_name(spec.name);
  if (!region_names_.contains({draft.tenant, spec.name})) check_new_name("region", spec.name);
  if (spec.block_bytes <= kBlockBytes / 2 || spec.block_bytes > kBlockBytes) {
    fail(FF_INVALID, "a block holds from {} to {} of a region's bytes", kBlockBytes / 2 + 1,
         kBlockBytes);
  }
  if (spec.first_block_bytes == 0 || spec.first_block_bytes > kBlockBytes) {
    fail(FF_INVALID, "the first block holds from 1 to {} of a region's bytes", kBlockBytes);
  }
  const ByteLayout layout(spec.block_bytes, spec.first_block_bytes);
  if (const std::uint64_t most = layout.start_of(kMaxRegionBlocks); spec.size_bytes > most) {
    fail(FF_LIMIT, "a region holds {} at most", format_size(most));
  }
  if (spec.kind != RegionKind::kPrivate) require_free_name(draft);

  Counters counters = counters_;
  draft.info = {counters.next_region++, spec.size_bytes, spec.kind, true};
  draft.info.key = key_of(draft);
  draft.info.block_bytes = spec.block_bytes;
  draft.info.first_block_bytes = spec.first_block_bytes;
  admit(draft, map);
  if (spec.pinned_server != kNoServer) {
    draft.info.shards = shards_led_by(spec.pinned_server, map);
    if (draft.info.shards.empty()) fail(FF_INVALID, "server {} leads no shard", spec.pinned_server);
  }
  ServerShares shares(map);
  for (const auto& [id, other] : regions_) shares.add(other.info);
  shares.place(draft.info);
  edit[region_key(draft.info.id)] = pack(draft);
  edit[std::string(kCountersKey)] = pack(counters);
  return draft.info;
}

void Catalog::require_free_name(const RegionRecord& region) const {
  if (!region.spec.replace && region_names_.contains({region.tenant, region.spec.name})) {
    fail(FF_EXISTS, "region '{}' exists", region.spec.name);
  }
}

void Catalog::admit(const RegionRecord& region, const ClusterMap& map) const {
  const TenantRecord& owner = tenant(region.tenant);
  const Holdings held = holdings(owner.id);
  if (held.regions >= kMaxRegionsPerTenant || regions_.size() >= kMaxRegions) {
    fail(FF_LIMIT, "a tenant has {} regions at most, and a cluster {}", kMaxRegionsPerTenant,
         kMaxRegions);
  }
  if (region.info.id == std::numeric_limits<RegionId>::max()) {
    fail(FF_LIMIT, "the cluster has used up its region ids");
  }
  const std::uint64_t blocks = region.info.blocks();
  if (owner.quota_bytes != 0 && (held.blocks + blocks) * kBlockBytes > owner.quota_bytes) {
    fail(FF_FULL, "{} would take tenant '{}' past its quota: it uses {} of {}",
         format_blocks(blocks), owner.name, format_blocks(held.blocks),
         format_size(owner.quota_bytes));
  }
  const std::uint64_t room = room_blocks(map);
  const std::uint64_t free = room - std::min(room, reserved_blocks_);
  if (blocks <= free) return;
  ClusterMap mended = map;
  for (ServerEntry& server : mended.servers) server.up = server.incarnation != 0;
  if (reserved_blocks_ + blocks <= room_blocks(mended)) {
    fail(FF_UNAVAILABLE, "servers are down, and the rest have no room for the region");
  }
  fail(FF_FULL, "the cluster is full: the region needs {}, and {} is free", format_blocks(blocks),
       format_blocks(free));
}

RegionInfo Catalog::publish(const JobRef& job, RegionId id, Epoch map_epoch, Edit& edit) const {
  const auto found = regions_.find(id);
  if (found == regions_.end() || found->second.creator != job) {
    fail(FF_NOT_FOUND, "the region has been deleted");
  }
  RegionRecord region = found->second;
  if (region.published) return region.info;
  if (region.info.kind == RegionKind::kPrivate) {
    fail(FF_INVALID, "a private region can't be published");
  }
  require_free_name(region);
  region.lineage = id;
  if (const RegionRecord* present = named(region.tenant, region.spec.name)) {
    RegionRecord old = *present;
    old.replaced = true;
    region.lineage = old.lineage;
    edit[region_key(old.info.id)] =
        holders_.contains(old.info.id) ? std::optional(pack(old)) : std::nullopt;
  }
  region.published = true;
  if (region.info.kind == RegionKind::kSealed) {
    region.info.writable = false;
    region.info.sealed_epoch = std::max<Epoch>(map_epoch, 1);
  }
  edit[region_key(id)] = pack(region);
  return region.info;
}

HiddenRegion Catalog::prolong(const JobRef& job, RegionId id, Lifetime lifetime, Edit& edit) const {
  const auto found = regions_.find(id);
  if (found == regions_.end() || found->second.creator != job) {
    fail(FF_NOT_FOUND, "the region has been deleted");
  }
  RegionRecord region = found->second;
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
  const auto found = regions_.find(id);
  if (found != regions_.end() && !found->second.published && found->second.creator == job &&
      found->second.lifetime <= ended) {
    remove(id, edit);
  }
}

void Catalog::remove(RegionId id, Edit& edit) const {
  const auto found = regions_.find(id);
  if (found == regions_.end()) return;
  const RegionRecord& region = found->second;
  edit[region_key(id)].reset();
  if (!region.published || region.replaced || !tenants_.contains(region.tenant)) return;
  for (const auto& [other_id, other] : regions_) {
    const bool is_its_version =
        other.replaced && other.tenant == region.tenant && other.spec.name == region.spec.name;
    if (is_its_version && edit.size() < kMaxEdit - 1) edit[region_key(other_id)].reset();
  }
  end_grants(region, edit);
}

void Catalog::remove(const Lineage& lineage, Edit& edit) const {
  if (const RegionRecord* region = latest(lineage)) remove(region->info.id, edit);
}

// Nobody gains a right to a later region of the same name. So the grants on the name end, but for
// those that give less than a grant on all regions would.
void Catalog::end_grants(const RegionRecord& region, Edit& edit) const {
  TenantRecord owner = tenant(region.tenant);
  std::map<TenantId, Permission> on_all;
  for (const RegionGrant& grant : owner.grants) {
    if (grant.region == kEveryRegion) on_all[grant.grantee] = grant.permission;
  }
  const auto ends = [&](const RegionGrant& grant) {
    return grant.region == region.spec.name && grant.permission >= on_all[grant.grantee];
  };
  if (std::erase_if(owner.grants, ends) > 0) update_tenant(owner, edit);
}

}  // namespace ff
