// The control plane on real processes.
#include <csignal>
#include <fstream>
#include <nlohmann/json.hpp>
#include <thread>

#include "admin/metrics.h"
#include "base/files.h"
#include "base/parallel.h"
#include "cluster/operator_client.h"
#include "control/control_fixture.h"
#include "controller_daemon/etcd_client.h"

namespace ff {
namespace {

namespace fs = std::filesystem;

// Writes and reads back a region from one node and the other, until it is dropped.
class Load {
 public:
  Load(const fairfetch::Job& writer, const fairfetch::Job& reader)
      : out_(writer.create("busy", {.size_bytes = kBlocks * kBlockBytes})),
        in_(reader.open("busy")),
        thread_([this](const std::stop_token& stop) { run(stop); }) {}
  ~Load() {
    thread_ = {};
    for (std::uint64_t block = 0; block < kBlocks; ++block) {
      EXPECT_NO_THROW(EXPECT_EQ(read(in_, block), values_[block]));
    }
  }

  // Whether every shard gets through more work.
  [[nodiscard]] bool progresses() const {
    return wait_until(kPatience, [&, goal = done_ + 256] { return done_ >= goal; });
  }

 private:
  void run(const std::stop_token& stop) try {
    for (std::uint64_t value = 1; !stop.stop_requested(); done_ = value++) {
      const std::uint64_t block = mix(value) % kBlocks;
      write(out_, block, value);
      values_[block] = value;
      ASSERT_EQ(read(in_, block), value);
      std::this_thread::sleep_for(std::chrono::microseconds(200));
    }
  } catch (const fairfetch::Error& error) {
    ADD_FAILURE() << error.what();
  }

  fairfetch::Region out_;
  fairfetch::Region in_;
  std::vector<std::uint64_t> values_ = std::vector<std::uint64_t>(kBlocks);
  std::atomic<std::uint64_t> done_ = 0;
  std::jthread thread_;
};

TIMED_TEST_F(ControlTest, DownAndUpKeepRegionsEvenIfOneServersDiskIsOldOrDamaged) {
  up();
  store("a", 100);
  cluster->down();
  EXPECT_THAT(cluster->status()["processes"], testing::IsEmpty());
  fs::copy(directory / "server-1.data", directory / "old");
  up();
  expect_stored("a", 100);
  load(attach().open("a"), 5000);

  cluster->down();
  fs::rename(directory / "old", directory / "server-1.data");
  up();
  expect_stored("a", 5000);

  cluster->down();
  std::fstream(directory / "server-2.data").seekp(100'000) << "damage";
  up();
  expect_stored("a", 5000);
}

TEST_F(ControlTest, EveryMetricHasHelp) {
  up();
  store("data", 1);
  for (const Role role : {Role::kServer, Role::kAgent, Role::kController}) {
    const std::string page =
        render_metrics(fmt::format("fairfetch_{}", role_name(role)), cluster->stats(role, 0));
    EXPECT_THAT(page, testing::HasSubstr("_tenants_"));
    std::istringstream words(page);
    for (std::string word, name; words >> word;) {
      if (word != "TYPE" || !(words >> name)) continue;
      EXPECT_TRUE(page.find(fmt::format("# HELP {} ", name)) != std::string::npos)
          << "metrics_help.cpp lacks " << name;
    }
  }
}

TIMED_TEST_F(ControlTest, AfterEveryServerCrashesOldRegionsReadAsLostAndNewOnesWork) {
  up();
  store("old", 100);
  up();
  EXPECT_THAT([&] { read(attach().open("old"), 3); }, Fails(FF_DATA_LOST, ""));
  EXPECT_EQ(read(attach().create("new", {.size_bytes = 1}), 0), 0);
  EXPECT_GT(status_of(*cluster)["lost_shards"], 0);
}

TIMED_TEST_F(ControlTest, ServersJoinDrainAndRestartInTurnUnderLoad) {
  up();
  store("a", 100);
  const Load load(attach(0), attach(1));
  const ServerId added = cluster->add_server();
  cluster->wait_healthy();
  EXPECT_GT(status_of(*cluster)["servers"][added]["used_bytes"], 0);

  const OperatorClient operators(cluster->config());
  operators.set_draining(0, true);
  operators.set_draining(1, true);
  EXPECT_THAT([&] { operators.set_draining(2, true); }, Fails(FF_FULL, "two other servers"));
  cluster->wait_healthy();
  for (const ServerId id : {0, 1}) {
    EXPECT_EQ(status_of(*cluster)["servers"][id]["shards_held"], 0);
    cluster->kill(Role::kServer, id);
    restart(Role::kServer, id);
  }
  for (const ServerId id : {2, 3}) {
    cluster->wait_healthy();
    cluster->stop(Role::kServer, id);
    restart(Role::kServer, id);
  }
  EXPECT_TRUE(load.progresses());
  expect_stored("a", 100);
}

TIMED_TEST_F(ControlTest, LosingAnyOneControllerAndEtcdMemberStopsNothing) {
  up(3);
  const Load load(attach(0), attach(1));
  for (std::size_t id = 0; id < 3; ++id) {
    cluster->kill(Role::kController, id);
    cluster->kill(Role::kEtcd, id);
    store(std::to_string(id), id);
    cluster->kill(Role::kServer, id);
    EXPECT_TRUE(load.progresses());
    expect_stored(std::to_string(id), id);
    for (const Role role : {Role::kEtcd, Role::kController, Role::kServer}) restart(role, id);
    cluster->wait_healthy();
  }
}

TIMED_TEST_F(ControlTest, APausedControllerDoesNoHarmWhenItWakes) {
  up(3);
  store("a", 1);
  const Load load(attach(0), attach(1));
  cluster->signal(Role::kController, 0, SIGSTOP);
  attach().remove("a");
  store("a", 2);
  cluster->kill(Role::kServer, 0);
  restart(Role::kServer, 0);
  cluster->signal(Role::kController, 0, SIGCONT);
  cluster->wait_healthy();
  EXPECT_TRUE(load.progresses());
  expect_stored("a", 2);
}

TIMED_TEST_F(ControlTest, OpenRegionsOutliveTheControlPlaneAndAWipedEtcdIsRefused) {
  up();
  store("a", 100);
  const Load load(attach(0), attach(1));
  cluster->kill(Role::kController, 0);
  cluster->kill(Role::kEtcd, 0);
  std::this_thread::sleep_for(std::chrono::nanoseconds(2 * cluster->config().timing.lease_ns));
  EXPECT_TRUE(load.progresses());
  EXPECT_TRUE(cluster->status()["degraded_shards"].is_null());

  fs::rename(directory / "etcd", directory / "kept");
  restart(Role::kEtcd, 0);
  const auto expect_refusal = [&] {
    EXPECT_THAT([&] { restart(Role::kController, 0); }, Fails(FF_DATA_LOST, "etcd has lost"));
    cluster->kill(Role::kController, 0);
  };
  expect_refusal();
  fs::remove(directory / "controller-0.mark");  // Now only the servers know better.
  expect_refusal();

  cluster->kill(Role::kEtcd, 0);
  fs::remove_all(directory / "etcd");
  fs::rename(directory / "kept", directory / "etcd");
  for (const Role role : {Role::kEtcd, Role::kController}) restart(role, 0);
  expect_stored("a", 100);
}

// A late controller has found etcd empty, and hears of the first map before etcd answers again.
TIMED_TEST_F(ControlTest, AClusterThatAnotherControllerHasJustFoundedIsNotTakenForWiped) {
  up(3);
  const auto for_each = [&](Role role, const auto& act) {
    for (std::size_t id = 0; id < process_count(cluster->config(), role); ++id) act(role, id);
  };
  const auto start = [&](Role role, std::size_t id) { cluster->start(role, id); };
  const auto problems = [&] {
    try {
      return cluster->call(Role::kController, 2, "/status", Json::object())["problems"].dump();
    } catch (const Error& error) {
      return std::string(error.what());
    }
  };
  for (const Role role : {Role::kAgent, Role::kController, Role::kServer})
    for_each(role, [&](Role, std::size_t id) { cluster->kill(role, id); });
  const Json every_key{{"key", "AA=="}, {"range_end", "AA=="}};
  EtcdClient etcd(patient(cluster->config()));
  answer_to([&] { return etcd.call("kv/deleterange", every_key); });
  for (const int id : {0, 1, 2}) fs::remove(directory / fmt::format("controller-{}.mark", id));
  for_each(Role::kController, start);
  ASSERT_TRUE(wait_until(
      kPatience, [&] { return problems().find("waiting for server") != std::string::npos; }));

  cluster->signal(Role::kController, 2, SIGSTOP);
  for_each(Role::kServer, start);
  for_each(Role::kServer, [&](Role role, std::size_t id) { cluster->wait_ready(role, id); });
  for_each(Role::kEtcd, [&](Role role, std::size_t id) { cluster->signal(role, id, SIGSTOP); });
  cluster->signal(Role::kController, 2, SIGCONT);
  const std::jthread later([&] {
    std::this_thread::sleep_for(std::chrono::milliseconds(500));
    for_each(Role::kEtcd, [&](Role role, std::size_t id) { cluster->signal(role, id, SIGCONT); });
  });
  EXPECT_TRUE(wait_until(kPatience, [&] {
    const std::string now = problems();
    EXPECT_THAT(now, testing::Not(testing::HasSubstr("etcd has lost")));
    return now == "[]";
  }));
}

TIMED_TEST_F(ControlTest, AnEtcdThatWentBackInTimeIsRefusedByARunningController) {
  up();
  cluster->kill(Role::kEtcd, 0);
  fs::copy(directory / "etcd/member-0", directory / "old", fs::copy_options::recursive);
  restart(Role::kEtcd, 0);
  store("a", 100);
  cluster->kill(Role::kEtcd, 0);
  fs::remove_all(directory / "etcd/member-0");
  fs::rename(directory / "old", directory / "etcd/member-0");
  restart(Role::kEtcd, 0);
  EXPECT_TRUE(status_comes_to([](const Json& status) {
    return status["problems"].dump().find("etcd has lost") != std::string::npos;
  }));
  EXPECT_THAT([&] { add_tenant(); }, Fails(FF_UNAVAILABLE, "etcd has lost"));
}

TIMED_TEST_F(ControlTest, AWipedEtcdMemberIsReplacedAndThenCounts) {
  up(3);
  store("a", 100);
  cluster->kill(Role::kEtcd, 1);
  fs::remove_all(directory / "etcd/member-1");
  restart(Role::kEtcd, 1);
  cluster->kill(Role::kEtcd, 0);
  store("b", 200);
  expect_stored("a", 100);
}

TIMED_TEST_F(ControlTest, AnEtcdMemberWithAnOldDiskIsReplacedToo) {
  up(3);
  cluster->kill(Role::kEtcd, 1);
  fs::copy(directory / "etcd/member-1", directory / "old", fs::copy_options::recursive);
  restart(Role::kEtcd, 1);
  store("a", 100);
  cluster->kill(Role::kEtcd, 1);
  fs::remove_all(directory / "etcd/member-1");
  fs::rename(directory / "old", directory / "etcd/member-1");
  restart(Role::kEtcd, 1);
  cluster->kill(Role::kEtcd, 0);
  expect_stored("a", 100);
}

TIMED_TEST_F(ControlTest, OfManyJobsThatCreateAtOnceOneGetsEachName) {
  up();
  constexpr std::size_t kJobs = 48;
  constexpr std::size_t kNames = 6;
  std::atomic<std::size_t> winners = 0;
  parallel_for(kJobs, kJobs, [&](std::size_t job) {
    try {
      std::ignore = attach(job % 2).create(std::to_string(job % kNames), {.size_bytes = 1});
      ++winners;
    } catch (const fairfetch::Error& error) {
      EXPECT_EQ(error.status(), FF_EXISTS) << error.what();
    }
  });
  EXPECT_EQ(winners, kNames);
  const Json regions = OperatorClient(cluster->config()).regions();
  EXPECT_EQ(regions.size(), kNames);
  cluster->kill(Role::kController, 0);
  restart(Role::kController, 0);
  EXPECT_EQ(OperatorClient(cluster->config()).regions(), regions);
}

TIMED_TEST_F(ControlTest, PrivateRegionsSurviveAPausedAgentAndGoWithADeadOneAndTheirOwner) {
  up();
  ClusterConfig hasty = cluster->config();
  hasty.reap_after_ns = kMillisecond;
  write_private_file(directory / "cluster.toml", config_text(hasty));
  cluster->stop(Role::kController, 0);
  restart(Role::kController, 0);
  const auto scratch_region = [&] {
    fairfetch::Region region = attach().create("", {kBlocks * kBlockBytes, FF_REGION_PRIVATE});
    load(region, 100);
    return region;
  };

  std::optional first = scratch_region();
  cluster->signal(Role::kAgent, 0, SIGSTOP);
  std::this_thread::sleep_for(std::chrono::nanoseconds(3 * hasty.timing.lease_ns));
  cluster->signal(Role::kAgent, 0, SIGCONT);
  EXPECT_EQ(read(*first, 7), 107);
  cluster->kill(Role::kAgent, 0);
  first.reset();
  EXPECT_TRUE(memory_is_freed());

  restart(Role::kAgent, 0);
  std::optional second = scratch_region();
  cluster->signal(Role::kController, 0, SIGSTOP);
  cluster->kill(Role::kAgent, 0);
  second.reset();  // Its program ends while there is nobody to tell.
  cluster->start(Role::kAgent, 0);
  cluster->signal(Role::kController, 0, SIGCONT);
  EXPECT_TRUE(memory_is_freed());
}

}  // namespace
}  // namespace ff
