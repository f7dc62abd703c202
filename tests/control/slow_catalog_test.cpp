// Controllers that work, but take long.
#include "admin/admin_client.h"
#include "admin/admin_server.h"
#include "base/pack.h"
#include "cluster/ports.h"
#include "control/deployment_fixture.h"
#include "control/etcd_relay.h"
#include "controller/catalog.h"

namespace ff {
namespace {

void sleep_ns(Nanos time) { std::this_thread::sleep_for(std::chrono::nanoseconds(time)); }

// Each call waits in its queue for twice as long as a first try lasts.
TIMED_TEST(BusyController, IsWaitedForUntilTheCallersDeadline) {
  PortReservations ports;
  ClusterConfig config;
  config.secret = "secret";
  config.controllers = {{.admin = ports.reserve()}};
  AdminServer controller({config.controllers[0].admin, config.secret, "test"});
  controller.handle("/change", [&](const Json&, Nanos expiry) {
    sleep_ns(2 * call_timeout_ns(config.timing));
    if (clock_now() >= expiry) fail(FF_UNAVAILABLE, "it has expired");
    return Json(true);
  });
  controller.start([] { return true; }, [] { return Json(); });
  EXPECT_EQ(ControllerClient(config).change("/change", {}, clock_now() + 2 * kPatience), true);
}

using LaggingController = DeploymentTest;

TIMED_TEST_F(LaggingController, ReadsEtcdBeforeItGivesAStatus) {
  up(3);
  const ControllerClient first(cluster->config());
  for (std::uint64_t count = 1; count <= 5; ++count) {
    const NewRegion spec{"", 1, RegionKind::kPrivate};
    const RegionRecord draft{.spec = spec, .tenant = 1, .creator = {9}, .request = count};
    first.call("/region/create", {{"draft", pack(draft)}}, kPatience);
    Nanos asked_at = 0;
    const Json status = answer_to([&] {
      asked_at = clock_now();  // A try that gets no answer is no wait of the controller's.
      return cluster->call(Role::kController, 1, "/status", {});
    });
    const bool has_waited = clock_now() - asked_at >= call_timeout_ns(cluster->config().timing) / 2;
    EXPECT_TRUE(status["regions"] == count || has_waited || !status["problems"].empty());
  }
}

using SlowEtcd = DeploymentTest;

TIMED_TEST_F(SlowEtcd, IsNotGivenUpOnAgainAfterEachCommit) {
  up();
  EtcdRelay relay(*cluster);
  cluster->kill(Role::kController, 0);
  ClusterConfig config = cluster->config();
  config.timing = {};
  config.etcd = {relay.endpoint()};
  relay.follow([](const Json&, const auto& pass_on) {
    pass_on();
    sleep_ns(Timing{}.suspect_ns + 50 * kMillisecond);
  });
  EtcdClient client(config);
  // A change needs both its announcement and its own commit.
  EXPECT_TRUE(succeeds_in_time([&] {
    for (const char* value : {"1", "0"}) client.commit_if({"absent"}, {{"key", value}});
  }));
}

}  // namespace
}  // namespace ff
