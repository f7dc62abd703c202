// fairfetch forget: the operator's word that servers are gone for good.
#include <absl/strings/ascii.h>

#include <iostream>
#include <nlohmann/json.hpp>

#include "admin/wait_until.h"
#include "base/error.h"
#include "cli/command.h"
#include "cli/operator_options.h"
#include "cluster/operator_client.h"
#include "controller/forgetting.h"
#include "controller_daemon/forget_call.h"
#include "controller_daemon/unheard_servers.h"

namespace ff {
namespace {

// The first of these servers whose row in the status passes the test.
std::optional<ServerId> find_server(const Json& status, const std::set<ServerId>& ids,
                                    const std::function<bool(const Json&)>& passes) {
  for (const Json& server : status.value("servers", Json::array())) {
    if (ids.contains(server["id"]) && passes(server)) return server["id"].get<ServerId>();
  }
  return std::nullopt;
}

// A server that no controller hears may still answer at its admin port, to a controller or to this
// host. A successor that is heard is no sign of the process that is to be forgotten.
std::optional<ServerId> find_unheard(const ClusterConfig& config, const Json& status,
                                     const std::set<ServerId>& ids) {
  std::vector<ServerId> silent;
  for (const Json& server : status.value("servers", Json::array())) {
    if (!ids.contains(server["id"]) || server["heard"] || server["forgotten"]) continue;
    if (server.value("runs_unheard", false)) return server["id"].get<ServerId>();
    silent.push_back(server["id"]);
  }
  const ServerVersions running = find_running(config, silent, call_timeout_ns(Timing{}));
  return running.empty() ? std::nullopt : std::optional(running.begin()->first);
}

// The controller that takes the call may hear less than the one that gives the status. A server
// that has just stopped is given the time to fall silent.
void require_down(const ClusterConfig& config, const std::set<ServerId>& ids) {
  std::optional<ServerId> live;
  std::optional<ServerId> unheard;
  std::ignore = wait_until(config.timing.suspect_ns + config.timing.heartbeat_ns, [&] {
    const Json status = OperatorClient(config).status();
    live = find_server(status, ids,
                       [](const Json& server) { return server["up"] && server["heard"]; });
    if (!live) unheard = find_unheard(config, status, ids);
    return !live && !unheard;
  });
  if (live) refuse_to_forget_live_server(*live);
  if (unheard) {
    fail(FF_INVALID,
         "server {} is running, though no controller hears it, so nothing was forgotten. See "
         "`fairfetch status`, and stop it first if it is to go",
         *unheard);
  }
}

void confirm(const std::string& servers) {
  fmt::print(stderr,
             "What no other server holds will be lost, and the old processes must have ended.\n"
             "Forget {}? [y/N] ",
             servers);
  std::string answer;
  std::getline(std::cin, answer);
  answer = absl::AsciiStrToLower(absl::StripAsciiWhitespace(answer));
  if (answer != "y" && answer != "yes") fail(FF_INVALID, "nothing was forgotten");
}

// Their copies are taken away by the next map, unless the controllers wait for other servers too.
Json await_next_map(const ClusterConfig& config, const std::set<ServerId>& ids) {
  Json status;
  std::ignore = wait_until(2 * call_timeout_ns(config.timing), [&] {
    status = OperatorClient(config).status();
    return !find_server(status, ids, [](const Json& server) { return server["shards_held"] != 0; });
  });
  return status;
}

void forget_and_report(const ClusterConfig& config, const std::set<ServerId>& ids) {
  const std::string servers = name_servers(std::vector(ids.begin(), ids.end()));
  require_down(config, ids);
  if (isatty(STDIN_FILENO) != 0) confirm(servers);
  forget_servers(config, ids);
  const Json status = await_next_map(config, ids);
  fmt::print("Forgot {}.\n", servers);
  if (const int lost = status.value("lost_shards", 0); lost != 0) {
    fmt::print("{} shards have lost every copy: older regions' blocks in them read as errors.\n",
               lost);
  }
  for (const std::string problem : status["problems"]) fmt::print(stderr, "Problem: {}\n", problem);
}

constexpr const char* kForgetHelp = R"(
With this you state that those servers' processes have ended. It asks for
confirmation on a terminal, and changes nothing if one of them is up or unknown,
or answers at its admin port. Keep their lines in the cluster file.

Shards that have another copy are rebuilt. The rest start again on other
servers, and their blocks that no disk has read as FF_DATA_LOST until they are
written whole. A node that can't be reached may still be using the old servers,
so those shards wait 5 s for it. If more than half of the servers are forgotten,
or start without their folders, they wait until that node is heard, and `status`
names it. If it is gone for good too, start its agent once on any host, and stop
it.

If both of a shard's servers are missing, bring back whichever you can before
you forget the other. Once both are forgotten, either can give the blocks back,
unless the shard had gone on without it. Started again, it joins empty, and
gives them back from any save in its folder. A forgotten process that turns up
takes no part and keeps its blocks: restart it. If its id has moved, stop it,
add the files of its server-N.sealed to the new folder's, and copy its save
there as server-N.data.unused-2.

If etcd has been restored from a backup, a missing server may be the only one
that knows of later writes, and forgetting it accepts the backup. If it then
returns with that later save, the controllers refuse etcd and name it. To go on
with the backup, stop that server, empty its `directory`, and start it again.)";

void add_forget(CLI::App& app) {
  auto ids = std::make_shared<std::set<ServerId>>();
  add_cluster_command(app, "forget", "Give up servers that are gone for good",
                      [ids](const ClusterConfig& config) { forget_and_report(config, *ids); })
      ->footer(kForgetHelp)
      ->add_option("SERVER", *ids, "Their ids")
      ->required();
}

const Command kForget(add_forget);

}  // namespace
}  // namespace ff
