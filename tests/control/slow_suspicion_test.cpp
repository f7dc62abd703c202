#include <csignal>

#include "cluster/operator_client.h"
#include "control/deployment_fixture.h"

namespace ff {
namespace {

using SlowSuspicion = DeploymentTest;

TIMED_SUITE(SlowSuspicion);

// The controller waits that long for the servers before it answers.
TEST_F(SlowSuspicion, ARegionCanBeDeletedWhileEveryServerIsPaused) {
  up();
  store("a", 100);
  cluster->stop(Role::kController, 0);
  for (const ServerId id : {0, 1, 2}) cluster->stop(Role::kServer, id);
  change_config([](ClusterConfig& config) { config.timing.suspect_ns = 2 * kSecond; });
  cluster->revive();
  for (const ServerId id : {0, 1, 2}) cluster->signal(Role::kServer, id, SIGSTOP);
  const OperatorClient operators(load_config(directory / "cluster.toml"));
  operators.remove_region("default", "a");
  EXPECT_TRUE(operators.regions().empty());
}

TEST_F(SlowSuspicion, ARegionCanBeCreatedBeforeASilentServerIsSuspected) {
  LocalOptions pair = options(directory);
  pair.servers = 2;  // Of more, one is also replaced on complaints.
  cluster.emplace(pair);
  cluster->stop(Role::kController, 0);
  change_config([](ClusterConfig& config) { config.timing.suspect_ns = 60 * kSecond; });
  restart(Role::kController, 0);
  cluster->stop(Role::kAgent, 0);
  restart(Role::kAgent, 0);
  const fairfetch::Job job = attach();
  {
    const auto scratch_region = job.create("", {1, FF_REGION_PRIVATE});
    cluster->signal(Role::kServer, 1, SIGSTOP);
  }
  EXPECT_NO_THROW(std::ignore = job.create("data", {.size_bytes = 1}));
  cluster->signal(Role::kServer, 1, SIGCONT);
}

}  // namespace
}  // namespace ff
