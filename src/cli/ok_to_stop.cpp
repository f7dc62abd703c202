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

void add_ok_to_stop(CLI::App& app) {
  constexpr double kLongestWait = 1e7;
  auto question = std::make_shared<StopQuestion>();
  CLI::App* command = add_cluster_command(
      app, "ok-to-stop", "Succeed only if stopping servers now loses no data and stops no call",
      [question](const ClusterConfig& config) { await_leave_to_stop(config, *question); });
  command->add_option("SERVER", question->servers, "Their ids");
  command->add_option("--rack", question->rack, "All the servers of this rack");
  command->add_option("--wait", question->wait_seconds, "Wait up to so many seconds for that")
      ->type_name("SECONDS")
      ->check(CLI::Range(0.0, kLongestWait));
}

const Command kOkToStop(add_ok_to_stop);

}  // namespace
}  // namespace ff
