#include <nlohmann/json.hpp>
#include <set>

#include "admin/wait_until.h"
#include "base/error.h"
#include "cli/command.h"
#include "cli/operator_options.h"
#include "cluster/operator_client.h"

namespace ff {
namespace {

// With no new map and no file handed over for this long, the drain is stuck.
constexpr Nanos kStallTimeout = 600 * kSecond;

// A server with no part in a shard may still have the only sound copy of a block. It frees such
// blocks once their primary wants none. While it is down, their shard is degraded. Its disk is
// freed once other servers' disks have taken over, and the map must say so before it stops.
bool is_drained(const Json& status, const Json& server) {
  if (server["shards_held"] != 0) return false;
  const int together = status.value("shards_on_one_host", 0) +
                       status.value("shards_in_one_rack", 0) -
                       status.value("shards_left_together", 0);
  if (!server.value("heard", true)) return status["degraded_shards"] == together;
  return server.value("used_bytes", Json(0)) == 0 && server.value("disk_bytes", Json(0)) == 0 &&
         !server.value("has_needed_save", false) &&
         (server.value("emptied", true) || !server.value("disk_listed", true));
}

Json progress_of(const Json& status, ServerId id) {
  return {status["epoch"], status["servers"][id].value("disk_bytes", Json())};
}

bool has_moved(const Json& status, ServerId id, const Json& progress) {
  if (!status.contains("epoch") || id >= status["servers"].size()) return false;
  const Json& server = status["servers"][id];
  // A controller that has not read etcd may have yet to hear that the drain has begun.
  if (!server["draining"]) return status.value("current", false);
  return progress_of(status, id) != progress || is_drained(status, server);
}

// Returns the last status.
Json wait_drained(const OperatorClient& cluster, ServerId id) {
  std::set<std::string> told;
  for (Json progress;;) {
    Json status;
    const bool moved = wait_until(kStallTimeout, [&] {
      status = cluster.status();
      for (const std::string problem : status["problems"]) {
        if (told.insert(problem).second) fmt::print(stderr, "Problem: {}\n", problem);
      }
      return has_moved(status, id, progress);
    });
    if (!moved)
      fail(FF_TIMEOUT, "server {} is not draining any further: see `fairfetch status`", id);
    progress = progress_of(status, id);
    const Json& server = status["servers"][id];
    if (server.value("forgotten", false)) fail(FF_NOT_FOUND, "server {} has been forgotten", id);
    if (!server["draining"])
      fail(FF_UNAVAILABLE, "server {} restarted, or its drain was cancelled", id);
    if (is_drained(status, server)) return status;
    if (isatty(STDERR_FILENO) != 0)
      fmt::print(stderr, "{} shards to go  \r", server["shards_held"].dump());
  }
}

// A disk that is down or can't be listed may have the last copy of anything.
void wait_for_other_disks(const OperatorClient& cluster, ServerId id) try {
  cluster.sync(/*despite_losses=*/true);
} catch (const Error& error) {
  fail(error.status(), "server {}'s disk can't be read, and may have files that are needed: {}", id,
       error.what());
}

constexpr const char* kDrainHelp = R"(
It returns when the server holds nothing, in memory or on disk, and no save in
its folder has blocks of lost shards. If its disk can't be listed, it waits
until the other disks have every sealed region. If the server is down, it waits
until that has no part in any shard, and no shard is degraded.

A drained server takes copies again if it restarts, or if no other server can.
So check that its `shards_held` is 0 before you stop it.)";

void add_drain(CLI::App& app) {
  auto server = std::make_shared<ServerId>();
  auto cancel = std::make_shared<bool>(false);
  auto together = std::make_shared<bool>(false);
  const auto drain = [=](const ClusterConfig& config) {
    const OperatorClient cluster(config);
    cluster.set_draining(*server, !*cancel, *together);
    if (*cancel) return;
    const Json status = wait_drained(cluster, *server);
    const Json& last = status["servers"][*server];
    const bool is_listed = last.value("disk_listed", true);
    if (!is_listed) wait_for_other_disks(cluster, *server);
    if (status.value("lost_shards", 0) != 0 && !(is_listed && last.value("heard", true))) {
      fmt::print(
          "Server {} has no part in any shard, and can be stopped. Keep its folder: it can't be "
          "read now, and a save in it may have the blocks of lost shards.\n",
          *server);
    } else {
      fmt::print("Server {} holds nothing, and can be stopped.\n", *server);
    }
  };
  CLI::App* command = add_cluster_command(app, "drain", "Move every copy off a server", drain);
  command->footer(kDrainHelp);
  command->add_option("SERVER", *server, "Its id")->required();
  command->add_flag("--cancel", *cancel, "Let it take shards again");
  command->add_flag("--together", *together,
                    "Even if all copies end up in one rack or on one host");
}

const Command kDrain(add_drain);

}  // namespace
}  // namespace ff
