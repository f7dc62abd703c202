// What must go on working beside a node's clearance. cut_off_test.cpp has what it must end.
#include "protocol/clearance.h"

#include <csignal>

#include "control/deployment_fixture.h"
#include "runtime/control/operator_client.h"

namespace ff {
namespace {

class ClearanceTest : public DeploymentTest {
 protected:
  static bool is_cached(const fairfetch::Region& region) {
    return ff_peek(region.get(), 0, nullptr) == FF_OK;
  }
  fairfetch::Region cached_table() {
    const fairfetch::Job job = attach();
    job.create("table", {1, FF_REGION_SEALED}).seal();
    fairfetch::Region table = job.open("table");
    EXPECT_TRUE(wait_until(kPatience, [&] { return read(table, 0) == 0 && is_cached(table); }));
    return table;
  }
};

TEST_F(ClearanceTest, APrivateRegionNeedsNone) {
  LocalOptions slow = options(directory);
  slow.slowdown = 4;
  cluster.emplace(slow);
  const fairfetch::Region table = cached_table();
  const fairfetch::Region own = attach().create("", {2 * kBlockBytes, FF_REGION_PRIVATE});
  cluster->add_tenant("guest");
  cluster->signal(Role::kAgent, 0, SIGSTOP);
  OperatorClient(cluster->config()).grant("default", "*", "guest", Permission::kNone);
  cluster->kill(Role::kController, 0);
  cluster->signal(Role::kAgent, 0, SIGCONT);
  // The node hears of the revocation, and can't learn what it means.
  ASSERT_TRUE(wait_until(kPatience, [&] { return !is_cached(table); }));
  write(own, 0, 8);
  EXPECT_EQ(read(own, 0), 8);
  EXPECT_EQ(read(own, 1), 0);
  EXPECT_FALSE(is_cached(table));
  restart(Role::kController, 0);
  EXPECT_EQ(read(table, 0), 0);
}

TEST_F(ClearanceTest, ItStretchesWithTheTiming) {
  LocalOptions slow = options(directory);
  slow.slowdown = 100;
  cluster.emplace(slow);
  const fairfetch::Region leased = attach().create("", {1, FF_REGION_PRIVATE});
  const fairfetch::Region table = cached_table();
  cluster->stop(Role::kController, 0);
  EXPECT_FALSE(wait_until(3 * clearance_ns({}), [&] { return !is_cached(table); }));
}

}  // namespace
}  // namespace ff
