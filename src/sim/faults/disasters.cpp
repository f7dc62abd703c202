#include "sim/faults/disasters.h"

#include "controller/forgetting.h"
#include "protocol/permit.h"

namespace ff::sim {

void Disasters::play() {
  static constexpr std::array kAll{&Disasters::lose_servers_for_good,
                                   &Disasters::replace_servers_that_are_cut_off,
                                   &Disasters::restore_all_but_one_server};
  load_.begin();
  run_for(kSecond / 4);
  (this->*kAll[random_.below(kAll.size())])();
  load_.end();
}

// In a power cut, or while the rest runs on. They turn up again in the end, with a save or none.
void Disasters::lose_servers_for_good() {
  note("lose servers for good");
  stage_.is_beyond_limits = true;
  std::vector<ServerId> dead = running_servers();
  const std::size_t count = dead.size();
  while (dead.size() > 1 && !one_in(random_, count))
    dead.erase(dead.begin() + static_cast<std::ptrdiff_t>(random_.below(dead.size())));
  Disks disks;
  if (one_in(random_, 2)) {
    disks = stop_all();
    Disks rest = disks;
    for (auto& [id, save] : rest.saves) {
      if (one_in(random_, 3)) save = {};
    }
    for (const ServerId id : dead) rest.saves.erase(id);
    start_all(rest);
  } else {
    for (const ServerId id : dead) {
      disks.saves[id] = cluster_.servers[id].save();
      cluster_.servers[id].stop(one_in(random_, 2));
    }
  }
  for (const ServerId id : dead) {
    run_for(spread(random_, kMillisecond, kSecond));
    forget({id});
  }
  run_for(kSecond);
  if (count - dead.size() >= cluster_.map().copies) {
    load_.end();
    load_.begin();
    ++stage_.marks["recoveries without forgotten servers"];
  }
  for (const ServerId id : dead)
    cluster_.servers[id].start(one_in(random_, 2) ? &disks.saves[id] : nullptr);
  run_for(kSecond / 2);
}

// A shard's servers go on with one node, and their ids are started elsewhere. Either their
// addresses move too, or an operator forgets them though they are running.
void Disasters::replace_servers_that_are_cut_off() {
  note("replace servers that are cut off");
  const ShardConfig& shard = any_shard();
  std::vector<ServerId> ids{shard.primary};
  if (shard.backup != kNoServer) ids.push_back(shard.backup);
  std::vector<Host*> inside{&cluster_.nodes.front().host()};
  std::vector<ServerHost> predecessors;
  const bool moves_addresses = one_in(random_, 2);
  for (const ServerId id : ids) {
    inside.push_back(&cluster_.servers[id].host());
    predecessors.push_back(cluster_.move_server(id, moves_addresses));
  }
  stage_.is_beyond_limits |= moves_addresses;
  set_cut(inside, true);
  for (std::size_t at = 0; at < ids.size(); ++at) {
    run_for(spread(random_, kMillisecond, kSecond));
    ServerHost& successor = cluster_.servers[ids[at]];
    successor.start(nullptr);
    // As a daemon does that can't reach its predecessor.
    successor.server()->rule_out(predecessors[at].incarnation(), successor.host().clock());
  }
  run_for(3 * kSecond);
  std::erase_if(ids, [&](ServerId id) {
    return cluster_.map().servers[id].incarnation == cluster_.servers[id].incarnation();
  });
  stage_.marks["successors withheld"] += ids.size();
  stage_.is_beyond_limits = true;
  forget(ids);
  run_for(kPermitNs + 2 * kSecond);
  ++stage_.marks[cluster_.map().awaited_epoch() == 0 ? "cut-off nodes outwaited"
                                                     : "cut-off nodes still awaited"];
  for (ServerHost& predecessor : predecessors) predecessor.stop(false);
  set_cut(inside, false);
}

// The server that could show the store to be old stays off, until the newer disks are put back.
void Disasters::restore_all_but_one_server() {
  note("restore all but one server");
  const ShardConfig& shard = any_shard();
  const ServerId witness = shard.backup != kNoServer ? shard.backup : shard.primary;
  Disks backup = stop_all();
  start_all(backup);
  run_for(2 * kSecond);
  load_.end();
  load_.begin();
  const Disks newest = stop_all();
  backup.saves.erase(witness);
  start_all(backup);
  run_for(5 * kSecond);
  stop_all();
  start_all(newest);
}

Disasters::Disks Disasters::stop_all() {
  for (NodeHost& node : cluster_.nodes) node.stop(true);
  for (std::size_t index = 0; index < cluster_.control.size(); ++index)
    cluster_.control.host(index).stop(true);
  Disks disks{cluster_.control.map()};
  for (const ServerId id : running_servers()) {
    disks.saves[id] = cluster_.servers[id].save();
    cluster_.servers[id].stop(true);
  }
  run_for(kSecond);
  return disks;
}

void Disasters::start_all(const Disks& disks) {
  cluster_.control.restore(disks.store);
  for (const auto& [id, save] : disks.saves) cluster_.servers[id].start(&save);
  for (std::size_t index = 0; index < cluster_.control.size(); ++index)
    cluster_.control.start(index);
  for (NodeHost& node : cluster_.nodes) node.start();
}

void Disasters::set_cut(const std::vector<Host*>& inside, bool is_cut) const {
  const auto change = is_cut ? &Host::stall : &Host::release;
  for (const auto& outer : cluster_.world.hosts()) {
    if (std::ranges::count(inside, outer.get()) != 0) continue;
    for (Host* inner : inside) {
      for (const Lane lane : {Lane::kDemand, Lane::kBulk}) {
        (inner->*change)(outer->id(), lane);
        (*outer.*change)(inner->id(), lane);
      }
    }
  }
}

void Disasters::forget(const std::vector<ServerId>& ids) {
  for (const ServerId id : ids) {
    stage_.note(cluster_.world.now(), "forget {}", id);
    cluster_.control.edit([id](ClusterMap& next) { ff::forget(next, id); });
  }
}

void Disasters::run_for(Nanos duration_ns) {
  cluster_.world.run_until(cluster_.world.now() + duration_ns);
}

void Disasters::note(const std::string& disaster) {
  stage_.note(cluster_.world.now(), "{}", disaster);
  ++stage_.marks["disaster: " + disaster];
}

std::vector<ServerId> Disasters::running_servers() const {
  std::vector<ServerId> ids;
  for (std::size_t id = 0; id < cluster_.servers.size(); ++id) {
    if (cluster_.servers[id].server() != nullptr) ids.push_back(static_cast<ServerId>(id));
  }
  return ids;
}

const ShardConfig& Disasters::any_shard() {
  return cluster_.map().shards[random_.below(cluster_.map().shards.size())];
}

}  // namespace ff::sim
