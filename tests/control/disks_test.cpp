// Sealed regions on real disks. The fault drill cuts the power, and the simulator does the rest.
#include <fcntl.h>
#include <gmock/gmock.h>

#include <fstream>

#include "base/pack.h"
#include "cluster/operator_client.h"
#include "control/deployment_fixture.h"
#include "fails.h"
#include "fairfetch/snapshots.h"
#include "fairfetch/steps.h"
#include "protocol/sync.h"

namespace ff {
namespace {

namespace fs = std::filesystem;

class DisksTest : public DeploymentTest {
 protected:
  DisksTest() { up(); }

  fairfetch::Region seal(const std::string& name, std::uint64_t base) {
    fairfetch::Region region = attach().create(
        name, {.size_bytes = kBlocks * kBlockBytes, .kind = FF_REGION_SEALED, .replace = 1});
    load(region, base);
    region.seal();
    return region;
  }
  [[nodiscard]] fs::path folder(int server) const {
    return directory / fmt::format("server-{}.sealed", server);
  }
  std::uint64_t commits() {
    const Json reply = etcd("kv/range", {{"key", "AA=="}});
    return std::stoull(reply.at("header").at("revision").get<std::string>());
  }
  // Every use of it then fails.
  void break_disk(int server) {
    cluster->stop(Role::kServer, server);
    fs::remove_all(folder(server));
    std::ofstream(folder(server)) << "no folder";
    restart(Role::kServer, server);
    cluster->wait_healthy();
  }
  void kill_and_start_servers() {
    for (const int id : {0, 1, 2}) cluster->kill(Role::kServer, id);
    for (const int id : {0, 1, 2}) {
      if (!is_directory(folder(id))) fs::remove(folder(id));
      cluster->start(Role::kServer, id);
    }
    cluster->wait_healthy();
  }
};

TIMED_SUITE(DisksTest);

TEST_F(DisksTest, AServerThatHasBecomeTooSmallForItsSealedBlocksRefusesToStart) {
  const fairfetch::Region region =
      attach().create("large", {.size_bytes = 16 << 20, .kind = FF_REGION_SEALED});
  for (std::uint64_t block = 0; block < (16 << 20) / kBlockBytes; ++block) write(region, block, 1);
  region.seal();
  OperatorClient(cluster->config()).sync();
  cluster->stop(Role::kController, 0);
  cluster->stop(Role::kServer, 0);
  change_config([](ClusterConfig& config) { config.servers[0].capacity_blocks = 1024; });
  cluster->start(Role::kServer, 0);
  EXPECT_TRUE(logs("logs/server-0.log", "more blocks than the server's capacity"));
}

TEST_F(DisksTest, ASealedRegionOutlivesEveryServerAndDeletingItFreesTheDisks) {
  store("writable", 7);
  seal("sealed", 9000);
  EXPECT_THAT([&] { attach().open("writable").sync(); }, Fails(FF_INVALID, "sealed"));
  OperatorClient(cluster->config()).sync();
  kill_and_start_servers();
  expect_stored("sealed", 9000);
  EXPECT_THAT([&] { expect_stored("writable", 7); }, Fails(FF_DATA_LOST, ""));
  attach().remove("writable");
  EXPECT_TRUE(status_comes_to([](const Json& status) {
    return status["lost_shards"] == 0 && status["unsaved_bytes"] == 0 &&
           status["unloaded_bytes"] == 0;
  }));
  attach().remove("sealed");
  for (const int id : {0, 1, 2}) {
    EXPECT_TRUE(wait_until(kPatience, [&] { return fs::is_empty(folder(id)); }));
  }
}

TEST_F(DisksTest, ACleanStopSavesOnlyWhatIsNotOnDisk) {
  seal("sealed", 9000).sync();
  cluster->down();
  for (const int id : {0, 1, 2}) {
    EXPECT_LT(file_size(directory / fmt::format("server-{}.data", id)), 32 * kBlockBytes);
  }
  up();
  expect_stored("sealed", 9000);
}

TEST_F(DisksTest, ACleanStopSavesTheBlocksOfFilesThatHaveBeenDamaged) {
  seal("sealed", 9000).sync();
  cluster->stop(Role::kController, 0);
  for (const int id : {0, 1, 2}) {
    // The check in the background repairs a few files a second.
    for (const fs::directory_entry& file : fs::directory_iterator(folder(id))) {
      std::fstream(file.path()).seekp(-100, std::ios::end) << "damage";
    }
    cluster->stop(Role::kServer, id);
  }
  cluster->down();
  up();
  expect_stored("sealed", 9000);
}

TEST_F(DisksTest, ShardsAreDegradedUntilTheirSealedBlocksHaveBeenFound) {
  seal("sealed", 9000).sync();
  const auto aside = [&](int id) { return directory / fmt::format("aside-{}", id); };
  for (const int id : {0, 1, 2}) cluster->kill(Role::kServer, id);
  for (const int id : {0, 1, 2}) {
    fs::rename(folder(id), aside(id));
    std::ofstream(folder(id)) << "no folder";
    cluster->start(Role::kServer, id);
  }
  for (const int id : {0, 1, 2}) cluster->wait_ready(Role::kServer, id);
  cluster->wait_healthy();
  EXPECT_GT(status_of(*cluster)["degraded_shards"], 0);
  EXPECT_EQ(status_of(*cluster)["balanced"], false);
  for (const int id : {0, 1, 2}) {
    ASSERT_EQ(renameat2(AT_FDCWD, aside(id).c_str(), AT_FDCWD, folder(id).c_str(), RENAME_EXCHANGE),
              0);
  }
  EXPECT_TRUE(status_comes_to([](const Json& status) { return status["balanced"] == true; }));
  expect_stored("sealed", 9000);
}

TEST_F(DisksTest, ALateSaveEndsItsShardsLossThoughItsFilesHaveGoneToOtherServers) {
  seal("sealed", 9000).sync();
  std::ignore = attach().create("unwritten", {.size_bytes = kBlocks * kBlockBytes});
  cluster->down();
  const auto save = [](int id) { return fmt::format("server-{}.data", id); };
  const fs::path late = directory / "late";
  fs::create_directory(late);
  for (const int id : {0, 1, 2}) fs::rename(directory / save(id), late / save(id));
  for (const int id : {1, 2}) {
    fs::copy(folder(id), folder(0), fs::copy_options::skip_existing | fs::copy_options::recursive);
    fs::remove_all(folder(id));
    std::ofstream(folder(id)) << "no folder";
  }
  up();
  const auto are_lost = [](const Json& status) { return status["lost_shards"] != 0; };
  ASSERT_TRUE(are_lost(status_of(*cluster)));
  for (const int id : {0, 1, 2}) fs::rename(late / save(id), directory / save(id));
  ASSERT_TRUE(status_comes_to(std::not_fn(are_lost)));
  std::vector<std::byte> data(kBlocks * kBlockBytes, std::byte{1});
  const fairfetch::Region region = attach().open("unwritten");
  // The node may have yet to hear of the last map.
  EXPECT_TRUE(wait_until(kPatience, [&] {
    try {
      region.read(first_blocks(kBlocks), data);
      return true;
    } catch (const fairfetch::Error&) {
      return false;
    }
  }));
  EXPECT_THAT(data, testing::Each(std::byte{}));
  expect_stored("sealed", 9000);
}

TEST_F(DisksTest, ADrainedServerStopsThoughItCannotSave) {
  store("writable", 7);
  fs::create_directory(directory / "server-0.data.partial");
  EXPECT_THAT([&] { cluster->stop(Role::kServer, 0); }, Fails(FF_UNAVAILABLE, "keeps running"));
  OperatorClient(cluster->config()).set_draining(0, true);
  ASSERT_TRUE(status_comes_to([](const Json& status) {
    const Json& server = status["servers"][0];
    return server["shards_held"] == 0 && server["used_bytes"] == 0 &&
           server["map_epoch"] == status["epoch"];
  }));
  cluster->stop(Role::kServer, 0);
  expect_stored("writable", 7);
}

TEST_F(DisksTest, ALoadAcrossAPowerCutReplacesNothing) {
  seal("file", 9000).sync();
  const fairfetch::Job job = attach();
  const auto begin = [&] {
    return job.create(
        "file", {.size_bytes = kBlocks * kBlockBytes, .kind = FF_REGION_SEALED, .replace = 1});
  };
  fairfetch::Region early = begin();
  fairfetch::Region late = begin();
  load(early, 5);
  kill_and_start_servers();
  load(late, 6);
  EXPECT_THAT([&] { early.seal(); }, Fails(FF_DATA_LOST, "load it again"));
  EXPECT_THAT([&] { late.seal(); }, Fails(FF_DATA_LOST, "load it again"));
  expect_stored("file", 9000);
  job.sync();
}

TEST_F(DisksTest, AServerKnowsHowLittleItsSaveNeeds) {
  const auto blocks_to_save = [&] {
    std::uint64_t blocks = 0;
    for (const ServerConfig& server : cluster->config().servers) {
      blocks += admin_call(server.admin, cluster->config().secret, "/save_state", {}, kPatience)
                    .at("blocks")
                    .get<std::uint64_t>();
    }
    return blocks;
  };
  store("writable", 7);
  seal("sealed", 9000).sync();
  EXPECT_TRUE(wait_until(kPatience, [&] { return blocks_to_save() == 2 * kBlocks; }));
}

TEST_F(DisksTest, ASnapshotsSyncCoversItsOptimizersState) {
  const fairfetch::Region table = attach().create("table", {.size_bytes = kBlockBytes});
  const ff_step step{.rows = {table.get(), 0, 64}, .element = FF_FLOAT32, .rule = FF_ADAGRAD};
  ff_rows state{};
  fairfetch::check(ff_open_state(&step, &state));
  const char* name = "saved";
  ff_region* saved = nullptr;
  fairfetch::check(ff_snapshot(&step.rows.region, &name, 1, nullptr, &saved));
  ASSERT_EQ(ff_sync_region(saved), FF_OK);
  const std::string tables = fmt::format("-{:x}-", static_cast<RegionId>(ff_region_id(saved)));
  for (const int id : {0, 1, 2}) cluster->kill(Role::kServer, id);
  for (const int id : {0, 1, 2}) {
    for (const fs::directory_entry& file : fs::directory_iterator(folder(id))) {
      const std::string each = file.path().filename();
      if (each.find(tables) != each.find('-')) fs::remove(file);
    }
  }
  kill_and_start_servers();
  Stamped block;
  EXPECT_EQ(ff_read(saved, 0, &block), FF_OK);
  EXPECT_EQ(ff_sync_region(saved), FF_DATA_LOST);
}

TEST_F(DisksTest, AMarkOrALifeSignThatIsDamagedIsNotBelieved) {
  seal("sealed", 9000);
  cluster->down();
  std::fstream(directory / "controller-0.mark").seekp(12) << 'x';
  std::fstream(directory / "run/agent-1.life") << "\xff\xff\xff\xff";
  up();
  expect_stored("sealed", 9000);
}

TEST_F(DisksTest, AFailingOneShowsInStatusAndFailsSyncWhileNoOtherCanStandIn) {
  break_disk(1);
  seal("elsewhere", 100).sync();
  cluster->stop(Role::kServer, 2);
  cluster->wait_healthy();
  seal("sealed", 9000);
  EXPECT_THAT([&] { attach().sync(); }, Fails(FF_UNAVAILABLE, "server-1.sealed: Not a directory"));
  EXPECT_TRUE(status_comes_to([](const Json& status) {
    return status["unsaved_bytes"] > 0 && status["servers"][1]["disk_failing"] == true &&
           status["problems"].dump().find("server 1's disk") != std::string::npos;
  }));
  expect_stored("sealed", 9000);
  fs::remove(folder(1));
  EXPECT_TRUE(status_comes_to([](const Json& status) { return status["problems"].empty(); }));
  attach().sync();
}

TEST_F(DisksTest, ManyReplacementsOfSyncedRegionsShareTheirCommits) {
  constexpr std::size_t kCount = 200;
  const fairfetch::Job job = attach();
  const auto publish = [&] {
    std::vector<fairfetch::Region> regions;
    std::vector<ff_region*> handles;
    regions.reserve(kCount);
    handles.reserve(kCount);
    for (std::size_t number = 0; number < kCount; ++number) {
      handles.push_back(
          regions
              .emplace_back(job.create(std::to_string(number),
                                       {.size_bytes = 8, .kind = FF_REGION_SEALED, .replace = 1}))
              .get());
    }
    const std::uint64_t before = commits();
    EXPECT_EQ(ff_publish_many(handles.data(), kCount, nullptr), FF_OK);
    return commits() - before;
  };
  publish();
  job.sync();
  EXPECT_LT(publish(), kCount);
}

TEST_F(DisksTest, ASyncWaitsForWhatHasReplacedItsRegionsMeanwhile) {
  const auto sync = [&](std::uint64_t up_to) {
    const Json reply = ask(0, "/sync", {{"up_to", up_to}});
    return unpack<SyncState>(reply.get<std::string>());
  };
  break_disk(0);
  break_disk(1);
  seal("sealed", 100);
  const SyncState first = sync(0);
  ASSERT_FALSE(first.is_done());
  seal("sealed", 200);
  ASSERT_TRUE(status_comes_to([](const Json& status) { return status["regions"] == 1; }));
  EXPECT_FALSE(sync(first.up_to).is_done());
  fs::remove(folder(0));
  ASSERT_TRUE(wait_until(kPatience, [&] { return sync(first.up_to).is_done(); }));
  kill_and_start_servers();
  expect_stored("sealed", 200);
}

TEST_F(DisksTest, AFolderThatIsDeletedUnderItsServerIsFilledAgain) {
  seal("sealed", 9000).sync();
  // In one step, since the server writes single files again.
  fs::rename(folder(0), directory / "deleted");
  fs::remove_all(directory / "deleted");
  EXPECT_TRUE(wait_until(kPatience, [&] { return exists(folder(0)) && !fs::is_empty(folder(0)); }));
}

TEST_F(DisksTest, ALostRegionFailsTheSyncOfNoOther) {
  for (const int id : {0, 1, 2}) break_disk(id);
  seal("unlucky", 9000);
  kill_and_start_servers();
  EXPECT_THAT([&] { expect_stored("unlucky", 9000); }, Fails(FF_DATA_LOST, ""));
  EXPECT_THAT([&] { attach().sync(); }, Fails(FF_DATA_LOST, "'unlucky'"));
  seal("later", 5).sync();
  attach().remove("unlucky");
  attach().sync();
}

TEST_F(DisksTest, LoadingALostRegionAgainRepairsSyncThoughTheOldVersionIsOpen) {
  for (const int id : {0, 1, 2}) break_disk(id);
  const fairfetch::Region old = seal("unlucky", 9000);
  kill_and_start_servers();
  EXPECT_THAT([&] { attach().sync(); }, Fails(FF_DATA_LOST, "load it again"));
  seal("unlucky", 5);
  attach().sync();
  EXPECT_THAT([&] { old.sync(); }, Fails(FF_DATA_LOST, "'unlucky'"));
}

class DrainTest : public ControlTest {
 protected:
  void start_four_servers(std::size_t racks) {
    LocalOptions four = options(directory);
    four.servers = 4;
    four.racks = racks;
    cluster.emplace(four);
  }
};

TIMED_SUITE(DrainTest);

TEST_F(DrainTest, PutsAllCopiesInOneRackOnlyIfToldToAndStatusThenCountsThem) {
  start_four_servers(2);
  const Json servers = status_of(*cluster)["servers"];
  const ServerId mate = servers[1]["rack"] == servers[0]["rack"] ? 1 : 2;
  const OperatorClient operators(cluster->config());
  operators.set_draining(0, true);
  EXPECT_THAT([&] { operators.set_draining(mate, true); }, Fails(FF_INVALID, "--together"));
  EXPECT_EQ(status_of(*cluster)["servers"][mate]["draining"], false);
  operators.set_draining(mate, true, /*allows_copies_together=*/true);
  EXPECT_TRUE(status_comes_to([](const Json& status) {
    return status["degraded_shards"] == status["shards"] && status["problems"].empty();
  }));
}

TEST_F(DrainTest, SaysThatFilesWaitForAServerThatIsDown) {
  start_four_servers(0);
  fairfetch::Region region =
      attach().create("sealed", {.size_bytes = kBlocks * kBlockBytes, .kind = FF_REGION_SEALED});
  load(region, 1);
  region.seal();
  region.sync();
  cluster->kill(Role::kServer, 3);
  OperatorClient(cluster->config()).set_draining(0, true);
  EXPECT_TRUE(status_comes_to([](const Json& status) {
    return status["problems"].dump().find("server 0 is draining, and keeps files") !=
           std::string::npos;
  }));
}

}  // namespace
}  // namespace ff
