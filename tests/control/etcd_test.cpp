// What controllers make of an etcd that is shared, old, altered, full or out of reach.
#include <absl/strings/escaping.h>

#include <csignal>
#include <fstream>

#include "admin/crypto.h"
#include "base/files.h"
#include "base/parallel.h"
#include "cluster/operator_client.h"
#include "control/deployment_fixture.h"
#include "controller_daemon/etcd_client.h"
#include "daemon/catalog_client.h"
#include "known_issue.h"

namespace ff {
namespace {

namespace fs = std::filesystem;

class EtcdTest : public DeploymentTest {
 protected:
  // Starts the daemons of a new cluster, with new ports, on the first one's etcd.
  void start_second(const std::string& name, const std::string& secret) {
    second.emplace(options(other.path()));
    kill_daemons(*second);
    fs::remove(other.path() / "controller-0.mark");
    ClusterConfig config = second->config();
    config.name = name;
    config.etcd = cluster->config().etcd;
    write_private_file(other.path() / "cluster.toml", config_text(config));
    write_private_file(other.path() / "secret", secret);
    start_daemons(*second);
  }

  ScratchDirectory other;
  std::optional<LocalCluster> second;
};

TIMED_SUITE(EtcdTest);

using EtcdMemory = DeploymentTest;

// Only a snapshot lets it drop the commits that it keeps in memory.
TEST_F(EtcdMemory, ALocalOneTakesASnapshotAfterTenThousandCommits) {
  up();
  parallel_for(50, 50, [&](std::size_t /*thread*/) {
    EtcdClient client(patient(cluster->config()));
    for (int count = 0; count < 202; ++count) client.call("kv/put", {{"key", "eA=="}});
  });
  const auto is_snapshot = [](const fs::path& file) { return file.extension() == ".snap"; };
  EXPECT_TRUE(wait_until(kPatience, [&] {
    return std::ranges::any_of(fs::directory_iterator(directory / "etcd/member-0/member/snap"),
                               is_snapshot);
  }));
}

TEST_F(EtcdTest, AServerWithAnotherClustersDataIsNamed) {
  up();
  cluster->kill(Role::kServer, 1);
  fs::copy(fs::path(FIXTURES) / "format-1" / "server-1.data", directory);
  cluster->start(Role::kServer, 1);
  EXPECT_TRUE(has_problem(*cluster, "server 1 has another cluster's data"));
}

TEST_F(EtcdTest, ASecondClusterIsRefusedWhateverItsSecret) {
  up_with_no_failover();
  store("a", 100);
  const Json before = back_up();
  for (const std::string& secret : {random_token(), cluster->config().secret}) {
    start_second("", secret);
    EXPECT_TRUE(has_problem(LocalCluster::attach(other.path()), "etcd holds another cluster"));
    second->erase();
  }
  EXPECT_EQ(back_up(), before);
  expect_stored("a", 100);
}

TEST_F(EtcdTest, NamedClustersShareAnEtcd) {
  up();
  store("a", 100);
  start_second("second", cluster->config().secret);
  LocalCluster named = LocalCluster::attach(other.path());
  named.wait_ready(Role::kAgent, 0);
  const std::string credential = named.add_tenant("default");
  const fairfetch::Job job({.directory = other.path().c_str(), .credential = credential.c_str()});
  EXPECT_THAT(job.regions(), testing::IsEmpty());
  write(job.create("a", {.size_bytes = 1}), 0, 7);
  EXPECT_EQ(read(job.open("a"), 0), 7);
  expect_stored("a", 100);
}

TEST_F(EtcdTest, AClusterKnowsItselfAfterItsSecretChangesOrItsMarkIsLost) {
  up();
  const auto restart_with = [&](const std::string& secret) {
    kill_daemons(*cluster);
    write_private_file(directory / "secret", secret);
    start_daemons(*cluster);
    LocalCluster::attach(directory).wait_healthy();
  };
  const std::string secret = random_token();
  restart_with(secret);
  forget_mark();
  restart_with(secret);

  // With all three changed, only the saved servers can tell.
  up();
  store("a", 100);
  cluster->down();
  write_private_file(directory / "secret", random_token());
  write_private_file(directory / "controller-0.mark", "");
  up();
  expect_stored("a", 100);
}

// Creating a region changes no map, so the backup is at the servers' epoch.
TEST_F(EtcdTest, ABackupThatLacksARegionIsRefusedUnderLiveOrSavedServers) {
  up();
  const Json backup = back_up();
  store("a", 100);
  forget_mark();
  const Json current = back_up();
  for (const bool saved : {false, true}) {
    forget_mark();
    for (ServerId id = 0; saved && id < 3; ++id) cluster->stop(Role::kServer, id);
    restore(backup);
    cluster->start(Role::kController, 0);
    for (ServerId id = 0; saved && id < 3; ++id) cluster->start(Role::kServer, id);
    EXPECT_TRUE(has_problem(*cluster, "a server has region"));
    EXPECT_THAT([&] { add_tenant(); }, Fails(FF_UNAVAILABLE, "etcd has lost"));
  }
  forget_mark();
  restore(current);
  restart(Role::kController, 0);
  expect_stored("a", 100);
}

TEST_F(EtcdTest, AnOldBackupDoesNotMoveOnBeforeTheSavedServersHaveSpoken) {
  up();
  store("a", 100);
  const Json backup = back_up();
  const Json epoch = status_of(*cluster)["epoch"];
  attach().remove("a");
  cluster->set_weight("default", 2);
  ASSERT_TRUE(memory_is_freed());
  ASSERT_TRUE(status_comes_to([&](const Json& status) {
    const auto is_past = [&](const Json& server) { return server["map_epoch"] > epoch; };
    return std::ranges::all_of(status["servers"], is_past);
  }));
  forget_mark();
  cluster->kill(Role::kServer, 0);
  for (const ServerId id : {1, 2}) cluster->stop(Role::kServer, id);
  restore(backup);
  cluster->start(Role::kController, 0);
  cluster->start(Role::kServer, 0);
  EXPECT_TRUE(has_problem(*cluster, "waiting for servers 1, 2"));
  EXPECT_EQ(back_up(), backup);
  cluster->start(Role::kServer, 1);
  EXPECT_TRUE(has_problem(*cluster, "and a server at map"));
}

TEST_F(EtcdTest, AMissingRecordIsNotTakenForADeletion) {
  up();
  store("a", 100);
  forget_mark();
  const Json whole = back_up();
  for (const char* key : {"/fairfetch/regions/0", "/fairfetch/tenant/1", "/fairfetch/head"}) {
    forget_mark();
    Json altered = whole;
    ASSERT_EQ(altered.erase(key), 1);
    restore(altered);
    cluster->start(Role::kController, 0);
    EXPECT_TRUE(has_problem(*cluster, "changed or deleted")) << key;
  }
  forget_mark();
  restore(whole);
  restart(Role::kController, 0);
  expect_stored("a", 100);
}

class FullEtcd : public EtcdTest {
 protected:
  // Leaves the node's lessor dead, and gives a job whose node doesn't know "sealed" by name.
  fairfetch::Job fill_and_kill() {
    up();
    attach().create("sealed", {1, FF_REGION_SEALED}).seal();
    fairfetch::Job job = attach(1);
    ControllerClient(cluster->config()).call("/leases/begin", {{"node", 1}}, kPatience);
    set_etcd_full(true);
    cluster->kill(Role::kController, 0);
    return job;
  }
};

TIMED_SUITE(FullEtcd);

TEST_F(FullEtcd, RegionsAreOpenedAfterTheControllersRestart) {
  const fairfetch::Job job = fill_and_kill();
  cluster->start(Role::kController, 0);
  EXPECT_TRUE(succeeds_in_time([&] { read(job.open("sealed"), 0); }));
}

TEST_F(FullEtcd, RegionsAreOpenedAfterTheControllerRestartsAtAnotherAddress) {
  const fairfetch::Job job = fill_and_kill();
  change_config([](ClusterConfig& config) {
    std::string& listen = config.controllers[0].listen;
    listen = "localhost" + listen.substr(listen.rfind(':'));
  });
  cluster->start(Role::kController, 0);
  ASSERT_TRUE(succeeds_in_time([&] { attach(1); }));
  expect_known_issue([&] { EXPECT_NO_THROW(std::ignore = job.open("sealed")); });
}

TEST_F(FullEtcd, IsNamedUntilItIsRepaired) {
  up();
  store("a", 100);
  set_etcd_full(true);
  EXPECT_THAT([&] { add_tenant(); }, Fails(FF_UNAVAILABLE, "database space exceeded"));
  expect_stored("a", 100);
  EXPECT_THAT(status_of(*cluster)["problems"].dump(), testing::HasSubstr("quota"));

  set_etcd_full(false);
  EXPECT_TRUE(status_comes_to([](const Json& status) { return status["problems"].empty(); }));
  add_tenant();
}

TEST_F(EtcdTest, EachFailureHasItsOwnWords) {
  up();
  EXPECT_THAT([&] { etcd("kv/put", Json::object()); },
              Fails(FF_UNAVAILABLE, "key is not provided"));
  EXPECT_THAT([&] { etcd("no/such", Json::object()); }, Fails(FF_UNAVAILABLE, "404"));
  cluster->signal(Role::kEtcd, 0, SIGSTOP);
  EXPECT_THAT([&] { EtcdClient(cluster->config()).call("kv/range", every_key); },
              Fails(FF_UNAVAILABLE, "does not answer"));
  EXPECT_TRUE(has_problem(*cluster, "does not answer"));
  const Json tenant{{"name", "t"}};
  EXPECT_THAT([&] { cluster->call(Role::kController, 0, "/tenant/add", tenant); },
              Fails(FF_UNAVAILABLE, "etcd at"));
  cluster->kill(Role::kEtcd, 0);
  EXPECT_THAT([&] { back_up(); }, Fails(FF_UNAVAILABLE, "can't be connected to"));
}

TEST_F(EtcdTest, JobsThatComeAndGoLeaveNoHistoryAndRewriteNoMap) {
  up();
  const auto map_writes = [&] {
    return etcd("kv/range", {{"key", absl::Base64Escape("/fairfetch/map")}})["kvs"][0]["version"];
  };
  const Json writes_before = map_writes();
  const auto catalog = make_catalog_client(cluster->config());
  const JobRef job{9, catalog->register_agent(9, {}, {}).incarnation, 1};
  catalog->end_agent(/*holds_nothing=*/true);  // Or the map would come to list it as absent.
  for (int round = 0; round < 650; ++round) {
    const RegionAnswers made = catalog->create(1, job, {{"", 1, RegionKind::kPrivate}}, kNever);
    catalog->discard({{job, made.at(0).region.id}});
  }
  EXPECT_EQ(map_writes(), writes_before);
  Json first_revision = every_key;
  first_revision["revision"] = 2;
  EXPECT_THAT([&] { etcd("kv/range", first_revision); }, Fails(FF_UNAVAILABLE, "compacted"));

  const Epoch epoch = status_of(*cluster)["epoch"];
  cluster->kill(Role::kController, 0);
  restart(Role::kController, 0);
  EXPECT_GE(status_of(*cluster)["epoch"], epoch);
  store("a", 100);
  expect_stored("a", 100);
}

TEST_F(EtcdTest, ACutOffControllerDoesNotCallTheServersDown) {
  up();
  const auto expect_cut = [&](const char* words) {
    EXPECT_TRUE(has_problem(*cluster, words));
    const Json status = status_of(*cluster);
    EXPECT_TRUE(status["degraded_shards"].is_null());
    for (const Json& server : status["servers"]) EXPECT_EQ(server["up"], true);
  };
  for (const ServerId id : {0, 1, 2}) cluster->signal(Role::kServer, id, SIGSTOP);
  expect_cut("hears no server");
  cluster->signal(Role::kEtcd, 0, SIGSTOP);
  expect_cut("controller 0 is cut off");
  cluster->signal(Role::kServer, 0, SIGCONT);
  expect_cut("hears 1 of 3");
}

}  // namespace
}  // namespace ff
