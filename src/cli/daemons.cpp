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

void add_daemon(CLI::App& app, Role role, const std::string& description) {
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
  add_daemon(app, Role::kServer, "Run a memory server");
  add_daemon(app, Role::kAgent, "Run a compute node's agent");
  add_daemon(app, Role::kController, "Run a controller");
  add_secret(app);
  add_config_command(app, "metrics-token", "Print the token that shows tenants in /metrics",
                     [](const std::filesystem::path& file) {
                       fmt::print("{}\n", metrics_token(load_config(file).secret));
                     });
}

const Command kDaemons(add_daemons);

}  // namespace
}  // namespace ff
