// The room of replaced versions that a node may have open, though no record says so.
#include "admin/admin_client.h"
#include "cluster/operator_client.h"
#include "control/control_fixture.h"

namespace ff {
namespace {

using DoubtedRoom = ControlTest;

TIMED_TEST_F(DoubtedRoom, ADrainThatLacksItSaysHowToFreeIt) {
  up();
  cluster->wait_ready(Role::kServer, cluster->add_server());
  cluster->wait_healthy();
  const auto put = [&](std::uint64_t size_bytes) {
    attach().create("model", {size_bytes, FF_REGION_SEALED, /*replace=*/1}).seal();
  };
  const auto drain = [&](ServerId id) {
    ControllerClient(cluster->config())
        .call("/server/drain", {{"server", id}, {"draining", true}}, kPatience);
  };
  ASSERT_TRUE(wait_until(kPatience, [&] {
    const Json servers = status_of(*cluster).value("servers", Json::array());
    return servers.size() == 4 && servers[3].value("up", false);
  }));
  put(cluster->config().servers[0].capacity_blocks * kBlockBytes);
  cluster->kill(Role::kAgent, 1);
  std::filesystem::remove(directory / "agent-1.holds");
  restart(Role::kAgent, 1);
  put(1);
  drain(3);
  ASSERT_TRUE(wait_until(kPatience, [&] {
    return testing::Value([&] { drain(2); },
                          Fails(FF_FULL, "`fairfetch region delete --kept-for 1`"));
  }));
  const auto program =
      std::filesystem::read_symlink("/proc/self/exe").replace_filename("fairfetch");
  const std::string command =
      fmt::format("'{}' region delete --kept-for 1 --config '{}/cluster.toml'", program.string(),
                  directory.string());
  EXPECT_EQ(std::system(command.c_str()), 0);
  EXPECT_EQ(OperatorClient(cluster->config()).regions().size(), 1);
  EXPECT_NO_THROW(drain(2));
}

}  // namespace
}  // namespace ff
