// An agent's start with another boot id, which an image of a running machine has too.
#include <csignal>

#include "cluster/operator_client.h"
#include "control/deployment_fixture.h"
#include "daemon/catalog_client.h"
#include "daemon/machine_ids.h"

namespace ff {
namespace {

using Reboot = ControlTest;

// As an agent of node 1 on this machine, or on an image of it.
Registration start_node(CatalogClient& catalog, const std::string& boot) {
  Registration start;
  EXPECT_TRUE(succeeds_in_time([&] {
    start =
        catalog.register_agent(1, {.last_start = 1, .boot = boot, .machine = read_machine()}, {});
  }));
  return start;
}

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
  const Registration start = start_node(*image, "another");
  image->hold(HoldRecord{1, start.incarnation, 1}, start.sequence);
  const auto is_freed = [&] { return OperatorClient(cluster->config()).regions().size() == 1; };
  EXPECT_FALSE(wait_until(kPatience, is_freed));
}

// An agent deletes only those that it is told of.
TIMED_TEST_F(Reboot, NoStartOnAnImageIsToldOfTheFirstMachinesPrivateRegions) {
  up();
  const fairfetch::Region own = attach(1).create("", {1, FF_REGION_PRIVATE});
  for (const char* boot : {"image", "image", "image's next"}) {
    const auto image = make_catalog_client(cluster->config());
    start_node(*image, boot);
    EXPECT_THAT(image->hidden_regions(false), testing::IsEmpty()) << boot;
  }
  const auto first = make_catalog_client(cluster->config());
  start_node(*first, read_boot());
  EXPECT_EQ(first->hidden_regions(false).size(), 1);
}

TIMED_TEST_F(Reboot, FreesWhatTheProgramsOfASilentAgentHad) {
  up();
  const auto publish = [&] { attach().create("table", {1, FF_REGION_SEALED, 1}).seal(); };
  publish();
  const fairfetch::Region reader = attach(1).open("table");
  const fairfetch::Region own = attach(1).create("", {1, FF_REGION_PRIVATE});
  publish();
  // Its links stay open, as after a loss of power. Nothing shows that its programs live.
  cluster->signal(Role::kAgent, 1, SIGSTOP);
  std::this_thread::sleep_for(std::chrono::seconds(2));  // No heartbeat outlasts a reboot.
  const auto next = make_catalog_client(cluster->config());
  const Registration start = start_node(*next, "another");
  ASSERT_EQ(next->hidden_regions(false).size(), 1);
  const auto regions = [&] { return OperatorClient(cluster->config()).regions().size(); };
  const std::size_t before = regions();
  next->hold(HoldRecord{1, start.incarnation, 1}, start.sequence);
  EXPECT_TRUE(wait_until(kPatience, [&] { return regions() == before - 1; }));
  cluster->kill(Role::kAgent, 1);
}

}  // namespace
}  // namespace ff
