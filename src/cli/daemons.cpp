// fairfetch server, agent and controller, and the secret that they share.
#include "daemon/daemons.h"

#include <fcntl.h>
#include <poll.h>

#include <csignal>

#include "admin/admin_server.h"
#include "admin/crypto.h"
#include "base/error.h"
#include "base/files.h"
#include "cli/command.h"
#include "cli/operator_options.h"
#include "cluster/own_addresses.h"
#include "cluster/processes.h"
#include "daemon/daemon_log.h"
#include "net/memory_reserve.h"

namespace ff {
namespace {

// A daemon that has failed must end, also if the reason would go to a log that has stalled.
void silence_stalled_errors() {
  pollfd errors{STDERR_FILENO, POLLOUT};
  if (poll(&errors, 1, 0) == 0) dup2(open("/dev/null", O_WRONLY | O_CLOEXEC), STDERR_FILENO);
}

void run(Role role, const ClusterConfig& config, std::size_t id,
         const std::filesystem::path& file) {
  if (role == Role::kServer) return run_server(config, static_cast<ServerId>(id));
  if (role == Role::kAgent) return run_agent(config, static_cast<NodeId>(id));
  run_controller(config, id, file);
}

constexpr const char* kServerHelp = R"(
examples/cluster.toml explains the settings.

Stopping. On SIGTERM, SIGINT or SIGHUP it saves its blocks to server-N.data in
its `directory`. If it can't, it logs why and goes on serving, or, if the file
may have been written all the same, keeps its blocks but serves nothing. Its
unit's stop, and a reboot, then wait without limit unless it has been drained.
Fix the disk, and send SIGTERM again: `systemctl kill fairfetch-server@ID`.

Absences. While a server is awaited, others stand in for it and take only new
writes, and its shards count as degraded. If it returns later than that, it
still takes back each shard of which it has more than its stand-in. Its shards
are rebuilt:
  - At once, if it is seen to crash, returns empty, is drained or forgotten, or
    is kept out for being slow or for a broken path.
  - After timing.absence_ms, if it is paused, cut off or without power.
  - That long after it last told the controllers that it is saving or loading,
    which it stops doing if its disk does less than 100 MB/s.
  - Once it has saved, after four times as long as its link takes to carry its
    blocks, and 15 minutes at most. If it won't be back, drain or forget it.

Slowness. A server is slow if it stalls for most of the time, in pauses of over
10 ms, or if its link falls to a few hundredths of its rate, but not if it does
more work than its peers or they answer as late. `status` names it within about
10 s. If the others can do without its memory and its disk, one such server in
each group is marked down until it has been sound for 5 s, and twice as long
after each relapse.

A missing disk. Started without its disk, it counts as empty. Mount the disk
under the running server, and blocks that read as lost come back, but for those
written since. If you stop it first, copy what it saves to the disk as
server-N.data.unused-2, and add the files of its server-N.sealed to the disk's.

A new address. Started elsewhere without its data, it waits while the old
process answers or is paused. If that had a shard's last copy, it also waits for
`fairfetch forget`, and `status` says so.

Saves that it sets aside. A running server gives lost blocks back from the first
two. All may be deleted once no shard is lost or degraded.
  server-N.data.unused*: A save that the cluster had gone on without.
  server-N.data.stray*: The save of a server whose folder had gone to another
    process or cluster. It may be the only copy. To resume from it, rename it to
    server-N.data before the server starts.
  server-N.data.damaged*: A save with no sound list of its blocks. No server
    reads it.

Room. A server that is over 75% full gives shards to emptier ones. A new block
gets FF_FULL if either of its servers is full: with three servers or more, only
after waiting up to four leases for such a move. If it raced for a backup's last
room, its write is reported as unknown, and the block reads as unwritten and
takes no other write until there is room. A second copy that fits only on its
primary's host goes there, and the shard counts as degraded.

Damage. It checks all its blocks in the background at 128 MB a second, which is
about 70 minutes a pass for 512 GB. If the other copy is lost before damage is
found, the block gives FF_CORRUPT.)";

constexpr const char* kAgentHelp = R"(
examples/cluster.toml explains the settings.

On SIGTERM it first finishes the calls under way. It waits up to 5 s for steps
to end, and up to 60 s for writes that a server holds up. Programs attach to the
next agent by themselves, and keep their private regions and their room on the
node.

If it dies, a private region is deleted only once its process has ended: by the
next agent, or after reap_after_ms by a controller on the same host. If the
files agent-N.roll* are deleted, a process keeps its regions until it lets go of
them, its id is gone or the machine has restarted. Where the agent can't see the
process, is on another machine, or never knew it, they stay until `region delete
--id`.

If the node's id is started on a second host, or on an image of its machine,
that agent serves after 5 s, provided that half of the servers are up. The first
logs that and goes idle, and its programs keep their private regions and
replaced versions. After a reboot that did not stop the last agent, the next
registers once that has been silent for 2 s, and serves 5 s later.

After a restore from a backup, programs' private and unpublished regions are
deleted, so their calls give FF_NOT_FOUND, a `put` fails and a program under
`run` ends. A handle on a region that had grown since the backup must be opened
again. An agent that has not kept its /dev/shm through a full stop can't rule a
restore out, so it deletes those regions too. In a container, give it the
host's.)";

constexpr const char* kControllerHelp = R"(
examples/cluster.toml explains the settings.

While one controller is down, a failover takes 100 ms more, and each agent waits
1.5 s, once, on one that hangs. While all are down, or most of etcd, open
regions work on each node that reaches more than half of the servers, unless it
had been listed as absent. On any other node they stop after 5 s. Attaching,
opening and creating fail after 6 s, or at the call's deadline if that is
sooner.

A server that other daemons can't reach is kept out of the map until they can.
That is done for one server at a time, the one with the most broken paths, and
only while two others are up. An agent that misses half of the servers, or more
than three, has none replaced. For a minute after two false alarms, a few
complaints count only once they have stood for three leases.

A controller that can't reach the servers' admin ports keeps the replaced
versions that a dead host had open.

Controllers compact etcd to its last 1,000 revisions, or to none once it holds 4
MiB. That would drop the history of every key, so they stop, and log a warning,
while it holds a key that is no cluster's. If it holds only one cluster, they
also stop for an hour after another program has written.)";

constexpr const char* kMetricsTokenHelp = R"(
Save it in the file that Prometheus's `authorization: credentials_file` names.
It gives no other right, and changes with the secret. A wrong one gets status
403. Tenants are labelled by id, and the controllers' series also carry `name`.)";

void add_daemon(CLI::App& app, Role role, const std::string& description, const char* help) {
  auto id = std::make_shared<std::size_t>(0);
  const auto start = [=](const std::filesystem::path& file) {
    const ClusterConfig config = load_config(file);
    require_no_copy(config);
    if (*id >= process_count(config, role)) {
      fail(FF_INVALID, "the cluster file lists no {} {}", role_name(role), *id);
    }
    net::keep_memory_reserve();
    Process(config.directory, role, *id).become();
    // A log or a save that can't be written is an error, and must not end the daemon.
    for (const int number : {SIGPIPE, SIGXFSZ}) std::signal(number, SIG_IGN);
    try {
      const DaemonLog log(STDOUT_FILENO);
      run(role, config, *id, file);
    } catch (const std::exception&) {
      silence_stalled_errors();
      throw;
    }
  };
  add_config_command(app, std::string(role_name(role)), description, start)
      ->footer(help)
      ->add_option("--id", *id, "Its place among its kind in the cluster file, from 0")
      ->required();
}

void add_secret(CLI::App& app) {
  auto file = std::make_shared<std::string>();
  CLI::App* command = app.add_subcommand("secret", "Write a new cluster secret to a file");
  command->add_option("FILE", *file)->required();
  command->callback([file] {
    if (exists(std::filesystem::symlink_status(*file))) fail(FF_EXISTS, "{} exists", *file);
    write_private_file(*file, random_token() + "\n");
  });
}

void add_daemons(CLI::App& app) {
  add_daemon(app, Role::kServer, "Run a memory server", kServerHelp);
  add_daemon(app, Role::kAgent, "Run a compute node's agent", kAgentHelp);
  add_daemon(app, Role::kController, "Run a controller", kControllerHelp);
  add_secret(app);
  add_config_command(app, "metrics-token", "Print the token that shows tenants in /metrics",
                     [](const std::filesystem::path& file) {
                       fmt::print("{}\n", metrics_token(load_config(file).secret));
                     })
      ->footer(kMetricsTokenHelp);
}

const Command kDaemons(add_daemons);

}  // namespace
}  // namespace ff
