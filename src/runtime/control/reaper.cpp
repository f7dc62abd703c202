#include "runtime/control/reaper.h"

#include <spdlog/spdlog.h>

#include <nlohmann/json.hpp>

#include "base/error.h"
#include "runtime/http/admin_client.h"
#include "runtime/life_sign.h"

namespace ff {

bool Reaper::look(Nanos now) {
  const Times ended_before = std::exchange(ended_since_, {});
  const Times unlinked_before = std::exchange(unlinked_since_, {});
  const auto has_lasted = [&](const Start& agent, const Times& before, Times& since) {
    since[agent] = before.contains(agent) ? before.at(agent) : now;
    return now - since[agent] >= config_.reap_after_ns;
  };
  // A controller that is cut off itself knows nothing about links.
  const bool hears_well = hearing_.hears_most_servers();
  std::optional<std::set<NodeId>> elsewhere;
  const auto is_linked_elsewhere = [&](NodeId node) {
    if (!elsewhere) elsewhere = linked_elsewhere();
    return elsewhere->contains(node);
  };
  bool changed = false;
  for (const auto& [agent, stake] : stakes()) {
    const auto& [node, incarnation] = agent;
    if (hearing_.is_linked(node)) continue;
    const Life life = LifeSign::of(config_.directory, node, incarnation);
    bool has_lapsed = false;
    if (life == Life::kEnded) {
      has_lapsed = has_lasted(agent, ended_before, ended_since_);
      if (has_lapsed && stake.has_private) {
        changed |= reap(agent, "is dead: deleting its jobs' private regions", &Catalog::abandon);
      }
    } else if (life == Life::kUnknown && hears_well && stake.has_replaced) {
      has_lapsed =
          !is_linked_elsewhere(node) && has_lasted(agent, unlinked_before, unlinked_since_);
    }
    if (has_lapsed && stake.has_replaced) {
      changed |= reap(agent, "is gone: it no longer holds replaced regions", &Catalog::lapse_holds);
    }
  }
  return changed;
}

std::map<Reaper::Start, Reaper::Stake> Reaper::stakes() const {
  std::map<Start, Stake> found;
  ledger_.peek([&](const Ledger::State& state) {
    const Catalog& catalog = state.catalog;
    const auto stake = [&](NodeId node) -> Stake& {
      return found[{node, catalog.incarnation(node)}];
    };
    for (const auto& [id, region] : catalog.regions()) {
      if (!region.published) stake(region.creator.node).has_private = true;
    }
    for (const auto& [node, record] : catalog.holds()) {
      for (const RegionId id : record.regions) {
        stake(node).has_replaced |= catalog.is_replaced(id);
      }
    }
  });
  return found;
}

std::set<NodeId> Reaper::linked_elsewhere() const {
  std::set<NodeId> nodes;
  for (std::size_t id = 0; id < config_.controllers.size(); ++id) {
    if (id == controller_) continue;
    try {
      nodes.merge(admin_call(config_.controllers[id].admin, config_.secret, "/agent/linked", {},
                             call_timeout_ns(config_.timing))
                      .get<std::set<NodeId>>());
    } catch (const Error& error) {
      spdlog::debug("{}", error.what());
    }
  }
  return nodes;
}

bool Reaper::reap(const Start& agent, const char* what,
                  void (Catalog::*edit)(NodeId, std::uint32_t, Edit&) const) {
  try {
    const bool changed = ledger_.update([&](const Ledger::State& state, Edit& changes) {
      (state.catalog.*edit)(agent.first, agent.second, changes);
    });
    if (changed) spdlog::info("agent {} {}", agent.first, what);
    return changed;
  } catch (const Error& error) {
    spdlog::debug("{}", error.what());  // The map's keeper reports what is wrong with etcd.
    return false;
  }
}

}  // namespace ff
