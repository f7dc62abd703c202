#include "controller/catalog.h"

#include "base/pack.h"
#include "controller/catalog_keys.h"

namespace ff {
namespace {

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

// ---- The catalog's part of the map ----

std::vector<TenantWeight> Catalog::weights() const {
  std::vector<TenantWeight> listed;
  for (const auto& [id, tenant] : tenants_) {
    if (tenant.weight != 1) listed.push_back({id, tenant.weight});
  }
  return listed;
}

bool Catalog::are_losses_in(const ClusterMap& map) const {
  const std::size_t removed = counters_.next_tenant - 1 - tenants_.size();
  const std::size_t known = std::max<TenantId>(map.tenant_horizon, 1) - 1 - map.losses.size();
  return removed == known && std::ranges::all_of(tenants_, [&](const auto& tenant) {
           return map.losses_of(tenant.first) == tenant.second.losses();
         });
}

bool Catalog::is_reflected_in(const ClusterMap& map) const {
  // Ids start at 1 and regions never come back, so it is enough to count the deleted ones.
  const std::size_t deleted = counters_.next_region - 1 - regions_.size();
  const std::size_t known = std::max<RegionId>(map.region_horizon, 1) - 1 - map.live_regions.size();
  return deleted == known && are_losses_in(map) && map.weights == weights();
}

void Catalog::reflect_in(ClusterMap& map) const {
  map.weights = weights();
  map.tenant_horizon = counters_.next_tenant;
  map.losses.clear();
  for (const auto& [id, tenant] : tenants_) map.losses.push_back(tenant.losses());
  map.region_horizon = counters_.next_region;
  map.live_regions.clear();
  for (const auto& [id, region] : regions_) map.live_regions.push_back(id);
  for (ShardConfig& shard : map.shards) {
    if (shard.reset_epoch == map.epoch) shard.lost_below = counters_.next_region;
  }
}

}  // namespace ff
