// A copy of a running cluster, made from a backup of its etcd and with the same secret.
#include "control/deployment_fixture.h"

namespace ff {
namespace {

using TrialCopy = DeploymentTest;

TEST_F(TrialCopy, ReachesNoLiveServer) {
  up();
  store("a", 100);
  const ScratchDirectory other;
  for (const char* name : {"secret", "credential"}) {
    write_private_file(other.path() / name, text_of(directory / name));
  }
  LocalCluster copy(options(other.path()));
  kill_daemons(copy);
  write_private_file(other.path() / "controller-0.mark", text_of(directory / "controller-0.mark"));
  EtcdClient records(copy.config());
  records.call("kv/deleterange", every_key);
  const Json backup = back_up();
  for (const auto& [key, value] : backup.items()) {
    records.call("kv/put", {{"key", absl::Base64Escape(key)}, {"value", value}});
  }
  start_daemons(copy);
  copy.wait_ready(Role::kAgent, 0);

  // Its map names the live servers.
  const fairfetch::Job job(
      {.directory = other.path().c_str(), .cache_blocks = 256, .timeout_ms = 2000});
  std::optional<fairfetch::Region> region;
  ASSERT_TRUE(succeeds_in_time([&] { region.emplace(job.open("a")); }));
  EXPECT_THROW(write(*region, 0, 200), Error);
  EXPECT_TRUE(logs("logs/server-1.log", "has none of this cluster's controllers"));
  expect_stored("a", 100);
}

}  // namespace
}  // namespace ff
