// fairfetch cluster: a whole cluster on this machine.
#include <cmath>
#include <set>

#include "base/directory.h"
#include "base/error.h"
#include "cli/command.h"
#include "cli/operator_options.h"
#include "cluster/local_cluster.h"
#include "cluster/local_config.h"

namespace ff {
namespace {

// What is left out stays as it was in the directory's last cluster.
struct UpArguments {
  std::optional<std::size_t> servers;
  std::optional<std::size_t> racks;
  std::optional<std::size_t> nodes;
  std::optional<std::size_t> controllers;
  std::optional<double> link_gbps;
  std::optional<double> delay_us;
  std::optional<Nanos> slowdown;
  std::optional<std::uint64_t> capacity_bytes;
};

bool has_cluster() { return std::filesystem::exists(default_directory() / "cluster.toml"); }
LocalCluster attach() { return LocalCluster::attach(local_cluster_file().parent_path()); }

LocalOptions last_options() {
  LocalOptions options{.directory = default_directory(), .detached = true};
  if (!has_cluster()) return options;
  const ClusterConfig last = load_config(local_cluster_file());
  options.servers = last.servers.size();
  options.nodes = last.nodes.size();
  options.controllers = last.controllers.size();
  options.link = last.link;
  options.emulate = last.emulate;
  options.delay_ns = last.delay_ns;
  options.jitter_ns = last.jitter_ns;
  options.slowdown = slowdown_of(last.timing);
  options.capacity_blocks = last.servers.front().capacity_blocks;
  return options;
}

std::string counted(std::size_t count, std::string_view noun) {
  return fmt::format("{} {}{}", count, noun, count == 1 ? "" : "s");
}

auto shape(const LocalOptions& options) {
  return std::tuple(options.servers, options.nodes, options.controllers, options.link.gbps,
                    options.emulate, options.delay_ns, options.slowdown, options.capacity_blocks);
}

bool keeps_racks(const LocalOptions& options) {
  std::set<std::string> racks{""};
  const ClusterConfig last = load_config(local_cluster_file());
  for (const ServerConfig& server : last.servers) racks.insert(server.rack);
  return !options.racks || options.racks == racks.size() - 1;
}

// Whether the cluster was partly running, and is now whole again.
bool revive() {
  const std::size_t started = attach().revive();
  if (started > 0) fmt::print("Ready: started {} again\n", counted(started, "stopped daemon"));
  return started > 0;
}

// The cluster works where it is too, so a failure does not stop it from starting.
void leave_temporary_directory() {
  try {
    const auto target = better_default_directory();
    if (target && has_cluster() && attach().move_to(*target)) {
      fmt::print("Moved the cluster to {}, where it outlasts a reboot\n", target->string());
    }
  } catch (const Error& error) {
    fmt::print(stderr, "fairfetch: {}\n", error.what());
  }
}

void up(const UpArguments& arguments) {
  leave_temporary_directory();
  const LocalOptions last = last_options();
  LocalOptions options = last;
  options.servers = arguments.servers.value_or(options.servers);
  options.racks = arguments.racks;
  options.nodes = arguments.nodes.value_or(options.nodes);
  options.controllers = arguments.controllers.value_or(options.controllers);
  options.slowdown = arguments.slowdown.value_or(options.slowdown);
  options.job_threads = 4;  // `fairfetch run` keeps so many busy, and can't share a polling core.
  options.link.gbps = arguments.link_gbps.value_or(options.link.gbps);
  options.emulate |= arguments.link_gbps || arguments.delay_us;
  if (const auto& delay_us = arguments.delay_us) {
    if (!(*delay_us >= 0 && *delay_us <= kMaxDelayUs)) {
      fail(FF_INVALID, "--delay-us must be from 0 to {}", kMaxDelayUs);
    }
    options.delay_ns = std::llround(*delay_us * kMicrosecond);
  }
  if (arguments.capacity_bytes) {
    options.capacity_blocks = std::max<std::uint64_t>(*arguments.capacity_bytes / kBlockBytes, 1);
  }
  if (has_cluster() && shape(options) == shape(last) && keeps_racks(options) && revive()) return;
  const LocalCluster cluster(options);
  fmt::print("Ready: {}, {} and {} in {}\n", counted(options.servers, "server"),
             counted(options.nodes, "node"), counted(options.controllers, "controller"),
             cluster.directory().string());
  if (options.servers == 1) {
    fmt::print("With one server each block has one copy, and a crash loses it.\n");
  }
}

constexpr const char* kUpHelp = R"(
The cluster lives in FAIRFETCH_DIR. By default that is ~/.local/state/fairfetch
in the account's home, whatever $HOME says, or /var/tmp/fairfetch-UID if that
can't be made for the user alone. It may be the user's own link.

One server is only for trials, since it can keep no second copy. A server takes
its memory only as blocks are written. Either of --link-gbps and --delay-us
turns the emulator on, and the other then defaults to 25 or 0. Threads keep
cores to themselves only if each daemon can have one, with four left for
programs.

After `down`, this brings back the regions and tenants. It starts forgotten
servers too, and forgets killed ones by itself. While the cluster is partly
running, it starts the daemons that have stopped.

An option that is left out keeps its last value, and so do edits of
cluster.toml, but for its addresses and threads. Servers and capacity can grow
but not shrink, and --controllers can't change. Another `directory` is refused:
move the whole folder instead.

It refuses a cluster file that was written by hand, and a folder with another
cluster's data or daemons. It gives a copied or moved folder addresses of its
own, and until then daemons and operators' commands refuse that folder. A copy
needs its own etcd/, and not a link to the original's.)";

constexpr const char* kDownHelp = R"(
It refuses if the disk has no room for the regions. A server that fails to save
keeps running with its blocks: fix the cause, and run `down` again, or `up`.
--erase refuses a cluster file that was written by hand.)";

constexpr const char* kStartHelp = R"(
An etcd member that has no data, or old data, is replaced.)";

void add_up(CLI::App& cluster) {
  auto arguments = std::make_shared<UpArguments>();
  CLI::App* command = cluster.add_subcommand("up", "Start it, with the regions that it last had");
  command->add_option("--servers", arguments->servers, "Memory servers. Default: 3");
  command->add_option("--racks", arguments->racks, "Put the servers in so many racks, in turn");
  command->add_option("--nodes", arguments->nodes, "Compute nodes. Default: 2");
  command->add_option("--controllers", arguments->controllers,
                      "Controllers, and as many etcd members: 1 or 3. Default: 1");
  command->add_option("--link-gbps", arguments->link_gbps, "Emulate links of this rate");
  command->add_option("--delay-us", arguments->delay_us, "Emulate this one-way delay");
  command->add_option("--slowdown", arguments->slowdown,
                      "Stretch every timeout by this factor, for many daemons on few cores");
  add_size_option(*command, "--capacity", arguments->capacity_bytes,
                  "Each server's memory. Default: an equal part of 3/4 of this machine's");
  command->footer(kUpHelp);
  command->callback([arguments] { up(*arguments); });
}

void add_down(CLI::App& cluster) {
  auto erase = std::make_shared<bool>(false);
  CLI::App* command =
      cluster.add_subcommand("down", "Save the regions to disk, and stop everything");
  command->add_flag("--erase", *erase, "Delete the regions, the tenants and the logs instead");
  command->footer(kDownHelp);
  command->callback([erase] {
    if (has_cluster()) return *erase ? attach().erase() : attach().down();
    if (has_running_daemon(default_directory())) {
      fail(FF_NOT_FOUND,
           "{} has running daemons and no cluster.toml, so nothing was saved or stopped: put that "
           "file back, or send them SIGTERM, the servers after the controllers",
           default_directory().string());
    }
  });
}

void start(LocalCluster& cluster, Role role, std::size_t id) {
  if (role == Role::kServer && id == cluster.config().servers.size()) {
    cluster.add_server();
  } else {
    cluster.start(role, id);
  }
  cluster.wait_ready(role, id);
}

void stop(LocalCluster& cluster, Role role, std::size_t id) { cluster.stop(role, id); }

CLI::App* add_process_command(CLI::App& cluster, const std::string& name,
                              const std::string& description,
                              void (*action)(LocalCluster&, Role, std::size_t)) {
  std::map<std::string, Role> roles;
  for (const Role role : kRoles) roles.emplace(role_name(role), role);
  auto target = std::make_shared<std::pair<std::string, std::size_t>>();
  CLI::App* command = cluster.add_subcommand(name, description);
  command->add_option("ROLE", target->first)->required()->check(CLI::IsMember(roles));
  command->add_option("ID", target->second)->required();
  command->callback([=] {
    LocalCluster attached = attach();
    action(attached, roles.at(target->first), target->second);
  });
  return command;
}

void add_cluster(CLI::App& app) {
  CLI::App* cluster = app.add_subcommand("cluster", "Run a whole cluster on this machine");
  cluster->require_subcommand(1);
  add_up(*cluster);
  add_down(*cluster);
  add_process_command(*cluster, "start", "Start one process again, or add the next server", start)
      ->footer(kStartHelp);
  add_process_command(*cluster, "stop", "Stop one process cleanly", stop);
}

const Command kCluster(add_cluster);

}  // namespace
}  // namespace ff
