// An agent's start with another boot id, which an image of a running machine has too.
#include "control/deployment_fixture.h"
#include "known_issue.h"
#include "runtime/catalog_client.h"
#include "runtime/control/operator_client.h"
#include "runtime/machine_ids.h"

namespace ff {
namespace {

using Reboot = ControlTest;

TIMED_TEST_F(Reboot, AnAgentTakesOverAfterAPowerCutThoughHalfOfTheServersStayDown) {
  LocalOptions shape = options(directory);
  shape.servers = 4;
  cluster.emplace(shape);
  cluster->kill(Role::kController, 0);
  for (const NodeId id : {0, 1}) cluster->kill(Role::kAgent, id);
  for (const ServerId id : {0, 1, 2, 3}) cluster->kill(Role::kServer, id);
  for (const ServerId id : {0, 1}) cluster->start(Role::kServer, id);
  cluster->start(Role::kController, 0);

  const auto catalog = make_catalog_client(cluster->config());
  const auto takes_over = [&] {
    try {
      EXPECT_TRUE(catalog->register_agent(0, {.last_start = 1, .boot = "another"}, {}).must_wait);
      return true;
    } catch (const Error& error) {
      if (error.status() != FF_UNAVAILABLE) throw;
      return false;
    }
  };
  EXPECT_TRUE(wait_until(kPatience, takes_over));
}

// The image's agent finds none of the node's programs in its boot, and so holds nothing.
TIMED_TEST_F(Reboot, IsNotAssumedWhileTheFirstAgentIsStillHeard) {
  up();
  const auto publish = [&] { attach().create("table", {1, FF_REGION_SEALED, 1}).seal(); };
  publish();
  const fairfetch::Region reader = attach(1).open("table");
  publish();
  const auto image = make_catalog_client(cluster->config());
  Registration start;
  ASSERT_TRUE(succeeds_in_time([&] {
    start = image->register_agent(
        1, {.last_start = 1, .boot = "another", .machine = read_machine()}, {});
  }));
  image->hold(HoldRecord{1, start.incarnation, 1}, start.sequence);
  const auto is_freed = [&] { return OperatorClient(cluster->config()).regions().size() == 1; };
  expect_known_issue([&] { EXPECT_FALSE(wait_until(kPatience, is_freed)); });
}

}  // namespace
}  // namespace ff
