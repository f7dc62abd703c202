// An agent's start with another boot id, which an image of a running machine has too.
#include "control/control_fixture.h"
#include "runtime/catalog_client.h"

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

}  // namespace
}  // namespace ff
