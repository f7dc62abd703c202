// Parts of a cluster that come back from a backup, while others have gone on.
#include <csignal>

#include "agent_daemon/term_record.h"
#include "cluster/ports.h"
#include "control/deployment_fixture.h"
#include "controller_daemon/forget_call.h"
#include "known_issue.h"
#include "protocol/permit.h"

namespace ff {
namespace {

namespace fs = std::filesystem;
using testing::HasSubstr;

class OldState : public DeploymentTest {
 protected:
  [[nodiscard]] fs::path saved(ServerId id) const {
    return directory / fmt::format("server-{}.data", id);
  }
  void stop_daemons() {
    for (const NodeId id : {0, 1}) cluster->stop(Role::kAgent, id);
    cluster->stop(Role::kController, 0);
    for (const ServerId id : {0, 1, 2}) cluster->stop(Role::kServer, id);
  }
  // Leaves the cluster stopped, with etcd, the mark and these servers' data from before a write.
  void roll_back(const std::vector<ServerId>& servers) {
    up();
    store("a", 100);
    cluster->wait_healthy();
    stop_daemons();
    const Json records = back_up();
    std::map<fs::path, std::string> files{{directory / "controller-0.mark", ""}};
    for (const ServerId id : servers) files[saved(id)];
    for (auto& [path, text] : files) text = text_of(path);
    cluster->revive();
    load(attach().open("a"), 5000);
    cluster->wait_healthy();
    stop_daemons();
    restore(records);
    for (const auto& [path, text] : files) write_private_file(path, text);
  }
  // Of a stopped cluster. Returns what restores it.
  std::function<void()> back_up_hosts() {
    const Json records = back_up();
    std::map<fs::path, std::string> files;
    for (const fs::path& path : {directory / "controller-0.mark", saved(0), saved(1), saved(2)}) {
      files[path] = text_of(path);
    }
    return [this, records, files] {
      restore(records);
      for (const auto& [path, text] : files) write_private_file(path, text);
    };
  }
  void stop_and_start(const std::function<void()>& meanwhile = [] {}) {
    stop_daemons();
    meanwhile();
    cluster->revive();
  }
  // Leaves the cluster running. Returns what restores it again.
  std::function<void()> back_up_and_restore_after(const std::function<void()>& undone) {
    std::function<void()> put_back;
    stop_and_start([&] { put_back = back_up_hosts(); });
    undone();
    stop_and_start(put_back);
    return put_back;
  }
  // It has written 1 to a hidden region.
  void start_program(const std::string& name = "",
                     const ff_region_options& region = {1, FF_REGION_PRIVATE}) {
    up();
    program = std::make_unique<fairfetch::Job>(attach());
    own = std::make_unique<fairfetch::Region>(program->create(name, region));
    write(*own, 0, 1);
  }
  void empty_shared_memory() {
    const std::vector<fs::path> files = TermRecord::files_of(directory);
    EXPECT_EQ(std::ranges::count_if(files, [](const fs::path& file) { return fs::remove(file); }),
              2);
  }
  fairfetch::Region open_in_worker() {
    return fairfetch::Job::join(program->token()).reopen(own->id(), "");
  }
  void expect_refused(const fairfetch::Region& region) {
    EXPECT_THAT([&] { read(region, 0); }, Fails(FF_NOT_FOUND, ""));
    EXPECT_THAT([&] { return program->reopen(region.id(), ""); }, Fails(FF_NOT_FOUND, ""));
  }
  int epoch() { return status_of(*cluster).value("epoch", 0); }
  void make_maps_up_to(int last) {
    for (int weight = 2; epoch() < last; ++weight) cluster->set_weight("default", weight % 100 + 1);
  }
  bool is_refused_by(std::size_t controller) {
    return wait_until(kPatience, [&] {
      try {
        const Json status = cluster->call(Role::kController, controller, "/status", {});
        return status["problems"].dump().find("not believed") != std::string::npos;
      } catch (const Error&) {
        return false;
      }
    });
  }

  std::unique_ptr<fairfetch::Job> program;
  std::unique_ptr<fairfetch::Region> own;
};

TIMED_SUITE(OldState);

TEST_F(OldState, OneServersSavedDataDoesNotVouchForALoneEtcd) {
  roll_back({0});
  const Json records = back_up();
  cluster->start(Role::kServer, 0);
  cluster->start(Role::kController, 0);
  ASSERT_TRUE(status_comes_to([](const Json& status) {
    return status.contains("servers") && status["servers"][0]["heard"];
  }));
  // Its status shows the map a moment before its first read of etcd has ended.
  const auto is_unread = Fails(FF_UNAVAILABLE, "etcd has not answered yet");
  ASSERT_TRUE(
      wait_until(30 * kSecond, [&] { return !testing::Value([&] { add_tenant(); }, is_unread); }));
  EXPECT_THAT([&] { add_tenant(); }, Fails(FF_UNAVAILABLE, "waiting for servers 1, 2"));
  EXPECT_EQ(back_up(), records);
  cluster->start(Role::kServer, 1);
  EXPECT_TRUE(is_refused_by(0));
}

TEST_F(OldState, ServersThatLostTheirPowerDisproveItToo) {
  up();
  stop_daemons();
  const Json records = back_up();
  cluster->revive();
  store("a", 100);
  kill_daemons(*cluster);
  restore(records);
  fs::remove(directory / "controller-0.mark");
  for (const ServerId id : {0, 1, 2}) cluster->start(Role::kServer, id);
  cluster->start(Role::kController, 0);
  EXPECT_TRUE(is_refused_by(0));
  EXPECT_EQ(back_up(), records);
}

class TwoHistories : public OldState {
 protected:
  // Leaves the cluster running in the shorter. The longer has deleted the region.
  void SetUp() override {
    up();
    store("a", 100);
    stop_daemons();
    const auto go_back = back_up_hosts();
    cluster->revive();
    attach().remove("a");
    make_maps_up_to(epoch() + 40);
    stop_and_start();
    stop_daemons();
    longer = back_up();
    go_back();
    cluster->revive();
  }
  void start_controller_on(const Json& records) {
    forget_mark();
    restore(records);
    cluster->start(Role::kController, 0);
  }

  Json longer;
};

TIMED_SUITE(TwoHistories);

TEST_F(TwoHistories, AServersSaveDisprovesTheLonger) {
  stop_daemons();
  for (const ServerId id : {0, 1, 2}) cluster->start(Role::kServer, id);
  start_controller_on(longer);
  EXPECT_TRUE(has_problem(*cluster, "not believed"));
}

TEST_F(TwoHistories, RunningServersTakeNothingOfTheLonger) {
  for (const NodeId id : {0, 1}) cluster->stop(Role::kAgent, id);
  cluster->stop(Role::kController, 0);
  const Json real = back_up();
  start_controller_on(longer);
  ASSERT_TRUE(is_refused_by(0));
  start_controller_on(real);
  ASSERT_TRUE(succeeds_in_time([&] { cluster->set_weight("default", 2); }));
  cluster->revive();
  expect_stored("a", 100);
}

TEST_F(OldState, AControllerThatWasPausedThroughARestoreLeavesNoTrace) {
  up(3);
  store("a", 100);
  for (const std::size_t id : {1, 2}) cluster->stop(Role::kController, id);
  stop_daemons();
  const auto put_back = back_up_hosts();
  cluster->revive();
  attach().remove("a");
  make_maps_up_to(epoch() + 20);
  ask(2, "/tenant/list", {});
  cluster->stop(Role::kController, 1);
  for (const NodeId id : {0, 1}) cluster->stop(Role::kAgent, id);
  cluster->signal(Role::kController, 2, SIGSTOP);
  stop_daemons();
  put_back();

  // Their first heartbeats wait for it, and name a map that both histories have.
  for (const ServerId id : {0, 1, 2}) cluster->start(Role::kServer, id);
  restart(Role::kController, 0);
  for (const ServerId id : {0, 1, 2}) cluster->wait_ready(Role::kServer, id);
  cluster->signal(Role::kController, 2, SIGCONT);
  ASSERT_TRUE(is_refused_by(2));
  ASSERT_TRUE(is_refused_by(0));
  for (const std::size_t id : {2, 0}) cluster->kill(Role::kController, id);
  restart(Role::kController, 0);
  restart(Role::kAgent, 1);
  expect_stored("a", 100);
}

TEST_F(OldState, ANewControllerAnswersNothingBeforeItsRollCall) {
  roll_back({});
  cluster->start(Role::kController, 0);
  ASSERT_TRUE(has_problem(*cluster, "waiting for servers 0, 1, 2"));
  EXPECT_THAT([&] { ask(0, "/tenant/list", {}); }, Fails(FF_UNAVAILABLE, "waiting for servers"));
}

TEST_F(OldState, ABackupThatHasGoneOnIsRefusedOnceANewerServerReturns) {
  roll_back({0, 1});
  const std::string newer = text_of(saved(2));
  for (const ServerId id : {0, 1}) cluster->start(Role::kServer, id);
  cluster->start(Role::kController, 0);
  ASSERT_TRUE(has_problem(*cluster, "waiting for server 2 "));
  forget_servers(cluster->config(), {2});
  // Far more maps than the lost history had.
  make_maps_up_to(epoch() + 30);
  cluster->start(Role::kServer, 2);
  EXPECT_TRUE(has_problem(*cluster, "does not know that server 2 joined"));
  cluster->stop(Role::kServer, 2);
  EXPECT_TRUE(text_of(saved(2)).starts_with(newer));  // It has gained a trailer.

  // The operator gives the newer history up.
  fs::remove(saved(2));
  cluster->start(Role::kServer, 2);
  EXPECT_TRUE(succeeds_in_time([&] { cluster->set_weight("default", 1); }));
}

// The host of a server that was added after the backup is missed at the restore.
class MissedHost : public OldState, public testing::WithParamInterface<bool> {};

TIMED_SUITE(MissedHost);

TEST_P(MissedHost, IsRepairedByEmptyingItsServer) {
  const bool is_heard_first = GetParam();
  up();
  store("a", 100);
  stop_daemons();
  const auto put_back = back_up_hosts();
  cluster->revive();
  const ServerId added = cluster->add_server();
  cluster->wait_healthy();
  // More maps than the rest of the test makes.
  make_maps_up_to(epoch() + 150);
  stop_daemons();
  cluster->stop(Role::kServer, added);
  put_back();

  const auto start_rest = [&] {
    for (const ServerId id : {0, 1, 2}) cluster->start(Role::kServer, id);
  };
  cluster->start(Role::kController, 0);
  if (!is_heard_first) {
    start_rest();
    ASSERT_TRUE(succeeds_in_time([&] { cluster->set_weight("default", 2); }));
  }
  cluster->start(Role::kServer, added);
  ASSERT_TRUE(has_problem(*cluster, "server 3), so it is not believed"));
  if (is_heard_first) start_rest();
  cluster->stop(Role::kServer, added);
  fs::remove(saved(added));
  cluster->start(Role::kServer, added);
  ASSERT_TRUE(status_comes_to([](const Json& status) {
    return status["problems"].empty() && status["servers"].size() == 4 &&
           status["degraded_shards"] == 0;
  }));
  restart(Role::kAgent, 1);
  cluster->kill(Role::kServer, 1);
  expect_stored("a", 100);
}

INSTANTIATE_TEST_SUITE_P(BeforeTheOthersOrAfter, MissedHost, testing::Bool());

TEST_F(OldState, TwoServersThatAreRestoredWithEtcdServeNothingOld) {
  roll_back({0, 1});
  for (const ServerId id : {0, 1}) cluster->start(Role::kServer, id);
  const Json records = back_up();
  cluster->start(Role::kController, 0);
  cluster->start(Role::kAgent, 0);
  ASSERT_TRUE(has_problem(*cluster, "waiting for server 2 "));
  EXPECT_THAT([&] { add_tenant(); }, Fails(FF_UNAVAILABLE, "`fairfetch forget 2`"));
  EXPECT_THROW(fairfetch::Job({.directory = directory.c_str(), .timeout_ms = 1000}), Error);
  EXPECT_EQ(status_of(*cluster)["unavailable_shards"], status_of(*cluster)["shards"]);
  EXPECT_EQ(back_up(), records);
  cluster->start(Role::kServer, 2);
  EXPECT_TRUE(is_refused_by(0));
}

// To the old map they look like empty successors, but they have the only current data.
TEST_F(OldState, StatusDoesNotAdviseForgettingTheServersThatDisproveEtcd) {
  roll_back({});
  PortReservations ports;
  change_config([&](ClusterConfig& config) {
    for (ServerConfig& server : config.servers) server.address = server.listen = ports.reserve();
  });
  for (const ServerId id : {0, 1, 2}) cluster->start(Role::kServer, id);
  cluster->start(Role::kController, 0);
  ASSERT_TRUE(is_refused_by(0));
  Json status;
  ASSERT_TRUE(wait_until(kPatience, [&] {
    status = status_of(*cluster);
    return std::ranges::all_of(status["servers"], [](const Json& row) { return row["heard"]; });
  }));
  EXPECT_THAT(status["problems"].dump(), testing::Not(HasSubstr("forget")));
  for (const Json& server : status["servers"]) EXPECT_FALSE(server["awaited"]);
}

// That is also what an exact copy of the cluster leaves behind, if it has used the live etcd.
TEST_F(OldState, StatusSaysWhenEtcdHasGoneOnWithoutEverySave) {
  up();
  store("a", 100);
  std::map<fs::path, std::string> saves;
  stop_and_start([&] {
    for (const ServerId id : {0, 1, 2}) saves[saved(id)] = text_of(saved(id));
  });
  stop_daemons();
  for (const auto& [path, text] : saves) write_private_file(path, text);
  start_daemons(*cluster);
  ASSERT_TRUE(has_problem(*cluster, "without the save of every server"));
  const Json status = status_of(*cluster);
  expect_known_issue([&] { EXPECT_EQ(status["lost_shards"], 0) << "nothing was written since"; });
}

// A cold backup of all but the agents. Node 0's runs throughout.
TEST_F(OldState, AnAgentThatMissedARestoreReachesNothingOfIt) {
  const auto stop_rest = [&] {
    cluster->stop(Role::kAgent, 1);
    cluster->stop(Role::kController, 0);
    for (const ServerId id : {0, 1, 2}) cluster->stop(Role::kServer, id);
  };
  up();
  stop_rest();
  const auto put_back = back_up_hosts();
  cluster->revive();
  const fairfetch::Job job(
      {.directory = directory.c_str(), .cache_blocks = 256, .timeout_ms = 3000});
  std::optional<fairfetch::Region> mine;
  ASSERT_TRUE(succeeds_in_time(
      [&] { mine.emplace(job.create("mine", {.size_bytes = kBlocks * kBlockBytes})); }));
  ASSERT_TRUE(succeeds_in_time([&] { write(*mine, 0, 1); }));
  const int lost_epoch = epoch();
  stop_rest();

  put_back();
  cluster->revive();
  const auto theirs = attach(1).create("theirs", {.size_bytes = kBlocks * kBlockBytes});
  ASSERT_EQ(static_cast<RegionId>(theirs.id()), static_cast<RegionId>(mine->id()));
  load(theirs, 100);
  make_maps_up_to(lost_epoch + 3);
  EXPECT_THROW(write(*mine, 0, 2), Error);
  EXPECT_THROW(std::ignore = job.open("theirs"), Error);
  expect_stored("theirs", 100);
}

TEST_F(OldState, AProgramThatOutlivesARestoreGetsNoOldBytesOfItsOwn) {
  start_program();
  store("a", 100);
  const fairfetch::Region named = program->open("a");
  back_up_and_restore_after([&] {
    EXPECT_EQ(read(*own, 0), 1);
    write(*own, 0, 2);
  });
  for (int start = 0; start < 2; ++start) {
    if (start > 0) stop_and_start();
    expect_refused(*own);
    EXPECT_EQ(read(named, 0), 100);
  }
}

TEST_F(OldState, ARestoreShowsAProgramNoOldBytesOfWhatItsWorkerWrote) {
  start_program();
  const auto put_back = back_up_and_restore_after([&] {
    write(open_in_worker(), 0, 2);
    cluster->kill(Role::kAgent, 0);
  });
  expect_refused(*own);
  stop_and_start(put_back);
  expect_refused(*own);
}

TEST_F(OldState, ARestoreShowsAProgramNoOldBytesIfSharedMemoryWasEmptied) {
  start_program();
  back_up_and_restore_after([&] {
    write(open_in_worker(), 0, 2);
    empty_shared_memory();
  });
  expect_refused(*own);
}

// A clean stop leaves just the same, if the agent then gets a new container and a new folder.
TEST_F(OldState, ARestoreShowsAProgramNoOldBytesIfItsAgentHasLostBothRecords) {
  start_program();
  back_up_and_restore_after([&] {
    write(open_in_worker(), 0, 2);
    empty_shared_memory();
    ASSERT_TRUE(fs::remove(directory / "run/agent-0.life"));
  });
  expect_refused(*own);
}

TEST_F(OldState, ARestoreShowsAProgramNoOldBytesIfItsAgentsFolderWasCopiedOver) {
  start_program();
  std::map<fs::path, std::string> files;
  for (const fs::path& file : fs::directory_iterator(directory / "run")) {
    if (file.filename().string().starts_with("agent-0.")) files[file] = text_of(file);
  }
  back_up_and_restore_after([&] {
    write(open_in_worker(), 0, 2);
    empty_shared_memory();
    for (const auto& [file, text] : files) std::ofstream(file) << text;
  });
  expect_refused(*own);
}

// A file system that is rolled back gives the very files again, as a folder that was set aside
// does.
TEST_F(OldState, ARestoreShowsAProgramNoOldBytesIfItsFileSystemWasRolledBack) {
  const auto change_run_folder = [&](const char* last, const char* next) {
    fs::create_directory(directory / next);
    for (const fs::path& file :
         std::vector<fs::path>(fs::directory_iterator(directory / "run"), {})) {
      if (!file.filename().string().starts_with("agent-0."))
        fs::rename(file, directory / next / file.filename());
    }
    fs::rename(directory / "run", directory / last);
    fs::rename(directory / next, directory / "run");
  };
  start_program();
  std::function<void()> put_back;
  stop_and_start([&] {
    put_back = back_up_hosts();
    change_run_folder("snapshot", "later");
  });
  write(open_in_worker(), 0, 2);
  stop_and_start([&] {
    put_back();
    change_run_folder("later", "snapshot");
    empty_shared_memory();
  });
  expect_refused(*own);
}

TEST_F(OldState, AControllerWhoseFolderWasPutBackHearsEveryHolder) {
  up();
  store("a", 100);
  cluster->stop(Role::kController, 0);
  cluster->stop(Role::kServer, 2);  // The others may have been paused while it took writes.
  for (const fs::path& file :
       std::vector<fs::path>(fs::directory_iterator(directory / "run"), {})) {
    if (file.filename().string().starts_with("controller-0."))
      write_private_file(file, text_of(file));
  }
  for (int start = 0; start < 2; ++start) {
    if (start > 0) cluster->kill(Role::kController, 0);
    cluster->start(Role::kController, 0);
    ASSERT_TRUE(has_problem(*cluster, "waiting for server 2 "));
  }
  cluster->start(Role::kServer, 2);
  EXPECT_TRUE(succeeds_in_time([&] { cluster->set_weight("default", 2); }));
}

TEST_F(OldState, AControllerWhoseFolderIsEmptyHearsEveryHolder) {
  up();
  store("a", 100);
  cluster->stop(Role::kController, 0);
  cluster->stop(Role::kServer, 2);
  for (const char* name :
       {"controller-0.mark", "run/controller-0.tripwire", "run/controller-0.tripwire-note"}) {
    ASSERT_TRUE(fs::remove(directory / name));
  }
  cluster->start(Role::kController, 0);
  ASSERT_TRUE(has_problem(*cluster, "waiting for server 2 "));
  cluster->start(Role::kServer, 2);
  EXPECT_TRUE(succeeds_in_time([&] { cluster->set_weight("default", 2); }));
}

TEST_F(OldState, ARestoreShowsAProgramNoOldBytesIfItsAgentRanThroughTheBackup) {
  start_program();
  cluster->stop(Role::kController, 0);
  for (const ServerId id : {0, 1, 2}) cluster->stop(Role::kServer, id);
  const auto put_back = back_up_hosts();
  cluster->revive();
  ASSERT_TRUE(succeeds_in_time([&] { write(*own, 0, 2); }));
  cluster->kill(Role::kAgent, 0);
  stop_and_start(put_back);
  expect_refused(*own);
}

// No new term begins after such a backup.
TEST_F(OldState, ARestoreShowsAProgramNoOldBytesIfTheControllerRanThroughTheBackup) {
  start_program();
  for (const NodeId id : {0, 1}) cluster->stop(Role::kAgent, id);
  cluster->signal(Role::kController, 0, SIGSTOP);
  for (const ServerId id : {0, 1, 2}) cluster->stop(Role::kServer, id);
  const auto put_back = back_up_hosts();
  cluster->signal(Role::kController, 0, SIGCONT);
  cluster->revive();
  write(*own, 0, 2);
  stop_and_start(put_back);
  expect_refused(*own);
}

TEST_F(OldState, ARestoreShowsNoOldBytesToANewWorkerThatIsTheFirstToAsk) {
  start_program();
  back_up_and_restore_after([&] { write(*own, 0, 2); });
  EXPECT_THAT([&] { return open_in_worker(); }, Fails(FF_NOT_FOUND, "deleted"));
}

TEST_F(OldState, ARestoreShowsAProgramNoOldBytesOfARegionPublishedSinceTheBackup) {
  start_program("data", {.size_bytes = 1, .replace = 1});
  const fairfetch::Region idle = open_in_worker();
  back_up_and_restore_after([&] {
    own->publish();
    write(attach(1).open("data"), 0, 2);
  });
  EXPECT_THAT([&] { read(idle, 0); }, Fails(FF_NOT_FOUND, ""));
  expect_refused(*own);
}

TEST_F(OldState, WhatItMakesAfterwardsStaysAndTheRoomOfTheRestIsFreed) {
  start_program();
  back_up_and_restore_after([&] { write(*own, 0, 2); });
  const fairfetch::Region later = program->create("", {1, FF_REGION_PRIVATE});
  write(later, 0, 3);
  stop_and_start();
  EXPECT_EQ(read(later, 0), 3);
  EXPECT_TRUE(status_comes_to([](const Json& status) { return status["regions"] == 1; }));
}

TEST_F(OldState, FullStopsAndABackupTakeNoPrivateRegion) {
  start_program();
  stop_and_start([&] { back_up_hosts()(); });
  write(*own, 0, 2);
  cluster->down();
  up();
  EXPECT_EQ(read(*own, 0), 2);
}

TEST_F(OldState, APrivateRegionOutlivesTheLossOfSharedMemoryInRollingRestarts) {
  start_program();
  stop_and_start();
  cluster->stop(Role::kAgent, 0);
  empty_shared_memory();
  for (const ServerId id : {0, 1, 2}) {
    cluster->stop(Role::kServer, id);
    restart(Role::kServer, id);
    cluster->wait_healthy();
  }
  cluster->stop(Role::kController, 0);
  restart(Role::kController, 0);
  restart(Role::kAgent, 0);
  EXPECT_EQ(read(*own, 0), 1);
}

// Nothing tells this from a file system that was rolled back.
TEST_F(OldState, APrivateRegionIsRefusedAfterTheLossOfSharedMemoryInAFullStop) {
  start_program();
  stop_and_start([&] { empty_shared_memory(); });
  expect_refused(*own);
}

TEST_F(OldState, AProgramShowsARestoreThatNothingElseOnItsHostDoes) {
  start_program();
  back_up_and_restore_after([&] {
    write(*own, 0, 2);
    empty_shared_memory();
    ASSERT_TRUE(fs::remove(directory / "run/agent-0.life"));
  });
  expect_refused(*own);
}

TEST_F(OldState, AHandleWhoseGrowthWasUndoneRefusesEveryCall) {
  start_program("log", {.size_bytes = kBlockBytes});
  back_up_and_restore_after([&] { own->grow(100 * kBlockBytes); });
  EXPECT_THAT([&] { read(*own, 0); }, Fails(FF_NOT_FOUND, ""));
  EXPECT_EQ(read(program->open("log"), 0), 1);
}

TEST_F(OldState, AnAgentWithAnotherFolderWaitsOutItsPredecessorsPermit) {
  up();
  const Nanos killed_at = clock_now();
  cluster->kill(Role::kAgent, 0);
  ASSERT_TRUE(fs::remove(directory / "run/agent-0.life"));
  restart(Role::kAgent, 0);
  EXPECT_GE(clock_now() - killed_at, kPermitNs);
}

TEST_F(OldState, APauseDoesNotEndThatWait) {
  up();
  const Nanos killed_at = clock_now();
  cluster->kill(Role::kAgent, 0);
  ASSERT_TRUE(fs::remove(directory / "run/agent-0.life"));
  cluster->start(Role::kAgent, 0);
  ASSERT_TRUE(wait_until(kPatience, [&] {
    for (const int signal : {SIGSTOP, SIGCONT}) cluster->signal(Role::kAgent, 0, signal);
    return probe(cluster->config().nodes[0].admin, kSecond) == Readiness::kReady;
  }));
  EXPECT_GE(clock_now() - killed_at, kPermitNs);
}

TEST_F(OldState, TheRecordsOfTermsGoWithTheClusterUnlessAProgramLivesOn) {
  start_program();
  stop_and_start();
  cluster->erase();
  EXPECT_EQ(TermRecord::files_of(directory).size(), 2);
  own.reset();
  program.reset();
  up();
  cluster->erase();
  EXPECT_THAT(TermRecord::files_of(directory), testing::IsEmpty());
}

TEST_F(OldState, TheyAlsoGoWithAClusterThatEndsWithItsOwner) {
  up();
  ASSERT_EQ(TermRecord::files_of(directory).size(), 2);
  cluster.reset();
  EXPECT_THAT(TermRecord::files_of(directory), testing::IsEmpty());
}

TEST_F(OldState, TheyAreTheSameThroughALinkToTheFolder) {
  fs::create_directories(directory);
  fs::create_directory_symlink(directory, directory / "link");
  TermRecord(directory / "link", 0).note({1, 11});
  EXPECT_EQ(TermRecord(directory, 0).found().map, (ServedMap{1, 11}));
  TermRecord::erase(directory);
}

TEST_F(OldState, TheFirstTakesTheNewestTermFromNotesOfFormatThree) {
  fs::create_directories(directory);
  std::ignore = TermRecord(directory, 1);
  std::string name = TermRecord::files_of(directory).at(0);
  name.replace(name.rfind('-'), std::string::npos, "-0.writes");
  // Each is a region, and the first epoch and the id of a term.
  const std::array<std::uint64_t, 9> notes{1, 4, 11, 2, 9, 12, 3, 0, 0};
  write_private_file(name, {reinterpret_cast<const char*>(notes.data()), sizeof notes});
  EXPECT_EQ(TermRecord(directory, 0).found().map, (ServedMap{9, 12}));
  TermRecord::erase(directory);
}

class OldMarks : public OldState {
 protected:
  // Leaves the controllers stopped. Only 0 and 1 know of a commit that etcd has lost.
  void SetUp() override {
    up(3);
    cluster->kill(Role::kController, 2);
    const Json records = back_up();
    add_tenant();
    ask(1, "/tenant/list", {});
    // A server that was not heard at the commit is told at its next heartbeat.
    ASSERT_TRUE(status_comes_to([](const Json& status) { return status["servers"][0]["heard"]; }));
    for (const std::size_t id : {0, 1}) cluster->kill(Role::kController, id);
    restore(records);
  }
  // Leaves the controllers' marks as the only evidence.
  void forget_in_servers() {
    for (const ServerId id : {0, 1, 2}) cluster->kill(Role::kServer, id);
    for (const ServerId id : {0, 1, 2}) cluster->start(Role::kServer, id);
  }
};

TIMED_SUITE(OldMarks);

TEST_F(OldMarks, AControllerThatMissedACommitAsksTheOthers) {
  forget_in_servers();
  cluster->start(Role::kController, 0);
  ASSERT_TRUE(is_refused_by(0));
  cluster->start(Role::kController, 2);
  EXPECT_TRUE(is_refused_by(2));
  EXPECT_THAT(status_of(*cluster)["problems"].dump(), HasSubstr("not believed"));
}

TEST_F(OldMarks, ServersRememberACommitThatChangedNoMap) {
  cluster->start(Role::kController, 2);
  EXPECT_TRUE(has_problem(*cluster, "says that it has"));
  cluster->kill(Role::kController, 2);
  for (const ServerId id : {0, 1, 2}) cluster->stop(Role::kServer, id);
  for (const ServerId id : {0, 1, 2}) cluster->start(Role::kServer, id);
  cluster->start(Role::kController, 2);
  EXPECT_TRUE(has_problem(*cluster, "says that it has"));
}

TEST_F(OldMarks, ABackupIsRefusedEvenAfterItHasMoreCommits) {
  forget_in_servers();
  restart(Role::kController, 2);
  for (int tenant = 0; tenant < 5; ++tenant) cluster->add_tenant(fmt::format("t{}", tenant));
  cluster->start(Role::kController, 1);
  EXPECT_TRUE(is_refused_by(1));
  EXPECT_TRUE(is_refused_by(2));
}

}  // namespace
}  // namespace ff
