// Sealed regions on real disks. The fault drill cuts the power, and the simulator does the rest.
#include <gmock/gmock.h>

#include <fstream>

#include "control/deployment_fixture.h"
#include "fails.h"
#include "runtime/control/operator_client.h"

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

TEST_F(DisksTest, AFailingOneShowsInStatusAndFailsSyncUntilItIsMended) {
  break_disk(1);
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

TEST_F(DisksTest, AFolderThatIsDeletedUnderItsServerIsFilledAgain) {
  seal("sealed", 9000).sync();
  fs::remove_all(folder(0));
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

TEST_F(DisksTest, LoadingALostRegionAgainMendsSyncThoughTheOldVersionIsOpen) {
  for (const int id : {0, 1, 2}) break_disk(id);
  const fairfetch::Region old = seal("unlucky", 9000);
  kill_and_start_servers();
  EXPECT_THAT([&] { attach().sync(); }, Fails(FF_DATA_LOST, "load it again"));
  seal("unlucky", 5);
  attach().sync();
  EXPECT_THAT([&] { old.sync(); }, Fails(FF_DATA_LOST, "'unlucky'"));
}

}  // namespace
}  // namespace ff
