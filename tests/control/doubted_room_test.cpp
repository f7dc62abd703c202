// The room of replaced versions that a node may have open, though no record says so.
#include "control/control_fixture.h"
#include "known_issue.h"
#include "runtime/http/admin_client.h"

namespace ff {
namespace {

using DoubtedRoom = ControlTest;

TEST_F(DoubtedRoom, AVersionThatNobodyHasOpenStopsNoDrain) {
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
  std::string refusal;
  const auto is_taken = [&] {
    try {
      drain(2);
      return true;
    } catch (const Error& error) {
      EXPECT_EQ(error.status(), FF_FULL);
      refusal = error.what();
      return false;
    }
  };
  EXPECT_TRUE(wait_until(kPatience, [&] { return is_taken() || refusal.ends_with("largest: 1"); }));
  expect_known_issue([&] { EXPECT_TRUE(wait_until(5 * kSecond, is_taken)); });
}

}  // namespace
}  // namespace ff
