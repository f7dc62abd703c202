#include <fmt/format.h>

#include <thread>

#include "base/clock.h"
#include "base/error.h"
#include "cli/command.h"
#include "cli/operator_options.h"
#include "cluster/operator_client.h"

namespace ff {
namespace {

struct StopQuestion {
  std::set<ServerId> servers;
  std::string rack;
  double wait_seconds = 0;
};

void await_leave_to_stop(const ClusterConfig& config, const StopQuestion& question) {
  constexpr std::chrono::milliseconds kPause(200);
  const OperatorClient cluster(config);
  const Nanos deadline = clock_now() + static_cast<Nanos>(question.wait_seconds * kSecond);
  for (;; std::this_thread::sleep_for(kPause)) {
    std::string objection;
    try {
      objection = cluster.why_not_to_stop(question.servers, question.rack);
    } catch (const Error& error) {
      if (error.status() != FF_UNAVAILABLE) throw;
      objection = error.what();
    }
    if (objection.empty()) return fmt::print("It is safe to stop now.\n");
    if (clock_now() >= deadline) fail(FF_UNAVAILABLE, "it is not safe to stop now: {}", objection);
  }
}

constexpr const char* kOkToStopHelp = R"(
Otherwise it gives the reason:
  - Shards in their groups are degraded, being moved or about to be. Wait.
  - Shards would have no copy that is up, or under half of the servers would be
    up, which deletions need while a node is silent. Stop fewer at once.
  - The others lack room for two copies of all that regions have been promised,
    or too few sound disks would be left for a `sync`. Add a server. With only
    two, writes wait during each restart.
  - A server's disk is failing. Fix it, or drain the server.

The answer reserves nothing, so let only one operator or script stop servers at
a time. It doesn't consider controllers and members of etcd on those hosts.

While a server is away, its older blocks have one copy in memory and one in its
save. If their other server dies then, nothing is lost, but those shards are out
of use until the first is back. To rule that out, drain each server before its
restart, which copies three times its contents. Once a stopped server is no
longer awaited, room is kept for one more loss, so a nearly full cluster refuses
creations and growths with FF_UNAVAILABLE until it is back.

Every controller answers the same question at its admin port, with no secret:
GET /ok-to-stop/servers/3,4 and GET /ok-to-stop/rack/NAME give status 200, or
503 with the reason. A server's /serving gives 200 once it has joined, and its
/ready once a controller has since found every shard whole and at rest.)";

void add_ok_to_stop(CLI::App& app) {
  constexpr double kLongestWait = 1e7;
  auto question = std::make_shared<StopQuestion>();
  CLI::App* command = add_cluster_command(
      app, "ok-to-stop", "Succeed only if stopping servers now loses no data and stops no call",
      [question](const ClusterConfig& config) { await_leave_to_stop(config, *question); });
  command->footer(kOkToStopHelp);
  command->add_option("SERVER", question->servers, "Their ids");
  command->add_option("--rack", question->rack, "All the servers of this rack");
  command->add_option("--wait", question->wait_seconds, "Wait up to so many seconds for that")
      ->option_text("SECONDS")
      ->check(CLI::Range(0.0, kLongestWait));
}

const Command kOkToStop(add_ok_to_stop);

}  // namespace
}  // namespace ff
