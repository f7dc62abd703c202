#include "controller/catalog.h"

#include "base/pack.h"
#include "base/size.h"
#include "controller/capacity.h"
#include "controller/names.h"

namespace ff {
namespace {

constexpr std::string_view kCountersKey = "counters";
constexpr std::uint32_t kMaxIncarnation = (1 << 24) - 1;

std::string tenant_key(TenantId id) { return fmt::format("tenant/{}", id); }
std::string region_key(RegionId id) { return fmt::format("region/{}", id); }
std::string agent_key(NodeId id) { return fmt::format("agent/{}", id); }
std::string holds_key(NodeId id) { return fmt::format("holds/{}", id); }

// The request's id is random, and every release has stored it.
std::uint32_t key_of(const RegionRecord& region) {
  return static_cast<std::uint32_t>(region.request >> 32);
}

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

// Records arrive in any order, so a key may already belong to a newer one.
template <typename Index>
void unindex(Index& index, const typename Index::key_type& key, std::uint32_t id) {
  const auto entry = index.find(key);
  if (entry != index.end() && entry->second == id) index.erase(entry);
}

}  // namespace

void Catalog::apply(const std::string& key, const std::optional<std::string>& value) {
  const auto id = [&] {
    return static_cast<std::uint32_t>(std::stoul(key.substr(key.find('/') + 1)));
  };
  if (key.starts_with("tenant/")) {
    apply_tenant(id(), value);
  } else if (key.starts_with("region/")) {
    apply_region(id(), value);
  } else if (key.starts_with("agent/")) {
    agents_[static_cast<NodeId>(id())] = value ? unpack<AgentRecord>(*value) : AgentRecord{};
  } else if (key.starts_with("holds/")) {
    apply_holds(static_cast<NodeId>(id()), value);
  } else if (key == kCountersKey) {
    counters_ = value ? unpack<Counters>(*value) : Counters{};
  }
}

void Catalog::apply_tenant(TenantId id, const std::optional<std::string>& value) {
  if (const auto old = tenants_.extract(id)) {
    unindex(tenant_names_, old.mapped().name, id);
    unindex(credentials_, old.mapped().credential_hash, id);
  }
  if (!value) return;
  const TenantRecord& added = tenants_[id] = unpack<TenantRecord>(*value);
  tenant_names_[added.name] = id;
  credentials_[added.credential_hash] = id;
}

void Catalog::apply_region(RegionId id, const std::optional<std::string>& value) {
  if (const auto old = regions_.extract(id)) {
    const RegionRecord& region = old.mapped();
    unindex(region_names_, {region.tenant, region.spec.name}, id);
    unindex(requests_, region.request, id);
    reserved_blocks_ -= region.info.blocks();
    Holdings& held = holdings_[region.tenant];
    held.blocks -= region.info.blocks();
    if (--held.regions == 0) holdings_.erase(region.tenant);
  }
  if (!value) return;
  RegionRecord& region = regions_[id] = unpack<RegionRecord>(*value);
  region.info.key = key_of(region);
  if (region.published && !region.replaced) region_names_[{region.tenant, region.spec.name}] = id;
  requests_[region.request] = id;
  reserved_blocks_ += region.info.blocks();
  holdings_[region.tenant].blocks += region.info.blocks();
  ++holdings_[region.tenant].regions;
}

void Catalog::apply_holds(NodeId node, const std::optional<std::string>& value) {
  if (const auto old = holds_.extract(node)) {
    for (const RegionId id : old.mapped().regions) {
      if (--holders_[id] == 0) holders_.erase(id);
    }
  }
  if (!value) return;
  const HoldRecord& record = holds_[node] = unpack<HoldRecord>(*value);
  for (const RegionId id : record.regions) ++holders_[id];
}

// ---- Tenants ----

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

Catalog::Holdings Catalog::holdings(TenantId tenant) const {
  const auto found = holdings_.find(tenant);
  return found == holdings_.end() ? Holdings{} : found->second;
}

std::uint64_t Catalog::used_bytes(TenantId tenant) const {
  return holdings(tenant).blocks * kBlockBytes;
}

void Catalog::add_tenant(TenantRecord tenant, Edit& edit) const {
  check_tenant_name(tenant.name);
  if (credentials_.contains(tenant.credential_hash)) return;
  if (tenant_names_.contains(tenant.name)) fail(FF_EXISTS, "tenant '{}' exists", tenant.name);
  check_new_name("tenant", tenant.name);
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
  edit[tenant_key(tenant.id)] = pack(tenant);
}

void Catalog::remove_tenant(TenantId tenant, Edit& edit) { edit[tenant_key(tenant)].reset(); }

void Catalog::grant(const TenantRecord& owner, const RegionGrant& grant, Edit& edit) const {
  if (grant.grantee == owner.id) return;
  const bool revoking = grant.permission == Permission::kNone;
  if (grant.region != kEveryRegion) std::ignore = region(owner.id, grant.region);
  TenantRecord changed = owner;
  std::erase_if(changed.grants, [&](const RegionGrant& old) {
    const bool covered = old.region == grant.region || (revoking && grant.region == kEveryRegion);
    return !tenants_.contains(old.grantee) || (old.grantee == grant.grantee && covered);
  });
  // A grant that names the region overrides one on all of them, so a refusal is recorded too.
  if (!revoking || grant.region != kEveryRegion) changed.grants.push_back(grant);
  if (changed.grants.size() > kMaxGrantsPerTenant) {
    fail(FF_LIMIT, "a tenant gives {} grants at most", kMaxGrantsPerTenant);
  }
  update_tenant(changed, edit);
  if (grant.permission != Permission::kWrite) note_revocation(edit);
}

void Catalog::note_revocation(Edit& edit) const {
  Counters counters = counters_;
  ++counters.revocations;
  edit[std::string(kCountersKey)] = pack(counters);
}

std::optional<std::vector<Permission>> Catalog::rights(const std::string& credential_hash,
                                                       const std::vector<RegionId>& regions) const {
  if (!credentials_.contains(credential_hash)) return std::nullopt;
  const TenantId asker = credentials_.at(credential_hash);
  std::vector<Permission> allowed;
  for (const RegionId id : regions) {
    // A deletion reaches the job with the map, and gives another error.
    const auto found = regions_.find(id);
    const bool is_deleted = found == regions_.end() || is_orphan(found->second);
    allowed.push_back(is_deleted
                          ? Permission::kWrite
                          : permission(asker, found->second.tenant, found->second.spec.name));
  }
  return allowed;
}

// ---- Regions ----

const RegionRecord& Catalog::region(TenantId owner, const std::string& name) const {
  check_region_name(name);
  const auto found = region_names_.find({owner, name});
  if (found == region_names_.end()) fail(FF_NOT_FOUND, "there is no region '{}'", name);
  return regions_.at(found->second);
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
  RegionInfo info = region(owner->second, region_name).info;
  info.writable &= allowed == Permission::kWrite;
  return info;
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
  RegionInfo info = region.info;
  info.writable &= allowed == Permission::kWrite;
  return info;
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
  const auto named = region_names_.find({lineage.owner, lineage.name});
  if (named == region_names_.end()) return nullptr;
  const RegionRecord& region = regions_.at(named->second);
  return region.lineage == lineage.first ? &region : nullptr;
}

bool Catalog::is_orphan(const RegionRecord& region) const {
  return !tenants_.contains(region.tenant) ||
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
  if (const std::uint64_t most = kMaxRegionBlocks * spec.block_bytes; spec.size_bytes > most) {
    fail(FF_LIMIT, "a region holds {} at most", format_size(most));
  }
  if (spec.kind != RegionKind::kPrivate) require_free_name(draft);

  Counters counters = counters_;
  draft.info = {counters.next_region++, spec.size_bytes, spec.kind, true};
  draft.info.key = key_of(draft);
  draft.info.block_bytes = spec.block_bytes;
  admit(draft, map);
  if (spec.pinned_server != kNoServer) {
    draft.info.shards = shards_led_by(spec.pinned_server, map);
    if (draft.info.shards.empty()) fail(FF_INVALID, "server {} leads no shard", spec.pinned_server);
  }
  ServerShares shares(map);
  for (const auto& [id, other] : regions_) shares.add(other.info);
  shares.require_room(draft.info);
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
  if (const auto named = region_names_.find({region.tenant, region.spec.name});
      named != region_names_.end()) {
    RegionRecord old = regions_.at(named->second);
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

void Catalog::discard(const JobRef& job, RegionId id, Edit& edit) const {
  const auto found = regions_.find(id);
  if (found != regions_.end() && !found->second.published && found->second.creator == job) {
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

// ---- Agents ----

std::uint32_t Catalog::incarnation(NodeId node) const {
  const auto found = agents_.find(node);
  return found == agents_.end() ? 0 : found->second.incarnation;
}

bool Catalog::register_agent(const AgentRecord& agent, Edit& edit) const {
  if (agent.incarnation <= incarnation(agent.node)) {
    return agents_.contains(agent.node) && agents_.at(agent.node).request == agent.request;
  }
  if (agent.incarnation > kMaxIncarnation) {
    fail(FF_LIMIT, "node {} has started too often: give it another id", agent.node);
  }
  edit[agent_key(agent.node)] = pack(agent);
  return true;
}

void Catalog::require_current(NodeId node, std::uint32_t incarnation) const {
  if (incarnation != this->incarnation(node)) {
    fail(FF_UNAVAILABLE, "another agent has taken over node {}", node);
  }
}

std::vector<HiddenRegion> Catalog::hidden_regions(NodeId node) const {
  std::vector<HiddenRegion> found;
  for (const auto& [id, region] : regions_) {
    if (region.published || region.creator.node != node) continue;
    found.push_back({region.info.full_id(), region.creator, region.spec.owner});
  }
  return found;
}

void Catalog::hold(const HoldRecord& record, Edit& edit) const {
  require_current(record.node, record.incarnation);
  const auto old = holds_.find(record.node);
  if (old == holds_.end() || std::tie(old->second.incarnation, old->second.sequence) <
                                 std::tie(record.incarnation, record.sequence)) {
    store_holds(record, edit);
  }
}

void Catalog::lapse_holds(NodeId node, std::uint32_t incarnation, Edit& edit) const {
  if (incarnation != this->incarnation(node) || !holds_.contains(node)) return;
  HoldRecord record = holds_.at(node);
  if (std::erase_if(record.regions, [&](RegionId id) { return is_replaced(id); }) > 0)
    store_holds(record, edit);
}

void Catalog::store_holds(const HoldRecord& record, Edit& edit) const {
  edit[holds_key(record.node)] = pack(record);
  if (!holds_.contains(record.node)) return;
  const std::set kept(record.regions.begin(), record.regions.end());
  for (const RegionId id : holds_.at(record.node).regions) {
    const bool was_last = !kept.contains(id) && holders_.at(id) == 1;
    if (was_last && is_replaced(id) && edit.size() < kMaxEdit) {
      remove(id, edit);
    }
  }
}

void Catalog::sweep_orphans(Edit& edit) const {
  for (const auto& [id, region] : regions_) {
    const bool is_doomed = is_orphan(region) || (region.replaced && !holders_.contains(id));
    if (is_doomed && edit.size() < kMaxEdit) remove(id, edit);
  }
}

// ---- The catalog's part of the map ----

std::vector<TenantWeight> Catalog::weights() const {
  std::vector<TenantWeight> listed;
  for (const auto& [id, tenant] : tenants_) {
    if (tenant.weight != 1) listed.push_back({id, tenant.weight});
  }
  return listed;
}

bool Catalog::is_reflected_in(const ClusterMap& map) const {
  // Ids start at 1 and regions never come back, so it is enough to count the deleted ones.
  const std::size_t deleted = counters_.next_region - 1 - regions_.size();
  const std::size_t known = std::max<RegionId>(map.region_horizon, 1) - 1 - map.live_regions.size();
  return deleted == known && map.revocations == counters_.revocations && map.weights == weights();
}

void Catalog::reflect_in(ClusterMap& map) const {
  map.weights = weights();
  map.revocations = counters_.revocations;
  map.region_horizon = counters_.next_region;
  map.live_regions.clear();
  for (const auto& [id, region] : regions_) map.live_regions.push_back(id);
  for (ShardConfig& shard : map.shards) {
    if (shard.reset_epoch == map.epoch) shard.lost_below = counters_.next_region;
  }
}

}  // namespace ff
