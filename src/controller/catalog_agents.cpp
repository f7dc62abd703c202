// The catalog's rules for agents' starts, and the versions that their nodes hold.
#include <fmt/ranges.h>

#include "base/pack.h"
#include "base/size.h"
#include "controller/catalog_keys.h"

namespace ff {
namespace {

constexpr std::uint32_t kMaxIncarnation = (1 << 24) - 1;
constexpr std::size_t kMostHoldersBytes = 512 << 10;
constexpr std::ptrdiff_t kMostListedVersions = 90'000;

}  // namespace

std::vector<NodeId> Catalog::nodes() const {
  std::vector<NodeId> all;
  all.reserve(agents_.size());
  for (const auto& [node, agent] : agents_) {
    if (!agent.has_ended) all.push_back(node);
  }
  return all;
}

std::uint32_t Catalog::incarnation(NodeId node) const {
  const auto found = agents_.find(node);
  return found == agents_.end() ? 0 : found->second.incarnation;
}

std::optional<AgentRecord> Catalog::register_agent(AgentRecord agent, const ClusterMap& map,
                                                   Edit& edit) const {
  if (agent.incarnation <= incarnation(agent.node)) {
    const bool is_repeat =
        agents_.contains(agent.node) && agents_.at(agent.node).request == agent.request;
    return is_repeat ? std::optional(agents_.at(agent.node)) : std::nullopt;
  }
  if (agent.incarnation > kMaxIncarnation) {
    fail(FF_LIMIT, "node {} has started too often: give it another id", agent.node);
  }
  const AgentRecord last = agents_.contains(agent.node) ? agents_.at(agent.node) : AgentRecord{};
  agent.run = counters_.run;
  agent.must_wait = last.incarnation != 0 && may_serve_on(last, agent);
  agent.takeover = agent.must_wait ? agent.incarnation : last.takeover;
  agent.deleted_below = may_have_lost_writes(last, agent, map, counters_.run)
                            ? counters_.next_region
                            : last.deleted_below;
  inherit_doubts(last, agent, counters_.next_region);
  edit[agent_key(agent.node)] = pack(agent);
  return agent;
}

void Catalog::end_agent(NodeId node, std::uint32_t incarnation, Edit& edit,
                        bool holds_nothing) const {
  if (incarnation != this->incarnation(node)) return;
  AgentRecord agent = agents_.at(node);
  agent.holds_nothing = holds_nothing;
  if (!std::exchange(agent.has_ended, true)) edit[agent_key(node)] = pack(agent);
}

NodeStandings Catalog::standings() const {
  NodeStandings all;
  for (const auto& [node, agent] : agents_) {
    all.try_emplace(all.end(), node,
                    NodeStanding{agent.lease_token, !agent.has_ended, !agent.holds_nothing});
  }
  return all;
}

std::uint64_t Catalog::lease_token(NodeId node) const {
  const auto found = agents_.find(node);
  return found == agents_.end() ? 0 : found->second.lease_token;
}

void Catalog::set_lease_token(NodeId node, std::uint64_t token, Edit& edit) const {
  AgentRecord agent = agents_.at(node);
  agent.lease_token = token;
  edit[agent_key(node)] = pack(agent);
}

void Catalog::note_full_stop(Edit& edit) const {
  Counters next = counters_;
  ++next.run;
  edit[std::string(kCountersKey)] = pack(next);
}

void Catalog::require_current(NodeId node, std::uint32_t incarnation) const {
  if (incarnation != this->incarnation(node)) {
    fail(FF_UNAVAILABLE, "another agent has taken over node {}", node);
  }
}

std::vector<HiddenRegion> Catalog::hidden_regions(NodeId node) const {
  std::vector<HiddenRegion> found;
  if (!has_hidden_regions(node)) return found;
  for (const RegionId id : hidden_.at(node)) found.push_back(regions_.at(id).as_hidden());
  if (!agents_.contains(node)) return found;
  // Whoever is told of a region judges its owner, which an image's files would show as ended.
  const AgentRecord& agent = agents_.at(node);
  std::erase_if(found, [&](const HiddenRegion& region) {
    const std::string& boot = region.owner.boot;
    return !boot.empty() && boot != agent.folder.boot &&
           std::ranges::count(agent.doubted_boots, Boot{.id = boot}) != 0;
  });
  return found;
}

void Catalog::hold(const HoldRecord& record, Edit& edit) const {
  require_current(record.node, record.incarnation);
  const auto old = holds_.find(record.node);
  HoldRecord next = record;
  if (old != holds_.end()) {
    const HoldRecord& last = old->second;
    if (std::tie(next.incarnation, next.sequence) <= std::tie(last.incarnation, last.sequence))
      return;
    // An agent that has just returned lists only the versions that it knows to be replaced.
    const std::set listed(next.regions.begin(), next.regions.end());
    std::ranges::copy_if(last.doubted, std::back_inserter(next.doubted), [&](RegionId id) {
      return next.settled < last.doubted_at && is_replaced(id) && !listed.contains(id);
    });
    next.doubted_at = last.doubted_at;
  }
  edit[holds_key(next.node)] = pack(next);
}

void Catalog::lapse_holds(NodeId node, std::uint32_t incarnation, Edit& edit,
                          const std::set<RegionId>& spared) const {
  if (incarnation != this->incarnation(node) || !holds_.contains(node)) return;
  HoldRecord record = holds_.at(node);
  const auto lapses = [&](RegionId id) { return is_replaced(id) && !spared.contains(id); };
  for (Holder& holder : record.holders) std::erase_if(holder.regions, lapses);
  if (std::erase_if(record.regions, lapses) > 0) edit[holds_key(record.node)] = pack(record);
}

void Catalog::doubt_holds(NodeId node, std::uint32_t incarnation, std::set<RegionId> versions,
                          Edit& edit, Sequence commit) const {
  if (incarnation != this->incarnation(node) || versions.empty()) return;
  HoldRecord record = holds_.contains(node) ? holds_.at(node) : HoldRecord{node};
  const auto is_listed = [&](RegionId id) { return versions.contains(id); };
  for (Holder& holder : record.holders) std::erase_if(holder.regions, is_listed);
  std::erase_if(record.regions, is_listed);
  for (const RegionId id : record.doubted) {
    if (is_replaced(id)) versions.insert(id);
  }
  record.doubted_at = commit;
  record.doubted.assign(versions.begin(), versions.end());
  put_holds(std::move(record), edit);
}

// It must fit in a commit. The host's file still says who has which versions, and one number can
// doubt any number of them.
void Catalog::put_holds(HoldRecord record, Edit& edit) const {
  if (pack(record.holders).size() > kMostHoldersBytes) record.holders.clear();
  AgentRecord agent = agents_.at(record.node);
  for (std::vector<RegionId>* ids : {&record.regions, &record.doubted}) {
    if (std::ssize(*ids) <= kMostListedVersions) continue;
    const auto kept = ids->end() - kMostListedVersions;
    add_doubt(agent, agent.folder, *kept);
    edit[agent_key(agent.node)] = pack(agent);
    ids->erase(ids->begin(), kept);
  }
  edit[holds_key(record.node)] = pack(record);
}

bool Catalog::is_doubted(RegionId version) const {
  return version < doubted_below_ || doubted_.contains(version);
}

std::set<RegionId> Catalog::doubted_versions(const LeaseBook& leases) const {
  std::set<RegionId> versions = unreadable_versions();
  versions.insert(doubted_versions_.begin(), doubted_versions_.end());
  std::erase_if(versions, [&](RegionId id) { return !is_doubted(id) || leases.may_be_held(id); });
  return versions;
}

std::vector<NodeId> Catalog::nodes_doubting(const std::set<RegionId>& versions) const {
  std::vector<NodeId> nodes;
  if (versions.empty()) return nodes;
  const auto is_listed = [&](RegionId id) { return versions.contains(id); };
  for (const auto& [node, agent] : agents_) {
    if (*versions.begin() < agent.doubts_below ||
        (holds_.contains(node) && std::ranges::any_of(holds_.at(node).doubted, is_listed)))
      nodes.push_back(node);
  }
  return nodes;
}

std::string Catalog::advice_on_doubts(TenantId owner, const LeaseBook& leases) const {
  std::set<RegionId> versions = doubted_versions(leases);
  std::erase_if(versions,
                [&](RegionId id) { return owner != 0 && regions_.at(id).tenant != owner; });
  if (versions.empty()) return "";
  std::uint64_t blocks = 0;
  for (const RegionId id : versions) blocks += regions_.at(id).info.blocks();
  const std::vector<NodeId> nodes = nodes_doubting(versions);
  return fmt::format(
      "Replaced versions take {} because programs on node{} {} may have them open. If none has, an "
      "operator frees them with `fairfetch region delete --kept-for {}`",
      format_size(blocks * kBlockBytes), nodes.size() == 1 ? "" : "s", fmt::join(nodes, ", "),
      fmt::join(nodes, " "));
}

std::size_t Catalog::remove_doubted(const std::set<NodeId>& nodes, Edit& edit,
                                    const LeaseBook& leases) const {
  for (const NodeId node : nodes) {
    if (!agents_.contains(node))
      fail(FF_NOT_FOUND, "no node {} has ever joined this cluster", node);
  }
  std::set<RegionId> versions = doubted_versions(leases);
  for (const auto& [node, agent] : agents_) {
    if (nodes.contains(node)) continue;
    versions.erase(versions.begin(), versions.lower_bound(agent.doubts_below));
    if (!holds_.contains(node)) continue;
    for (const RegionId id : holds_.at(node).doubted) versions.erase(id);
  }
  std::size_t count = 0;
  for (auto id = versions.begin(); id != versions.end() && edit.size() < kMaxEdit; ++id, ++count)
    remove(*id, edit);
  return count;
}

bool Catalog::has_undecided_room(TenantId owner) const {
  const auto is_undecided = [&](RegionId id) {
    const RegionRecord& region = regions_.at(id);
    const NewRegion& spec = region.spec;
    const bool is_plain = spec.kind == RegionKind::kShared && !spec.hidden && !spec.replace;
    return (owner == 0 || region.tenant == owner) && (region.published || is_plain);
  };
  return std::ranges::any_of(loose_versions_, is_undecided) ||
         std::ranges::any_of(hidden_, [&](const auto& node) {
           return std::ranges::any_of(node.second, is_undecided);
         });
}

void Catalog::add_holds(NodeId node, std::uint32_t incarnation, const std::vector<Holder>& holders,
                        Edit& edit) const {
  require_current(node, incarnation);
  if (holders.empty()) return;
  HoldRecord record = holds_.contains(node) ? holds_.at(node) : HoldRecord{node};
  record.incarnation = incarnation;
  record.sequence = UINT64_MAX;  // A record that the agent sent may still be on its way.
  for (const Holder& holder : holders) {
    record.holders.push_back(holder);
    record.regions.insert(record.regions.end(), holder.regions.begin(), holder.regions.end());
  }
  record.regions = ids_in(runs_of(record.regions));
  put_holds(std::move(record), edit);
}

std::set<RegionId> Catalog::unreadable_versions() const {
  std::set<RegionId> wanted;
  std::set<RegionId> unreadable;
  for (const auto& [node, record] : holds_) {
    std::set<RegionId> denied;
    for (const Holder& holder : record.holders) {
      for (const RegionId id : holder.regions) {
        if (!is_replaced(id)) continue;
        const RegionRecord& region = regions_.at(id);
        const bool may_read = !is_orphan(region) && tenants_.contains(holder.tenant) &&
                              permission(holder.tenant, region) != Permission::kNone;
        (may_read ? wanted : denied).insert(id);
      }
    }
    for (const RegionId id : record.regions) {
      if (is_replaced(id)) (denied.contains(id) ? unreadable : wanted).insert(id);
    }
  }
  for (const RegionId id : wanted) unreadable.erase(id);
  return unreadable;
}

void Catalog::sweep_orphans(Edit& edit, const LeaseBook& leases) const {
  const auto sweep = [&](const std::set<RegionId>& ids, RegionId below) {
    for (auto id = ids.begin(); id != ids.end() && *id < below && edit.size() < kMaxEdit; ++id) {
      remove(*id, edit);
    }
  };
  for (auto id = loose_versions_.begin(); id != loose_versions_.end() && edit.size() < kMaxEdit;
       ++id) {
    if (!leases.may_be_held(*id) || is_orphan(regions_.at(*id))) remove(*id, edit);
  }
  sweep(loose_states_, next_region());
  for (const auto& [node, ids] : hidden_) {
    if (agents_.contains(node)) sweep(ids, agents_.at(node).deleted_below);
  }
  for (const auto& [owner, held] : holdings_) {
    if (!tenants_.contains(owner)) sweep(held.regions, next_region());
  }
  for (auto key = loose_names_.begin(); key != loose_names_.end() && edit.size() < kMaxEdit;
       ++key) {
    edit[granted_name_key(key->first, key->second)].reset();
  }
}

}  // namespace ff
