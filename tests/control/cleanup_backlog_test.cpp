// An agent that has many regions to delete still does its other duties.
#include "admin/admin_server.h"
#include "base/files.h"
#include "cluster/operator_client.h"
#include "cluster/ports.h"
#include "control/control_fixture.h"

namespace ff {
namespace {

constexpr std::size_t kBacklog = 256;

// Passes an agent's calls on to the controller. Until it is told to hurry, deleting the backlog
// takes longer than a test waits for anything.
class SlowDeleter {
 public:
  explicit SlowDeleter(const ClusterConfig& config)
      : controller_(config), server_({address, config.secret, "controller", 8}) {
    for (const std::string path :
         {"/agent/register", "/agent/confirm", "/agent/hidden", "/agent/hold", "/leases/begin",
          "/leases/collect", "/tenant/authenticate", "/region/open", "/region/reopen", "/settle"}) {
      server_.handle(path,
                     [this, path](const Json& request) { return controller_.call(path, request); });
    }
    server_.handle("/region/discard", [this](const Json& request) {
      has_begun = true;
      std::ignore = wait_until(2 * kPatience / kBacklog * request.at("each").size(),
                               [&] { return hurries.load(); });
      return controller_.call("/region/discard", request);
    });
    server_.start([] { return true; }, [] { return Json::object(); });
  }

  PortReservations ports;
  const std::string address = ports.reserve();
  std::atomic<bool> has_begun = false;
  std::atomic<bool> hurries = false;

 private:
  ControllerClient controller_;
  AdminServer server_;
};

using CleanupBacklogTest = ControlTest;

TIMED_TEST_F(CleanupBacklogTest, ARevocationDoesNotWaitForIt) {
  LocalOptions slow = options(directory);
  slow.slowdown = 4;
  cluster.emplace(slow);
  const OperatorClient operators(cluster->config());
  const std::string guest = cluster->add_tenant("guest");
  store("data", 100);
  cluster->grant("default", "data", "guest", false);
  {
    const fairfetch::Job ending = attach(1);
    std::vector<fairfetch::Region> left;
    left.reserve(kBacklog);
    while (left.size() < kBacklog) left.push_back(ending.create("", {1, FF_REGION_PRIVATE}));
    cluster->stop(Role::kAgent, 1);
  }
  SlowDeleter deleter(cluster->config());
  ClusterConfig config = cluster->config();
  config.controllers[0].admin = deleter.address;
  config.reap_after_ns = kMillisecond;
  write_private_file(directory / "cluster.toml", config_text(config));
  restart(Role::kAgent, 1);
  const fairfetch::Job job({.directory = directory.c_str(),
                            .node = 1,
                            .credential = guest.c_str(),
                            .cache_blocks = 256,
                            .timeout_ms = 30'000});
  const fairfetch::Region region = job.open("default/data");
  EXPECT_EQ(read(region, 5), 105);
  ASSERT_TRUE(wait_until(kPatience, [&] { return deleter.has_begun.load(); }));

  operators.grant("default", "data", "guest", Permission::kNone);
  EXPECT_TRUE(wait_until(
      kPatience, [&] { return ff_read(region.get(), 5, Stamped().words.data()) == FF_DENIED; }));
  deleter.hurries = true;
  EXPECT_TRUE(wait_until(3 * kPatience, [&] { return operators.regions().size() == 1; }));
}

}  // namespace
}  // namespace ff
