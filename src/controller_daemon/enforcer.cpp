#include "controller_daemon/enforcer.h"

#include <absl/cleanup/cleanup.h>
#include <fmt/ranges.h>

#include "admin/admin_client.h"
#include "admin/wait_until.h"
#include "controller/forgetting.h"
#include "protocol/permit.h"

namespace ff {
namespace {

Silence rest_of(const Reach& reach) {
  return {reach.silent_nodes.at(0), reach.in_force_at - clock_now()};
}

}  // namespace

bool Enforcer::look(Confirmation& confirmation, Reach& reach) const {
  const Host::Guard guard(host_);
  reach = confirmation.look(controller_, guard.now());
  return reach.in_force_at <= guard.now();
}

std::optional<Silence> Enforcer::await_nodes(Concerns concerns, bool needs_map) const {
  Epoch epoch = 0;
  std::vector<NodeId> nodes;
  ledger_.peek([&](const Ledger::State& state) {
    concerns.up_to = state.sequence;
    epoch = state.map->epoch;
    if (needs_map) nodes = state.catalog.nodes();
  });
  Confirmation confirmation(std::move(concerns), epoch, std::move(nodes));
  Reach reach;
  const auto is_in_force = [&] { return look(confirmation, reach); };
  const Nanos patience_ns = Confirmation::patience_ns(timing_);
  if (wait_until(patience_ns, is_in_force)) return std::nullopt;
  // An agent that has no link to this controller just now dials it again within a lease.
  const bool has_ended = wait_until(timing_.suspect_ns + timing_.lease_ns - patience_ns, [&] {
    if (!confirmation.unreached().empty()) recall(confirmation);
    return is_in_force();
  });
  if (has_ended) return std::nullopt;
  if (reach.in_force_at == kNever) fail_in_doubt(reach.silent_nodes.at(0));
  return rest_of(reach);
}

std::optional<Silence> Enforcer::await_names(std::set<TenantId> owners) const {
  LeaseBook& leases = ledger_.feed()->leases;
  Concerns concerns{.up_to = leases.sequence(), .owners = std::move(owners)};
  if (leases.pursue(concerns, clock_now()).names.empty()) return std::nullopt;
  // A crowd would take all threads. It gives a sound node time to answer, and waits elsewhere.
  constexpr int kMostPatientLooks = 32;
  constexpr Nanos kBriefWait = 50 * kMillisecond;
  const bool is_in_a_crowd = ++waiting_looks_ > kMostPatientLooks;
  const absl::Cleanup leave = [&] { --waiting_looks_; };
  Confirmation confirmation(std::move(concerns), 0, {});
  Reach reach;
  if (wait_until(is_in_a_crowd ? kBriefWait : timing_.suspect_ns + timing_.lease_ns,
                 [&] { return look(confirmation, reach); }))
    return std::nullopt;
  return rest_of(reach);
}

void Enforcer::await_voters() const {
  Epoch epoch = 0;
  ledger_.update([&](const Ledger::State& state, Edit& /*edit*/) { epoch = state.map->epoch; });
  std::set<ServerId> lagging;
  const bool have_enough = wait_until(timing_.suspect_ns + timing_.lease_ns, [&] {
    const Host::Guard guard(host_);
    lagging = controller_.lagging_voters(epoch);
    return lagging.empty();
  });
  if (have_enough) return;
  fail(FF_UNAVAILABLE,
       "the node's last agent may still serve elsewhere, by the votes of {}, which must first be "
       "heard or forgotten",
       name_servers(std::vector(lagging.begin(), lagging.end())));
}

// An agent sends a heartbeat at least once in each period of renewal.
bool Enforcer::hears_agent(NodeId node) const {
  constexpr Nanos kLongSilenceNs = 4 * kPermitRenewalNs;
  const auto report = [&] {
    const Host::Guard guard(host_);
    return controller_.node_report(node);
  };
  const NodeReport first = report();
  bool is_heard = false;
  const bool can_tell = wait_until(2 * kPermitRenewalNs, [&] {
    const NodeReport latest = report();
    is_heard = latest.heartbeats != first.heartbeats;
    return is_heard || latest.silence_ns >= kLongSilenceNs;
  });
  if (!can_tell) fail(FF_UNAVAILABLE, "the last agent of node {} may still run elsewhere", node);
  return is_heard;
}

void Enforcer::recall(Confirmation& confirmation) const {
  Epoch epoch = 0;
  ledger_.update([&](const Ledger::State& state, Edit& edit) {
    ClusterMap next = *state.map;
    epoch = next.epoch;
    if (!state.leases->recall(confirmation.concerns(), confirmation.unreached(), next)) return;
    Ledger::put_map(state, std::move(next), edit);
    ++epoch;
  });
  confirmation.note_recall(epoch);
}

void Enforcer::fail_in_doubt(NodeId silent) const {
  MapPtr map;
  ledger_.peek([&](const Ledger::State& state) { map = state.map; });
  std::vector<ServerId> lagging;
  for (std::size_t id = 0; id < map->servers.size(); ++id) {
    const Host::Guard guard(host_);
    if (map->servers[id].incarnation != 0 &&
        controller_.report(static_cast<ServerId>(id)).map_epoch < map->epoch)
      lagging.push_back(static_cast<ServerId>(id));
  }
  // Beside one that is silent, the others may be only a heartbeat behind a new map.
  std::vector<ServerId> unheard = lagging;
  std::erase_if(unheard, [&](ServerId id) {
    const Host::Guard guard(host_);
    return controller_.report(id).heard;
  });
  if (!unheard.empty()) lagging = unheard;
  fail(FF_UNAVAILABLE,
       "{}, but node {} and {} can't be reached: jobs that are cut off with them may use what it "
       "took away until they hear",
       kChangeIsMade, silent,
       lagging.empty() ? "servers that have been replaced" : name_servers(lagging));
}

std::string Enforcer::why_shards_wait() const {
  Epoch awaited = 0;
  std::vector<NodeId> nodes;
  ledger_.peek([&](const Ledger::State& state) {
    awaited = state.map ? state.map->awaited_epoch() : 0;
    if (awaited != 0) nodes = state.catalog.nodes();
  });
  const Host::Guard guard(host_);
  const Reach reach = controller_.reach(awaited, nodes, guard.now());
  if (reach.in_force_at != kNever) return "";
  return fmt::format(
      "some shards wait for node {}, which may be using them on servers that have been replaced. "
      "Bring the node back, or if it is gone for good, start its agent once on any host",
      fmt::join(reach.silent_nodes, " and node "));
}

// A silent server takes no writes, so a new region need not wait until it is replaced.
void Enforcer::await_suspects(Nanos most_ns) const {
  std::ignore = wait_until(std::min(most_ns, timing_.suspect_ns + timing_.lease_ns), [&] {
    MapPtr map;
    ledger_.peek([&](const Ledger::State& state) { map = state.map; });
    const Host::Guard guard(host_);
    for (std::size_t id = 0; map && id < map->servers.size(); ++id) {
      if (map->servers[id].up && !controller_.report(static_cast<ServerId>(id)).heard) return false;
    }
    return true;
  });
}

void Enforcer::await_room() const {
  const std::uint64_t deletions = ledger_.feed()->deletions.size();
  std::ignore = wait_until(std::min(timing_.suspect_ns, timing_.lease_ns) + timing_.lease_ns, [&] {
    const Host::Guard guard(host_);
    return controller_.urge_deletions(deletions);
  });
}

}  // namespace ff
