// The catalog's rules for agents' starts, and the versions that their nodes hold.
#include "base/pack.h"
#include "controller/catalog_keys.h"

namespace ff {
namespace {

constexpr std::uint32_t kMaxIncarnation = (1 << 24) - 1;

}  // namespace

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

}  // namespace ff
