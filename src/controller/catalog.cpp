#include "controller/catalog.h"

#include "base/pack.h"
#include "controller/catalog_keys.h"
#include "protocol/checkpoint_names.h"

namespace ff {
namespace {

// Records arrive in any order, so a key may already belong to a newer one.
template <typename Index>
void erase_entry(Index& index, const typename Index::key_type& key,
                 typename Index::mapped_type record) {
  const auto entry = index.find(key);
  if (entry != index.end() && entry->second == record) index.erase(entry);
}

}  // namespace

Catalog::Catalog(const Catalog& other)
    : counters_(other.counters_),
      receipts_(other.receipts_),
      intent_(other.intent_),
      lost_grants_(other.lost_grants_) {
  for (const auto& [node, agent] : other.agents_) apply_agent(node, pack(agent));
  for (const auto& [key, name] : other.granted_names_) apply_granted_name(key, name);
  for (const auto& [id, tenant] : other.tenants_) apply_tenant(id, pack(tenant));
  for (const auto& [id, region] : other.regions_) apply_region(id, pack(region));
  for (const auto& [node, holds] : other.holds_) apply_holds(node, pack(holds));
  moves_ = other.moves_;
  lagging_ = other.lagging_;
  for (const auto& [number, id] : lagging_) regions_.at(id).lags_since = number;
}

void Catalog::apply(const std::string& key, const std::optional<std::string>& value) {
  const auto id = [&] {
    return static_cast<std::uint32_t>(std::stoul(key.substr(key.find('/') + 1)));
  };
  if (key.starts_with("tenant/")) {
    apply_tenant(id(), value);
  } else if (key.starts_with("region/")) {
    apply_region(id(), value);
  } else if (key.starts_with("agent/")) {
    apply_agent(static_cast<NodeId>(id()), value);
  } else if (key.starts_with("holds/")) {
    apply_holds(static_cast<NodeId>(id()), value);
  } else if (key == kCountersKey) {
    counters_ = value ? unpack<Counters>(*value) : Counters{};
  } else if (key.starts_with("granted/")) {
    apply_granted_name({id(), std::stoul(key.substr(key.rfind('/') + 1))}, value);
  } else if (key == kLostGrantsKey) {
    lost_grants_ = value ? unpack<TenantCounts>(*value) : TenantCounts{};
  } else if (key.starts_with(Receipts::kKeyPrefix)) {
    receipts_.apply(id(), value);
  } else if (key.starts_with(kMovePrefix)) {
    apply_move(std::stoull(key.substr(kMovePrefix.size())), value);
  } else if (key == kIntentKey) {
    intent_ = value ? std::optional(unpack<Intent>(*value)) : std::nullopt;
  }
}

void Catalog::apply_granted_name(NameKey key, const std::optional<std::string>& value) {
  if (!value) {
    granted_names_.erase(key);
    loose_names_.erase(key);
  } else if (granted_names_.insert_or_assign(key, *value).second) {
    loose_names_.insert(key);
  }
}

void Catalog::apply_tenant(TenantId id, const std::optional<std::string>& value) {
  if (const auto old = tenants_.extract(id)) {
    erase_entry(tenant_names_, old.mapped().name, id);
    erase_entry(credentials_, old.mapped().credential_hash, id);
    for (const RegionGrant& grant : old.mapped().grants) {
      if (const NameKey key{id, grant.name_number}; granted_names_.contains(key))
        loose_names_.insert(key);
    }
  }
  if (!value) return;
  TenantRecord& added = tenants_[id] = unpack<TenantRecord>(*value);
  for (RegionGrant& grant : added.grants) {
    const auto name = granted_names_.find({id, grant.name_number});
    if (name == granted_names_.end()) continue;
    grant.region = name->second;
    loose_names_.erase(name->first);
  }
  tenant_names_[added.name] = id;
  credentials_[added.credential_hash] = id;
}

void Catalog::apply_region(RegionId id, const std::optional<std::string>& value) {
  if (const auto old = regions_.extract(id)) unindex(old.mapped());
  if (!value) return;
  RegionRecord& region = regions_[id] = unpack<RegionRecord>(*value);
  region.info.key = key_of(region);
  for (auto move = moves_.upper_bound(region.named_at); move != moves_.end(); ++move) {
    if (is_moved_by(region, move->first, move->second))
      follow_move(region, move->first, move->second);
  }
  index(region);
}

void Catalog::index(const RegionRecord& region) {
  const RegionId id = region.info.id;
  const std::string& name = region.spec.name;
  if (!region.published) {
    hidden_[region.creator.node].insert(id);
  } else if (region.replaced) {
    versions_.emplace(region.tenant, name, id);
    review_version(id);
  } else {
    region_names_.erase({region.tenant, name});  // Its key would point into another record.
    region_names_[{region.tenant, name}] = &region;
    if (number_after(kWholeMarkPrefix, std::string_view(name).substr(name.rfind('/') + 1)))
      whole_marks_.emplace(region.tenant, id);
    for (const RegionId version : earlier_versions(region.tenant, name)) review_version(version);
  }
  if (const RegionId table = region.info.state_of; table != 0) {
    optimizer_states_.emplace(table, id);
    if (!regions_.contains(table)) loose_states_.insert(id);
  }
  for (const RegionId state : optimizer_states(id)) loose_states_.erase(state);
  if (region.lags_since != 0) lagging_.emplace(region.lags_since, id);
  requests_[region.request] = id;
  count_room(region, 1);
  holdings_[region.tenant].regions.insert(id);
}

void Catalog::count_room(const RegionRecord& region, int sign) {
  sign > 0 ? sites_.add(region.tenant, region.info) : sites_.remove(region.tenant, region.info);
  places_ += sign * region.places();
  Holdings& held = holdings_[region.tenant];
  held.blocks += sign * std::uint64_t{region.info.blocks()};
  held.places += sign * region.places();
}

void Catalog::unindex(const RegionRecord& region) {
  const RegionId id = region.info.id;
  const std::string& name = region.spec.name;
  if (!region.published) {
    std::set<RegionId>& of_node = hidden_.at(region.creator.node);
    of_node.erase(id);
    if (of_node.empty()) hidden_.erase(region.creator.node);
  } else if (region.replaced) {
    versions_.erase({region.tenant, name, id});
    loose_versions_.erase(id);
    doubted_versions_.erase(id);
  } else {
    erase_entry(region_names_, {region.tenant, name}, &region);
    whole_marks_.erase({region.tenant, id});
    for (const RegionId version : earlier_versions(region.tenant, name)) review_version(version);
  }
  optimizer_states_.erase({region.info.state_of, id});
  loose_states_.erase(id);
  for (const RegionId state : optimizer_states(id)) loose_states_.insert(state);
  lagging_.erase({region.lags_since, id});
  erase_entry(requests_, region.request, id);
  count_room(region, -1);
  Holdings& held = holdings_.at(region.tenant);
  held.regions.erase(id);
  if (held.regions.empty()) holdings_.erase(region.tenant);
}

std::vector<RegionId> Catalog::optimizer_states(RegionId table) const {
  std::vector<RegionId> states;
  for (auto each = optimizer_states_.lower_bound({table, 0});
       each != optimizer_states_.end() && each->first == table; ++each) {
    states.push_back(each->second);
  }
  return states;
}

void Catalog::review_version(RegionId id) {
  const auto is_deleted = [&](const RegionRecord& version) {
    return !version.is_unlinked && latest(version.as_lineage()) == nullptr;
  };
  loose_versions_.erase(id);
  doubted_versions_.erase(id);
  if (!is_replaced(id)) return;
  if (is_deleted(regions_.at(id))) {
    loose_versions_.insert(id);
  } else if (!holders_.contains(id)) {
    (is_doubted(id) ? doubted_versions_ : loose_versions_).insert(id);
  }
}

void Catalog::apply_agent(NodeId node, const std::optional<std::string>& value) {
  const RegionId before = agents_[node].doubts_below;
  agents_[node] = value ? unpack<AgentRecord>(*value) : AgentRecord{};
  if (agents_[node].doubts_below == before) return;
  doubted_below_ = 0;
  for (const auto& [id, agent] : agents_)
    doubted_below_ = std::max(doubted_below_, agent.doubts_below);
  for (const auto& [owner, name, id] : versions_) review_version(id);
}

void Catalog::apply_holds(NodeId node, const std::optional<std::string>& value) {
  if (const auto old = holds_.extract(node)) {
    for (const RegionId id : old.mapped().doubted) {
      doubted_.extract(id);
      review_version(id);
    }
    for (const RegionId id : old.mapped().regions) {
      if (--holders_[id] == 0) holders_.erase(id);
      review_version(id);
    }
  }
  if (!value) return;
  const HoldRecord& record = holds_[node] = unpack<HoldRecord>(*value);
  for (const RegionId id : record.doubted) review_version(*doubted_.insert(id));
  for (const RegionId id : record.regions) {
    ++holders_[id];
    review_version(id);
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

std::vector<Takeover> Catalog::takeovers() const {
  std::vector<Takeover> listed;
  for (const auto& [node, agent] : agents_) {
    if (agent.takeover != 0) listed.push_back({node, agent.takeover});
  }
  return listed;
}

bool Catalog::are_losses_in(const ClusterMap& map) const {
  const std::size_t removed = counters_.next_tenant - 1 - tenants_.size();
  const std::size_t known = std::max<TenantId>(map.tenant_horizon, 1) - 1 - map.losses.size();
  return removed == known && std::ranges::all_of(tenants_, [&](const auto& tenant) {
           return map.losses_of(tenant.first) == losses(tenant.first);
         });
}

bool Catalog::is_reflected_in(const ClusterMap& map) const {
  return are_losses_in(map) && map.weights == weights() && map.takeovers == takeovers();
}

void Catalog::drop_needless_sizes(ClusterMap& map) const {
  std::erase_if(map.sizes_at_losses,
                [&](const SizeAtLoss& size) { return !regions_.contains(size.region); });
}

void Catalog::reflect_in(ClusterMap& map) const {
  map.weights = weights();
  map.takeovers = takeovers();
  map.tenant_horizon = counters_.next_tenant;
  map.losses.clear();
  for (const auto& [id, tenant] : tenants_) map.losses.push_back(losses(id));
  map.old_region_horizon = 0;
  map.old_regions.clear();
  map.deletions = counters_.next_region - 1 - regions_.size();  // Ids start at 1.
  drop_needless_sizes(map);
  for (ShardConfig& shard : map.shards) {
    if (shard.reset_epoch == map.epoch) shard.lost_below = counters_.next_region;
  }
}

}  // namespace ff
