#include "controller_daemon/reaper.h"

#include <spdlog/spdlog.h>

#include <charconv>
#include <nlohmann/json.hpp>

#include "admin/admin_client.h"
#include "base/clock.h"
#include "base/error.h"
#include "base/parallel.h"
#include "daemon/life_sign.h"
#include "protocol/permit.h"

namespace ff {

namespace {

constexpr std::size_t kAskers = 8;
constexpr Nanos kLongestStepInLeases = 4;

// An agent calls itself "agent 3".
std::optional<NodeId> node_named(std::string_view peer) {
  constexpr std::string_view kAgent = "agent ";
  if (!peer.starts_with(kAgent)) return std::nullopt;
  peer.remove_prefix(kAgent.size());
  NodeId node = 0;
  const bool is_number = std::from_chars(peer.begin(), peer.end(), node).ec == std::errc{};
  return is_number ? std::optional(node) : std::nullopt;
}

std::set<RegionId> unsettled_versions(const Ledger::State& state, NodeId node) {
  std::set<RegionId> versions;
  for (const RegionId id : state.catalog.replaced_versions()) {
    if (state.leases->may_hold(node, id)) versions.insert(id);
  }
  return versions;
}

std::set<RegionId> still_held(const std::vector<Holder>& holders, const Roll& roll) {
  std::set<RegionId> spared;
  for (const auto& [tenant, process, regions] : holders) {
    for (const RegionId id : regions) {
      if (std::set processes{process}; roll.is_held(tenant, id, processes)) spared.insert(id);
    }
  }
  return spared;
}

}  // namespace

bool Reaper::look(Nanos now) {
  // A controller saw nothing while it was paused.
  const Nanos step = std::min(now - std::exchange(last_look_, now),
                              kLongestStepInLeases * config_.timing.lease_ns);
  const Times ended_before = std::exchange(ended_for_, {});
  const Times unlinked_before = std::exchange(unlinked_for_, {});
  const auto has_lasted = [&](const Start& agent, const Times& before, Times& times) {
    times[agent] = before.contains(agent) ? before.at(agent) + step : 0;
    return times[agent] >= config_.reap_after_ns;
  };
  // A controller that is cut off itself knows nothing about links.
  const bool hears_well = hearing_.hears_most_servers();
  bool has_asked = false;
  std::optional<std::set<NodeId>> elsewhere;
  const auto may_be_linked = [&](NodeId node) {
    if (!std::exchange(has_asked, true)) elsewhere = linked_elsewhere();
    return !elsewhere || elsewhere->contains(node) || hearing_.is_linked(node);
  };
  note_deaths(now);
  bool changed = reap_unreadable(step);
  for (const Start& agent : silent_agents()) {
    const auto& [node, incarnation] = agent;
    const Stake stake = stake_of(node);
    const Life life = LifeSign::of(config_.directory, node, incarnation);
    const auto settle = [&] { return stake.is_unsettled && answer_for(agent.first); };
    if (life == Life::kEnded) {
      changed |= stake.is_unsettled && settle_for(agent);
      if (has_lasted(agent, ended_before, ended_for_)) changed |= reap_dead(agent, stake);
    } else if (life == Life::kAlive && stake.is_absent) {
      changed |= settle();
    } else if (hears_well && (stake.is_absent || (stake.has_replaced && !may_be_linked(node))) &&
               has_lasted(agent, unlinked_before, unlinked_for_) && stake.has_replaced) {
      changed |= life == Life::kAlive ? settle() : doubt_silent(agent, stake, may_be_linked(node));
    }
  }
  note_returns(elsewhere.value_or(std::set<NodeId>{}));
  return changed;
}

// Without its leases an agent lists what it has open, and then stores its holds anew.
void Reaper::note_returns(const std::set<NodeId>& linked_elsewhere) {
  std::erase_if(unseen_from_, [&](const auto& entry) {
    const NodeId node = entry.first.first;
    const auto end_leases = [&](const Catalog& catalog, Edit& edit) {
      catalog.set_lease_token(node, 0, edit);
    };
    return (hearing_.is_linked(node) || linked_elsewhere.contains(node)) && !is_absent(node) &&
           reap(fmt::format("agent {} is back: asking what it holds", node), end_leases);
  });
}

void Reaper::note_deaths(Nanos now) {
  std::vector<Start> agents;
  ledger_.peek([&](const Ledger::State& state) {
    for (const NodeId node : state.catalog.nodes()) {
      agents.emplace_back(node, state.catalog.incarnation(node));
    }
  });
  const Times before = std::exchange(dead_since_, {});
  for (const Start& agent : agents) {
    if (hearing_.is_linked(agent.first) ||
        LifeSign::of(config_.directory, agent.first, agent.second) != Life::kEnded) {
      continue;
    }
    dead_since_[agent] = before.contains(agent) ? before.at(agent) : clock_now();
    if (now - dead_since_[agent] < kPermitNs) continue;
    reap(fmt::format("agent {} is dead: no command waits for it", agent.first),
         [&](const Catalog& catalog, Edit& edit) {
           catalog.end_agent(agent.first, agent.second, edit);
         });
  }
}

// Not at once: their readers are first to be told that they are denied.
bool Reaper::reap_unreadable(Nanos step) {
  const auto before = std::exchange(unreadable_for_, {});
  std::set<RegionId> due;
  ledger_.peek([&](const Ledger::State& state) {
    for (const RegionId id : state.catalog.unreadable_versions()) {
      unreadable_for_[id] = before.contains(id) ? before.at(id) + step : 0;
      if (unreadable_for_[id] >= config_.reap_after_ns) due.insert(id);
    }
  });
  const auto remove = [&](const Catalog& catalog, Edit& edit) {
    for (const RegionId id : catalog.unreadable_versions()) {
      // Another node may have it open, and not have said so.
      if (catalog.is_doubted(id) || ledger_.feed()->leases.may_be_held(id)) continue;
      if (due.contains(id) && edit.size() < Catalog::kMaxEdit) catalog.remove(id, edit);
    }
  };
  return !due.empty() &&
         reap("deleting replaced regions whose readers have lost their grants", remove);
}

// Its programs may live on, and wait for the next agent however long that takes.
bool Reaper::reap_dead(const Start& agent, const Stake& stake) try {
  if (!stake.has_private && !stake.has_replaced) return false;
  const Roll roll(config_.directory, agent.first);
  std::vector<HiddenRegion> left;
  std::vector<Holder> holders;
  std::set<RegionId> listed;
  ledger_.peek([&](const Ledger::State& state) {
    // A later start's regions may not be on the roll yet.
    if (state.catalog.incarnation(agent.first) != agent.second) return;
    left = state.catalog.hidden_regions(agent.first);
    const auto& holds = state.catalog.holds();
    if (!holds.contains(agent.first)) return;
    const HoldRecord& record = holds.at(agent.first);
    holders = record.holders;
    listed.insert(record.regions.begin(), record.regions.end());
  });
  std::erase_if(left, [&](const auto& region) { return !roll.has_ended(region); });
  left.resize(std::min(left.size(), Catalog::kMaxEdit));
  const auto discard = [&](const Catalog& catalog, Edit& edit) {
    // An heir may have joined a later start while the roll was being read.
    if (catalog.incarnation(agent.first) != agent.second) return;
    for (const HiddenRegion& region : left) {
      catalog.discard(region.job, static_cast<RegionId>(region.id), edit, region.lifetime);
    }
  };
  const bool changed =
      !left.empty() &&
      reap(fmt::format("agent {} is dead: deleting the private regions of ended processes",
                       agent.first),
           discard);
  if (!stake.has_replaced) return changed;
  const auto entries = read_holds(agent.first);
  if (!entries && stake.is_unsettled) return doubt_holds(agent, /*has_vanished=*/false) || changed;
  const bool lacks_processes = holders.empty();  // The record had no room for them.
  for (const auto& [slot, entry] : entries.value_or(HoldsFile::Entries{})) {
    if (lacks_processes && listed.contains(entry.region))
      holders.push_back({entry.tenant, entry.process, {entry.region}});
  }
  return lapse_holds(agent, listed, still_held(holders, roll)) || changed;
} catch (const std::runtime_error& error) {
  spdlog::debug("can't read the roll of agent {}: {}", agent.first, error.what());
  return false;
}

std::optional<HoldsFile::Entries> Reaper::read_holds(NodeId node) const {
  std::uint64_t cluster_id = 0;
  ledger_.peek([&](const Ledger::State& state) { cluster_id = state.map->cluster_id; });
  return HoldsFile::read(config_.directory, node, cluster_id);
}

// Its agent lives, so only that may write its record. Until then it may hold what its file lists.
bool Reaper::answer_for(NodeId silent) {
  std::set<RegionId> unheld;
  ledger_.peek([&](const Ledger::State& state) { unheld = unsettled_versions(state, silent); });
  const auto entries = read_holds(silent);
  if (!entries) return false;
  for (const auto& [slot, entry] : *entries) unheld.erase(entry.region);
  if (unheld.empty()) return false;
  ledger_.feed()->leases.note_unheld(silent, std::move(unheld));
  return true;
}

// One that is only paused keeps its links, and with them the versions that it is known to hold.
bool Reaper::doubt_silent(const Start& agent, const Stake& stake, bool may_be_linked) {
  if (may_be_linked && !stake.is_unsettled) return false;
  // A controller on its host can see what it holds.
  const std::vector<Json> answers = ask_other_controllers("/agent/hosted", agent.first);
  return std::ranges::count(answers, Json(true)) == 0 && doubt_holds(agent, !may_be_linked);
}

bool Reaper::doubt_holds(const Start& agent, bool has_vanished) {
  return settle(agent, [&](const Ledger::State& state, Edit& edit) {
    const Catalog& catalog = state.catalog;
    std::set<RegionId> versions = unsettled_versions(state, agent.first);
    const RegionId unseen = unseen_from_.try_emplace(agent, catalog.next_region()).first->second;
    versions.erase(versions.lower_bound(unseen), versions.end());
    if (const auto record = catalog.holds().find(agent.first);
        has_vanished && record != catalog.holds().end())
      versions.insert(record->second.regions.begin(), record->second.regions.end());
    catalog.doubt_holds(agent.first, agent.second, std::move(versions), edit, state.sequence + 1);
  });
}

bool Reaper::settle_for(const Start& agent) {
  const auto entries = read_holds(agent.first);
  if (!entries) return false;
  return settle(agent, [&](const Ledger::State& state, Edit& edit) {
    std::map<std::pair<TenantId, Owner>, std::vector<RegionId>> by_process;
    for (const auto& [slot, entry] : *entries) {
      if (state.catalog.is_replaced(entry.region) &&
          state.leases->may_hold(agent.first, entry.region))
        by_process[{entry.tenant, entry.process}].push_back(entry.region);
    }
    std::vector<Holder> holders;
    holders.reserve(by_process.size());
    for (const auto& [who, regions] : by_process)
      holders.push_back({who.first, who.second, regions});
    state.catalog.add_holds(agent.first, agent.second, holders, edit);
  });
}

// It says nothing of versions that have been replaced, or listed, since the record was read.
bool Reaper::lapse_holds(const Start& agent, const std::set<RegionId>& listed,
                         std::set<RegionId> spared) {
  const auto lapse = [&](const Catalog& catalog, Edit& edit) {
    for (const RegionId id : catalog.holds().at(agent.first).regions) {
      if (!listed.contains(id)) spared.insert(id);
    }
    catalog.lapse_holds(agent.first, agent.second, edit, spared);
  };
  return !listed.empty() &&
         reap(fmt::format("agent {} is gone: letting go of replaced regions", agent.first), lapse);
}

bool Reaper::settle(const Start& agent, const Ledger::Decision& decide) try {
  Sequence sequence = 0;
  ledger_.update([&](const Ledger::State& state, Edit& edit) {
    state.catalog.require_current(agent.first, agent.second);
    sequence = state.sequence;
    decide(state, edit);
  });
  ledger_.feed()->leases.heard(agent.first, 0, sequence);
  return true;
} catch (const Error& error) {
  spdlog::debug("{}", error.what());
  return false;
}

bool Reaper::is_absent(NodeId node) const {
  bool is_listed = false;
  ledger_.peek([&](const Ledger::State& state) { is_listed = state.map->is_absent(node); });
  return is_listed;
}

std::vector<Reaper::Start> Reaper::silent_agents() const {
  std::vector<Start> agents;
  ledger_.peek([&](const Ledger::State& state) {
    for (const auto& [node, agent] : state.catalog.agents())
      agents.emplace_back(node, agent.incarnation);
  });
  std::erase_if(agents, [&](const Start& agent) {
    return hearing_.is_linked(agent.first) && !is_absent(agent.first);
  });
  return agents;
}

Reaper::Stake Reaper::stake_of(NodeId node) const {
  Stake stake;
  ledger_.peek([&](const Ledger::State& state) {
    const Catalog& catalog = state.catalog;
    const auto may_hold = [&](RegionId id) { return state.leases->may_hold(node, id); };
    const auto is_replaced = [&](RegionId id) { return catalog.is_replaced(id); };
    stake.has_private = catalog.has_hidden_regions(node);
    stake.is_unsettled = std::ranges::any_of(catalog.replaced_versions(), may_hold);
    stake.has_replaced =
        stake.is_unsettled || (catalog.holds().contains(node) &&
                               std::ranges::any_of(catalog.holds().at(node).regions, is_replaced));
    stake.is_absent = state.map->is_absent(node) || catalog.agents().at(node).has_ended;
  });
  return stake;
}

std::vector<ServerConfig> Reaper::listed_servers(std::size_t count) const try {
  return count <= config_.servers.size() ? config_.servers : load_config(file_).servers;
} catch (const std::runtime_error& error) {
  spdlog::debug("{}", error.what());
  return config_.servers;
}

// An agent keeps its links to the servers for as long as any of its jobs has a region open.
std::optional<std::set<NodeId>> Reaper::linked_to_servers() const {
  std::vector<std::size_t> servers;
  ledger_.peek([&](const Ledger::State& state) {
    const std::size_t known = state.map ? state.map->servers.size() : 0;
    for (std::size_t id = 0; id < known; ++id) {
      if (state.map->servers[id].up) servers.push_back(id);
    }
  });
  const std::vector<ServerConfig> listed = listed_servers(servers.empty() ? 0 : servers.back() + 1);
  std::vector<Json> answers(servers.size());
  parallel_for(servers.size(), kAskers, [&](std::size_t at) {
    if (servers[at] >= listed.size()) return;
    try {
      answers[at] = admin_call(listed[servers[at]].admin, config_.secret, "/peers", {},
                               call_timeout_ns(config_.timing));
    } catch (const Error& error) {
      spdlog::debug("{}", error.what());
    }
  });
  if (2 * std::ranges::count_if(answers, &Json::is_array) <= std::ssize(servers))
    return std::nullopt;
  std::set<NodeId> nodes;
  for (const Json& peers : answers) {
    for (const Json& peer : peers) {
      if (const auto node = node_named(peer.get<std::string>())) nodes.insert(*node);
    }
  }
  return nodes;
}

std::optional<std::set<NodeId>> Reaper::linked_elsewhere() const {
  std::optional<std::set<NodeId>> nodes = linked_to_servers();
  if (!nodes) return nodes;
  for (const Json& linked : ask_other_controllers("/agent/linked", {}))
    nodes->merge(linked.get<std::set<NodeId>>());
  return nodes;
}

std::vector<Json> Reaper::ask_other_controllers(const std::string& path,
                                                const Json& request) const {
  std::vector<Json> answers;
  for (std::size_t id = 0; id < config_.controllers.size(); ++id) {
    if (id == controller_) continue;
    try {
      answers.push_back(admin_call(config_.controllers[id].admin, config_.secret, path, request,
                                   call_timeout_ns(config_.timing)));
    } catch (const Error& error) {
      spdlog::debug("{}", error.what());
    }
  }
  return answers;
}

bool Reaper::reap(const std::string& what, const std::function<void(const Catalog&, Edit&)>& edit) {
  try {
    const bool changed = ledger_.update(
        [&](const Ledger::State& state, Edit& changes) { edit(state.catalog, changes); });
    if (changed) spdlog::info("{}", what);
    return changed;
  } catch (const Error& error) {
    spdlog::debug("{}", error.what());  // The map's keeper reports what is wrong with etcd.
    return false;
  }
}

}  // namespace ff
