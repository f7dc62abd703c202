// A copy of a running cluster, made from a backup.
#include <csignal>

#include "control/deployment_fixture.h"
#include "runtime/control/crypto.h"
#include "runtime/control/provenance.h"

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

// Members of etcd that start from their backed-up folders become the live ones.
class CopyOnTheLiveEtcd : public DeploymentTest {
 protected:
  void expect_refusal(bool has_own_secret, const std::string& words) {
    up();
    store("a", 100);
    const ScratchDirectory other;
    LocalCluster copy(options(other.path()));
    kill_daemons(copy);
    // A folder with no etcd of its own is a deployed host's.
    copy.kill(Role::kEtcd, 0);
    std::filesystem::remove_all(other.path() / "etcd");
    std::filesystem::remove(Process(other.path(), Role::kEtcd, 0).lock_file());
    cluster->down();
    for (const char* name :
         {"secret", "controller-0.mark", "server-0.data", "server-1.data", "server-2.data"}) {
      write_private_file(other.path() / name, text_of(directory / name));
    }
    if (has_own_secret) write_private_file(other.path() / "secret", random_token());
    up();
    load(attach().open("a"), 7000);
    ClusterConfig config = copy.config();
    config.etcd = cluster->config().etcd;
    write_private_file(other.path() / "cluster.toml", config_text(config));
    const auto agents = [&] { return back_up().at("/fairfetch/agent/0"); };
    const Json before = agents();

    start_daemons(copy);
    for (ServerId id = 0; id < 3; ++id) {
      ASSERT_TRUE(logs(other.path() / fmt::format("logs/server-{}.log", id), "loaded"));
    }
    EXPECT_TRUE(has_problem(LocalCluster::attach(other.path()), words));
    EXPECT_FALSE(wait_until(2 * kSecond, [&] { return agents() != before; }));
    EXPECT_EQ(cluster->status()["lost_shards"], 0);
    expect_stored("a", 7000);
  }
};

TEST_F(CopyOnTheLiveEtcd, ChangesNothingWithItsOwnSecret) {
  expect_refusal(true, "etcd holds another cluster");
}

TEST_F(CopyOnTheLiveEtcd, NorWithTheSameSecret) { expect_refusal(false, "still runs elsewhere"); }

TEST_F(TrialCopy, AControllerDoesNotFollowRecordsThatPassToAnotherSecret) {
  up();
  std::string bytes;
  cluster->signal(Role::kController, 0, SIGSTOP);
  ASSERT_TRUE(absl::Base64Unescape(back_up().at("/fairfetch/head").get<std::string>(), &bytes));
  Head head = unpack_head(bytes);
  head.sequence += 10;
  head.seal = "another's";
  etcd("kv/put", {{"key", absl::Base64Escape("/fairfetch/head")},
                  {"value", absl::Base64Escape(pack_head(head))}});
  cluster->signal(Role::kController, 0, SIGCONT);
  EXPECT_TRUE(has_problem(*cluster, "another secret"));
}

}  // namespace
}  // namespace ff
