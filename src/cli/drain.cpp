#include <nlohmann/json.hpp>
#include <set>

#include "base/error.h"
#include "base/wait_until.h"
#include "cli/command.h"
#include "cli/operator_options.h"
#include "runtime/control/operator_client.h"

namespace ff {
namespace {

// With no new map for this long, the drain is stuck.
constexpr Nanos kStallTimeout = 600 * kSecond;

// A server with no part in a shard may still have the only sound copy of a block. It frees such
// blocks once their primary wants none. While it is down, their shard is degraded. Its disk is
// freed once other servers' disks have taken over.
bool is_drained(const Json& status, const Json& server) {
  if (server["shards_held"] != 0) return false;
  return server.value("heard", true)
             ? server.value("used_bytes", Json(0)) == 0 && server.value("disk_bytes", Json(0)) == 0
             : status["degraded_shards"] == 0;
}

void wait_drained(const OperatorClient& cluster, ServerId id) {
  std::set<std::string> told;
  for (Json epoch;;) {
    Json status;
    const bool moved = wait_until(kStallTimeout, [&] {
      status = cluster.status();
      for (const std::string problem : status["problems"]) {
        if (told.insert(problem).second) fmt::print(stderr, "Problem: {}\n", problem);
      }
      return status.contains("epoch") &&
             (status["epoch"] != epoch || is_drained(status, status["servers"][id]));
    });
    if (!moved)
      fail(FF_TIMEOUT, "server {} is not draining any further: see `fairfetch status`", id);
    epoch = status["epoch"];
    const Json& server = status["servers"][id];
    if (server.value("forgotten", false)) fail(FF_NOT_FOUND, "server {} has been forgotten", id);
    if (!server["draining"])
      fail(FF_UNAVAILABLE, "server {} restarted, or its drain was cancelled", id);
    if (is_drained(status, server)) return;
    if (isatty(STDERR_FILENO) != 0)
      fmt::print(stderr, "{} shards to go  \r", server["shards_held"].dump());
  }
}

void add_drain(CLI::App& app) {
  auto server = std::make_shared<ServerId>();
  auto cancel = std::make_shared<bool>(false);
  const auto drain = [=](const ClusterConfig& config) {
    const OperatorClient cluster(config);
    cluster.set_draining(*server, !*cancel);
    if (*cancel) return;
    wait_drained(cluster, *server);
    fmt::print("Server {} holds nothing, and can be stopped.\n", *server);
  };
  CLI::App* command = add_cluster_command(app, "drain", "Move every copy off a server", drain);
  command->add_option("SERVER", *server, "Its id")->required();
  command->add_flag("--cancel", *cancel, "Let it take shards again");
}

const Command kDrain(add_drain);

}  // namespace
}  // namespace ff
