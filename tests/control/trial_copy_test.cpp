// A copy of a running cluster, made from a backup.
#include <csignal>
#include <ranges>

#include "admin/crypto.h"
#include "cluster/adoption.h"
#include "cluster/ports.h"
#include "control/deployment_fixture.h"
#include "controller_daemon/rollback_check.h"

namespace ff {
namespace {

using TrialCopy = DeploymentTest;

TIMED_SUITE(TrialCopy);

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
  EtcdClient records(patient(copy.config()));
  records.call("kv/deleterange", every_key);
  const Json backup = back_up();
  for (const auto& [key, value] : backup.items()) {
    records.call("kv/put", {{"key", absl::Base64Escape(key)}, {"value", value}});
  }
  start_daemons(copy);
  EXPECT_TRUE(has_problem(copy, "fairfetch adopt"));
  adopt_records(copy.config());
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

// It has all the live cluster's files as they were at a backup, and its etcd.
class CopyOnTheLiveEtcd : public DeploymentTest {
 protected:
  void expect_refusal(bool has_own_secret, bool is_live_stopped) {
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
    for (const auto& [role, id] : all_daemons(cluster->config()) | std::views::reverse) {
      if (is_live_stopped && role != Role::kEtcd) cluster->stop(role, id);
    }
    const auto agents = [&] { return back_up().at("/fairfetch/agent/0"); };
    const Json before = agents();

    start_daemons(copy);
    for (ServerId id = 0; id < 3; ++id) {
      ASSERT_TRUE(logs(other.path() / fmt::format("logs/server-{}.log", id), "loaded"));
    }
    EXPECT_TRUE(has_problem(LocalCluster::attach(other.path()), "with other controllers"));
    EXPECT_FALSE(wait_until(2 * kSecond, [&] { return agents() != before; }));
    if (is_live_stopped) cluster->revive();
    EXPECT_EQ(status_of(*cluster)["lost_shards"], 0);
    expect_stored("a", 7000);
  }
};

TIMED_SUITE(CopyOnTheLiveEtcd);

TEST_F(CopyOnTheLiveEtcd, ChangesNothingWithItsOwnSecret) { expect_refusal(true, false); }

TEST_F(CopyOnTheLiveEtcd, ChangesNothingWithTheLiveClustersSecret) { expect_refusal(false, false); }

TEST_F(CopyOnTheLiveEtcd, ChangesNothingWhileTheLiveClusterIsStopped) {
  expect_refusal(false, true);
}

class Adoption : public DeploymentTest {
 protected:
  [[nodiscard]] ClusterConfig file() const { return load_config(directory / "cluster.toml"); }
  ControllerConfig new_controller() {
    const std::string address = ports.reserve();
    return {address, ports.reserve(), address};
  }

  PortReservations ports;
};

TIMED_SUITE(Adoption);

TEST_F(Adoption, LetsAClusterMoveAndChangeItsSecret) {
  up();
  store("a", 100);
  for (const auto& [role, id] : all_daemons(cluster->config()) | std::views::reverse) {
    if (role != Role::kEtcd) cluster->stop(role, id);
  }
  forget_mark();
  write_private_file(directory / "secret", random_token());
  change_config([&](ClusterConfig& config) { config.controllers[0] = new_controller(); });
  const Json records = back_up();
  start_daemons(*cluster);
  LocalCluster moved = LocalCluster::attach(directory);
  EXPECT_TRUE(has_problem(moved, "fairfetch adopt"));
  EXPECT_EQ(back_up(), records);
  EXPECT_EQ(adopt_records(file()), cluster->config().controller_addresses());
  moved.wait_ready(Role::kAgent, 0);
  moved.wait_ready(Role::kAgent, 1);
  expect_stored("a", 100);
}

TEST_F(Adoption, StopsTheControllersThatRunElsewhere) {
  up();
  ClusterConfig elsewhere = file();
  elsewhere.controllers[0] = new_controller();
  adopt_records(elsewhere);
  const Json records = back_up();
  EXPECT_THAT([&] { add_tenant(); }, Fails(FF_UNAVAILABLE, "with other controllers"));
  EXPECT_EQ(back_up(), records);
  adopt_records(file());
  EXPECT_TRUE(succeeds_in_time([&] { add_tenant(); }));
}

TEST_F(Adoption, DoesNotMakeAnOldEtcdCurrent) {
  up();
  const Json records = back_up();
  add_tenant();
  cluster->kill(Role::kController, 0);
  restore(records);
  ClusterConfig elsewhere = file();
  elsewhere.controllers[0] = new_controller();
  for (int round = 0; round < 3; ++round) {
    adopt_records(elsewhere);
    adopt_records(file());
  }
  cluster->start(Role::kController, 0);
  EXPECT_TRUE(has_problem(*cluster, "not believed"));
}

TEST_F(Adoption, IsNotNeededForAControllerThatAListedOneKnows) {
  up();
  const ControllerConfig added = new_controller();
  change_config([&](ClusterConfig& config) { config.controllers.push_back(added); });
  cluster->kill(Role::kController, 0);
  cluster->start(Role::kController, 0);
  EXPECT_TRUE(wait_until(kPatience, [&] {
    std::string head;
    absl::Base64Unescape(back_up().at("/fairfetch/head").get<std::string>(), &head);
    return unpack_head(head).controllers == file().controller_addresses();
  }));
}

TEST_F(Adoption, FindsNothingUnderAnotherName) {
  up();
  ClusterConfig named = file();
  named.name = "other";
  EXPECT_EQ(adopt_records(named), std::nullopt);
}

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
