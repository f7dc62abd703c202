#include "bench/drills/faults/nemesis.h"

#include <csignal>
#include <fstream>

#include "base/clock.h"
#include "base/error.h"

namespace ff {
namespace {

namespace fs = std::filesystem;

void damage(const fs::path& file) {
  std::fstream bytes(file, std::ios::in | std::ios::out | std::ios::binary);
  bytes.seekp(static_cast<std::streamoff>(fs::file_size(file) / 2)) << "damage";
}

}  // namespace

Nemesis::Nemesis(LocalCluster& cluster, Relay& relay) : cluster_(cluster), relay_(relay) {
  using enum Role;
  using enum Ways;
  const auto a_while = [this] { wait_a_while(); };
  const auto past_the_lease = [this] { wait_leases(1.5, 3); };
  const auto crash_another = [this] {
    wait_leases(0.5, 1);
    crash({pick(kServer)});
  };
  const auto any_way = [this] { return static_cast<Ways>(random_.below(3)); };
  kinds_ = {
      // It stays away for longer than a failover may take, so that its return hides nothing.
      {kServerKill, [this] { crash({pick(kServer)}, 2.2, 2.2); }},
      {"cut off a server and a node together",
       [=, this] {
         cut({pick(kServer), pick(kAgent)}, everyone(), kBoth, past_the_lease);
       }},
      {"pause a server past its lease", [=, this] { pause(pick(kServer), past_the_lease); }},
      {"kill an agent", [this] { crash({pick(kAgent)}); }},
      {"kill a server, a controller and an etcd member",
       [this] {
         crash({pick(kController), pick(kEtcd), pick(kServer)});
       }},
      {"return a server with an old disk", [this] { return_with_old_disk(); }},
      {"make a server deaf", [=, this] { cut({pick(kServer)}, everyone(), kInwards, a_while); }},
      {"make a server mute", [=, this] { cut({pick(kServer)}, everyone(), kOutwards, a_while); }},
      {"cut off a server", [=, this] { cut({pick(kServer)}, everyone(), kBoth, a_while); }},
      {"cut a server from the controllers",
       [=, this] { cut({pick(kServer)}, all(kController), any_way(), past_the_lease); }},
      {"cut two servers apart",
       [=, this] { cut({pick(kServer)}, {pick(kServer)}, any_way(), a_while); }},
      {"cut a node from a server",
       [=, this] { cut({pick(kAgent)}, {pick(kServer)}, any_way(), past_the_lease); }},
      {"cut off a node", [=, this] { cut({pick(kAgent)}, everyone(), any_way(), past_the_lease); }},
      {"cut off a controller and kill a server",
       [=, this] { cut({pick(kController)}, everyone(), any_way(), crash_another); }},
      {"pause a server briefly", [this] { pause(pick(kServer), [this] { wait_leases(0.2, 1); }); }},
      {"pause one server and kill another", [=, this] { pause(pick(kServer), crash_another); }},
      {"pause an agent past its lease", [=, this] { pause(pick(kAgent), past_the_lease); }},
      {"pause a controller and kill a server",
       [=, this] { pause(pick(kController), crash_another); }},
      {"pause an etcd member and kill a server", [=, this] { pause(pick(kEtcd), crash_another); }},
      {"kill a server and start it at once", [this] { crash({pick(kServer)}, 0, 0); }},
      {"restart a server cleanly", [this] { stop_server(pick(kServer), [](const fs::path&) {}); }},
      {"return a server with a damaged disk", [this] { stop_server(pick(kServer), damage); }},
      {"kill a controller", [this] { crash({pick(kController)}); }},
      {"kill an etcd member", [this] { crash({pick(kEtcd)}); }},
      {"kill all controllers and etcd members",
       [this] {
         crash({pick(kEtcd), pick(kEtcd), pick(kEtcd), pick(kController), pick(kController),
                pick(kController)});
       }},
  };
  by_name_ = {{"cut a server from one controller",
               [=, this] { cut({pick(kServer)}, {pick(kController)}, kBoth, past_the_lease); }},
              {"cut off a server past its lease",
               [=, this] { cut({pick(kServer)}, everyone(), kBoth, past_the_lease); }},
              {"kill a server as another returns", [=, this] {
                 pause(pick(kServer), past_the_lease);
                 wait_leases(0, 0.1);
                 crash({pick(kServer)});
               }}};
  by_name_.insert(kinds_.begin(), kinds_.end());
}

FaultRecord Nemesis::strike(std::string_view kind) {
  picked_.clear();
  FaultRecord record{.kind = std::string(kind), .start = clock_now()};
  try {
    by_name_.at(kind)();
    require_everyone();
    cluster_.wait_healthy();
  } catch (const Error& error) {
    fail(error.status(), "no recovery from '{}': {}", record.kind, error.what());
  }
  record.end = clock_now();
  for (const auto& [role, id] : picked_) {
    record.victims +=
        fmt::format("{}{}-{}", record.victims.empty() ? "" : " ", role_name(role), id);
  }
  wait_leases(0.2, 0.6);
  return record;
}

void Nemesis::require_everyone() const {
  for (const auto& [role, id] : everyone()) cluster_.wait_ready(role, id);
}

Nemesis::Group Nemesis::all(Role role) const {
  const ClusterConfig& config = cluster_.config();
  std::size_t count = config.controllers.size();
  if (role == Role::kServer) count = config.servers.size();
  if (role == Role::kAgent) count = config.nodes.size();
  Group group;
  while (group.size() < count) group.push_back({role, group.size()});
  return group;
}

Nemesis::Group Nemesis::everyone() const {
  Group group;
  for (const Role role : {Role::kServer, Role::kAgent, Role::kController}) {
    std::ranges::copy(all(role), std::back_inserter(group));
  }
  return group;
}

Daemon Nemesis::pick(Role role) {
  Group free = all(role);
  for (const Daemon taken : picked_) std::erase(free, taken);
  return picked_.emplace_back(free.at(random_.below(free.size())));
}

void Nemesis::wait_leases(double low, double high) {
  const std::chrono::nanoseconds lease(cluster_.config().timing.lease_ns);
  std::this_thread::sleep_for(lease * (low + (high - low) * random_.unit()));
}

void Nemesis::crash(const Group& victims, double low_leases, double high_leases) {
  for (const auto& [role, id] : victims) cluster_.kill(role, id);
  wait_leases(low_leases, high_leases);
  restart(victims);
}

void Nemesis::restart(const Group& victims) {
  for (const auto& [role, id] : victims) cluster_.start(role, id);
  for (const auto& [role, id] : victims) cluster_.wait_ready(role, id);
}

void Nemesis::pause(Daemon victim, const std::function<void()>& meanwhile) {
  cluster_.signal(victim.role, victim.id, SIGSTOP);
  meanwhile();
  cluster_.signal(victim.role, victim.id, SIGCONT);
}

void Nemesis::cut(const Group& side, const Group& others, Ways ways,
                  const std::function<void()>& meanwhile) {
  std::set<Direction> directions;
  for (const Daemon outside : others) {
    if (std::ranges::find(side, outside) != side.end()) continue;
    for (const Daemon inside : side) {
      if (ways != Ways::kInwards) directions.emplace(inside, outside);
      if (ways != Ways::kOutwards) directions.emplace(outside, inside);
    }
  }
  std::map<pid_t, Daemon> running;
  for (const Daemon each : everyone()) running.emplace(cluster_.pid(each.role, each.id), each);
  running.erase(0);
  relay_.block(std::move(directions), std::move(running));
  meanwhile();
  relay_.heal();
}

void Nemesis::stop_server(Daemon server, const std::function<void(const fs::path&)>& tamper) {
  cluster_.stop(server.role, server.id);
  tamper(saved_data(server));
  wait_leases(0, 1);
  restart({server});
}

void Nemesis::return_with_old_disk() {
  const Daemon server = pick(Role::kServer);
  const fs::path old_copy = saved_data(server).concat(".old");
  stop_server(server, [&](const fs::path& file) { fs::copy_file(file, old_copy); });
  cluster_.wait_healthy();
  wait_leases(1.5, 2);
  cluster_.kill(server.role, server.id);
  fs::rename(old_copy, saved_data(server));
  restart({server});
}

fs::path Nemesis::saved_data(Daemon server) const {
  return cluster_.directory() / fmt::format("server-{}.data", server.id);
}

}  // namespace ff
