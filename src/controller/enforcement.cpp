#include "controller/enforcement.h"

#include "protocol/permit.h"

namespace ff {
namespace {

template <typename Test>
bool holds_for_most(const Voters& voters, const Test& test) {
  return voters.empty() || 2 * std::ranges::count_if(voters, test) > std::ssize(voters);
}

// Servers that are down keep their votes, since they may be serving beyond a partition.
Voters voters_among(const std::vector<ServerEntry>& servers) {
  Voters voters;
  for (const ServerEntry& server : servers) {
    if (server.incarnation != 0 && !server.draining && !server.forgotten) {
      voters.push_back(server.incarnation);
    }
  }
  std::ranges::sort(voters);
  return voters;
}

// A process that has ended renews no permit, so it can leave a set at once, or pass its place on.
// It has ended if an operator says so, or if its successor has its saved data or its address.
void drop_ended(Voters& voters, const ClusterMap& map, const ClusterMap& next) {
  for (std::size_t id = 0; id < map.servers.size(); ++id) {
    const ServerEntry& old = map.servers[id];
    const ServerEntry& successor = next.servers[id];
    if (old.forgotten) {
      std::erase(voters, old.incarnation);
    } else if (successor.incarnation != old.incarnation &&
               (!successor.came_empty || successor.address == old.address)) {
      std::ranges::replace(voters, old.incarnation, successor.incarnation);
    }
  }
  std::ranges::sort(voters);
}

}  // namespace

void Enforcement::on_map(MapPtr map) {
  const MapPtr old = std::exchange(map_, std::move(map));
  if (map_->voters != old->voters || map_->past_voters != old->past_voters) {
    voters_seen_in_ = map_->epoch;
  }
  if (map_->servers != old->servers) {
    std::erase_if(servers_, [&](const auto& server) {
      return std::ranges::count(map_->servers, server.first, &ServerEntry::incarnation) == 0;
    });
  }
  for (const Absence& absence : map_->absences) {
    if (std::ranges::binary_search(old->absences, absence)) continue;
    Node& node = known(absence.node);
    node.absent_in = map_->epoch;
    node.absent_from = kNever;
    node.is_back = false;
  }
  for (const Absence& absence : old->absences) {
    if (!map_->is_absent(absence.node)) note_life(absence.node);  // Another controller hears it.
  }
}

Enforcement::Node& Enforcement::known(NodeId node) {
  return nodes_.try_emplace(node, Node{.silent_since = listened_ns_}).first->second;
}

Enforcement::Node& Enforcement::note_life(NodeId agent) {
  Node& node = known(agent);
  node.silent_since = listened_ns_;
  node.is_back = true;
  return node;
}

void Enforcement::heard(const Heartbeat& heartbeat, Nanos now) {
  servers_[heartbeat.entry.incarnation] = {heartbeat.map_epoch, now};
  for (const NodeId agent : heartbeat.leaseholders) note_life(agent);
}

std::optional<Permit> Enforcement::heard(const MapQuery& heartbeat, const StoreReading& reading,
                                         Nanos now) {
  Node& node = note_life(heartbeat.node);
  if (node.term != map_->term() ||
      (heartbeat.term == node.term && heartbeat.enforced > node.enforced)) {
    node.enforced = heartbeat.enforced;
    node.term = heartbeat.term;
  }
  const Nanos lasts_ns = kPermitTermNs - (now - reading.began_at);
  if (map_->epoch == 0 || lasts_ns <= 0) return std::nullopt;
  return Permit{heartbeat.sent_at, lasts_ns, map_->cluster_id, map_->epoch, map_->term()};
}

Reach Enforcement::reach(Epoch epoch, std::span<const NodeId> nodes, Nanos now) const {
  Reach reach;
  for (const NodeId node : nodes) {
    if (!enforces(node, epoch, now)) reach.silent_nodes.push_back(node);
  }
  if (map_->epoch >= epoch && most_voters_have(epoch)) reach.in_force_at = now + kPermitNs;
  if (reach.silent_nodes.empty()) reach.in_force_at = now;
  return reach;
}

bool Enforcement::most_have(const Voters& voters, Epoch epoch) const {
  return holds_for_most(voters, [&](std::uint64_t voter) {
    const auto server = servers_.find(voter);
    return server != servers_.end() && server->second.map_epoch >= epoch;
  });
}

bool Enforcement::most_voters_have(Epoch epoch) const {
  const auto has_it = [&](const Voters& voters) { return most_have(voters, epoch); };
  return has_it(map_->voters) && std::ranges::all_of(map_->past_voters, has_it);
}

// An agent from before a restore speaks of other maps with the same numbers, and of another term.
bool Enforcement::enforces(NodeId id, Epoch epoch, Nanos now) const {
  const auto found = nodes_.find(id);
  if (found == nodes_.end()) return false;
  const Node& node = found->second;
  return (node.term == map_->term() && node.enforced >= epoch) ||
         (map_->epoch >= epoch && is_out(id, now));
}

bool Enforcement::is_out(NodeId id, Nanos now) const {
  return map_->is_absent(id) && now >= nodes_.at(id).absent_from;
}

// A controller that was paused or cut off has learnt nothing about the nodes meanwhile.
void Enforcement::listen(Nanos now) {
  const Nanos step_ns = std::min(now - std::exchange(listened_at_, now), timing_.suspect_ns);
  const auto is_heard = [&](std::uint64_t voter) {
    const auto server = servers_.find(voter);
    return server != servers_.end() && now - server->second.heard_at < timing_.suspect_ns;
  };
  if (holds_for_most(map_->voters, is_heard)) listened_ns_ += step_ns;
}

std::vector<Voters> Enforcement::unsettled_voters(const StoreReading& reading, Nanos now) const {
  if (map_->past_voters.empty()) return {};
  if (reading.epoch >= voters_seen_in_ &&
      reach(voters_seen_in_, reading.nodes, now).silent_nodes.empty()) {
    return {};
  }
  std::vector<Voters> past = map_->past_voters;
  std::erase_if(past, [&](const Voters& voters) { return most_have(voters, voters_seen_in_); });
  return past;
}

std::vector<Absence> Enforcement::absences(const StoreReading& reading, Nanos now) {
  std::vector<Absence> absent;
  for (const Absence& absence : map_->absences) {
    Node& node = known(absence.node);
    if (node.absent_from == kNever && most_voters_have(node.absent_in)) {
      node.absent_from = now + kPermitNs;
    }
    if (!node.is_back) absent.push_back(absence);
  }
  for (auto& [id, node] : nodes_) {
    // The silence of an agent that has ended does not count against the next one.
    if (!std::ranges::binary_search(reading.nodes, id)) node.silent_since = listened_ns_;
  }
  for (const NodeId id : reading.nodes) {
    if (!map_->is_absent(id) && listened_ns_ - known(id).silent_since > kAbsentAfterNs) {
      absent.push_back({id, map_->epoch});
    }
  }
  std::ranges::sort(absent);
  return absent;
}

MapPtr Enforcement::amend(MapPtr next, const StoreReading& reading, Nanos now) {
  if (!next && map_->epoch == 0) return nullptr;
  listen(now);
  const ClusterMap& base = next ? *next : *map_;
  Voters voters = voters_among(base.servers);
  std::vector<Voters> past = unsettled_voters(reading, now);
  past.push_back(map_->voters);
  for (Voters& each : past) drop_ended(each, *map_, base);
  if (past.back() == voters || past.back().empty()) past.pop_back();
  std::vector<Absence> absent = absences(reading, now);
  if (voters == base.voters && past == base.past_voters && absent == base.absences) return next;
  auto amended = std::make_shared<ClusterMap>(base);
  amended->epoch = map_->epoch + 1;
  amended->voters = std::move(voters);
  amended->past_voters = std::move(past);
  amended->absences = std::move(absent);
  return amended;
}

}  // namespace ff
