#include "controller/enforcement.h"

#include "protocol/permit.h"

namespace ff {
namespace {

template <typename Test>
bool holds_for_half(const Voters& voters, const Test& test) {
  return 2 * std::ranges::count_if(voters, test) >= std::ssize(voters);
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

}  // namespace

void Enforcement::on_map(MapPtr map) {
  const MapPtr old = std::exchange(map_, std::move(map));
  if (map_->voters != old->voters || map_->past_voters != old->past_voters) {
    voters_seen_in_ = map_->epoch;
  }
  awaited_ = map_->awaited_epoch();
  in_force_at_.erase(in_force_at_.begin(), in_force_at_.upper_bound(map_->in_force));
  if (map_->servers != old->servers) {
    std::erase_if(servers_, [&](const auto& server) {
      return std::ranges::count(map_->servers, server.first, &ServerEntry::incarnation) == 0 &&
             listened_at_ - server.second.heard_at > timing_.suspect_ns;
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
  Server& server = servers_[heartbeat.entry.incarnation];
  server = {heartbeat.map_epoch, now, heartbeat.disk.crashed};
  if (heartbeat.resumes != 0) server.predecessors.push_back(heartbeat.resumes);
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
  if (map_->epoch >= epoch && enough_voters_have(epoch)) reach.in_force_at = now + kPermitNs;
  if (reach.silent_nodes.empty()) reach.in_force_at = now;
  return reach;
}

std::set<ServerId> Enforcement::lagging_voters(Epoch epoch) const {
  std::set<ServerId> lagging;
  const auto add = [&](const Voters& voters) {
    if (half_have(voters, epoch)) return;
    for (std::size_t id = 0; id < map_->servers.size(); ++id) {
      const std::uint64_t voter = map_->servers[id].incarnation;
      if (std::ranges::binary_search(voters, voter) && !has(voter, epoch))
        lagging.insert(static_cast<ServerId>(id));
    }
  };
  add(map_->voters);
  std::ranges::for_each(map_->past_voters, add);
  return lagging;
}

bool Enforcement::has(std::uint64_t voter, Epoch epoch) const {
  const auto server = servers_.find(voter);
  return server != servers_.end() && server->second.map_epoch >= epoch;
}

bool Enforcement::half_have(const Voters& voters, Epoch epoch) const {
  return holds_for_half(voters, [&](std::uint64_t voter) { return has(voter, epoch); });
}

bool Enforcement::enough_voters_have(Epoch epoch) const {
  const auto has_it = [&](const Voters& voters) { return half_have(voters, epoch); };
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
  if (holds_for_half(map_->voters, is_heard)) listened_ns_ += step_ns;
}

std::vector<Voters> Enforcement::unsettled_voters(const StoreReading& reading, Nanos now) const {
  if (map_->past_voters.empty()) return {};
  if (reading.epoch >= voters_seen_in_ &&
      reach(voters_seen_in_, reading.nodes, now).silent_nodes.empty()) {
    return {};
  }
  std::vector<Voters> past = map_->past_voters;
  std::erase_if(past, [&](const Voters& voters) { return half_have(voters, voters_seen_in_); });
  return past;
}

std::vector<Absence> Enforcement::absences(const StoreReading& reading, Nanos now) {
  std::vector<Absence> absent;
  for (const Absence& absence : map_->absences) {
    Node& node = known(absence.node);
    if (node.absent_from == kNever && enough_voters_have(node.absent_in)) {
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

// A process that has ended renews no permit, so its successor can take its place in a set at once.
// Only its folder shows that it has. Its address may have moved, and an operator may be mistaken.
void Enforcement::pass_on_votes(Voters& voters, const ClusterMap& next) const {
  for (const ServerEntry& successor : next.servers) {
    const auto heard = servers_.find(successor.incarnation);
    if (heard == servers_.end()) continue;
    for (const std::uint64_t ended : heard->second.predecessors) {
      std::ranges::replace(voters, ended, successor.incarnation);
    }
  }
  std::ranges::sort(voters);
}

Epoch Enforcement::newest_in_force(const StoreReading& reading, Nanos now) {
  if (awaited_ != 0 && reading.epoch >= awaited_) {
    Nanos& at = in_force_at_.try_emplace(awaited_, kNever).first->second;
    at = std::min(at, reach(awaited_, reading.nodes, now).in_force_at);
  }
  Epoch newest = map_->in_force;
  for (const auto& [epoch, at] : in_force_at_) {
    if (at <= now) newest = epoch;
  }
  return newest;
}

MapPtr Enforcement::amend(MapPtr next, const StoreReading& reading, Nanos now) {
  if (!next && map_->epoch == 0) return nullptr;
  listen(now);
  const ClusterMap& base = next ? *next : *map_;
  Voters voters = voters_among(base.servers);
  std::vector<Voters> past = unsettled_voters(reading, now);
  past.push_back(map_->voters);
  for (Voters& each : past) pass_on_votes(each, base);
  if (past.back() == voters || past.back().empty()) past.pop_back();
  std::vector<Absence> absent = absences(reading, now);
  const Epoch in_force = newest_in_force(reading, now);
  if (voters == base.voters && past == base.past_voters && absent == base.absences &&
      in_force == base.in_force) {
    return next;
  }
  auto amended = std::make_shared<ClusterMap>(base);
  amended->epoch = map_->epoch + 1;
  amended->voters = std::move(voters);
  amended->past_voters = std::move(past);
  amended->absences = std::move(absent);
  amended->in_force = in_force;
  return amended;
}

}  // namespace ff
