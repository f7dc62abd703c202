// Servers that start without their disks, so that shards are reset, and later get them back.
#include <absl/strings/match.h>

#include "cluster/operator_client.h"
#include "control/deployment_fixture.h"

namespace ff {
namespace {

namespace fs = std::filesystem;

class MissingDisks : public DeploymentTest {
 protected:
  using Disks = std::map<fs::path, std::string>;

  // Regions "a" and "b" have data, and "blank" has never been written.
  void start_without_disks(std::size_t servers) {
    shape.servers = servers;
    cluster.emplace(shape);
    store("a", 100);
    store("b", 2000);
    std::ignore = attach().create("blank", {.size_bytes = kBlocks * kBlockBytes});
    cluster->down();
    disks = unmount();
    cluster.emplace(shape);
    ASSERT_GT(status_of(*cluster)["lost_shards"], 0);
  }
  // Of servers 0 and 1.
  Disks unmount() {
    Disks taken;
    for (const auto& entry : fs::directory_iterator(directory)) {
      const std::string name = entry.path().filename();
      if (name.starts_with("server-0.data") || name.starts_with("server-1.data") ||
          name == "server-0.owner" || name == "server-1.owner") {
        taken[entry] = text_of(entry);
      }
    }
    for (const auto& [path, bytes] : taken) fs::remove(path);
    return taken;
  }
  static void mount(const Disks& files) {
    for (const auto& [path, bytes] : files) write_private_file(path, bytes);
  }
  // Returns what the disks then hide.
  Disks restart_with_disks() {
    cluster->down();
    Disks hidden = unmount();
    mount(disks);
    cluster.emplace(shape);
    return hidden;
  }
  bool nothing_is_lost() {
    const bool is_back =
        status_comes_to([](const Json& status) { return status["lost_shards"] == 0; });
    cluster->wait_healthy();
    return is_back;
  }
  void expect_blank() {
    std::vector<Stamped> data(kBlocks, Stamped(1));
    attach().open("blank").read(first_blocks(kBlocks), std::as_writable_bytes(std::span(data)));
    for (const Stamped& block : data) ASSERT_EQ(block.value(), 0);
  }

  LocalOptions shape = options(directory);
  Disks disks;
};

TIMED_SUITE(MissingDisks);

TEST_F(MissingDisks, TheDataIsBackAtTheNextStart) {
  start_without_disks(3);
  restart_with_disks();
  expect_stored("a", 100);
  ASSERT_TRUE(nothing_is_lost());
  const fs::path file = directory / "server-0.data";
  EXPECT_TRUE(text_of(file.string() + ".unused") == disks.at(file));
  expect_blank();
  cluster->wait_healthy();
  cluster->kill(Role::kServer, 0);
  expect_stored("b", 2000);
}

TEST_F(MissingDisks, DisksThatAreMountedLateUndoNoWrite) {
  start_without_disks(2);
  write(attach().open("a"), 7, 9999);
  mount(disks);
  ASSERT_TRUE(nothing_is_lost());
  const fairfetch::Region region = attach(1).open("a");
  for (std::uint64_t block = 0; block < kBlocks; ++block) {
    ASSERT_EQ(read(region, block), block == 7 ? 9999 : 100 + block);
  }
}

TEST_F(MissingDisks, ABlockWhoseNewerValueIsMissingTooStaysLostUntilThatIsBack) {
  start_without_disks(2);
  write(attach().open("a"), 7, 9999);
  store("meanwhile", 5000);
  const Disks hidden = restart_with_disks();
  expect_stored("b", 2000);
  EXPECT_THAT([&] { read(attach().open("a"), 7); }, Fails(FF_DATA_LOST, ""));
  EXPECT_THAT([&] { read(attach().open("meanwhile"), 7); }, Fails(FF_DATA_LOST, ""));

  for (const auto& [path, bytes] : hidden) {
    if (path.extension() == ".data") write_private_file(path.string() + ".unused-2", bytes);
  }
  ASSERT_TRUE(nothing_is_lost());
  EXPECT_EQ(read(attach().open("a"), 7), 9999);
  EXPECT_EQ(read(attach().open("a"), 8), 108);
  expect_stored("meanwhile", 5000);
}

TEST_F(MissingDisks, AServerIsNotDrainedWhileItsSaveHasBlocksToGiveBack) {
  start_without_disks(3);
  // If one of the two was admitted first, the other had the last copy, and only its save counts.
  const std::string log = text_of(directory / "logs/controller-0.log");
  const ServerId last = absl::StrContains(log, "server 0 is forgotten") ? 0 : 1;
  for (std::uint64_t block = 0; block < kBlocks; block += kExtentBlocks)
    write(attach().open("a"), block, 9999);
  const Disks hidden = restart_with_disks();
  OperatorClient(cluster->config()).set_draining(last, true, true);
  ASSERT_TRUE(status_comes_to([](const Json& status) {
    return status["problems"].dump().find("keeps a save") != std::string::npos;
  }));
  EXPECT_EQ(status_of(*cluster)["servers"][last]["emptied"], false);
  for (const auto& [path, bytes] : hidden) {
    if (path.extension() == ".data") write_private_file(path.string() + ".unused-2", bytes);
  }
  ASSERT_TRUE(status_comes_to(
      [&](const Json& status) { return status["servers"][last]["emptied"] == true; }));
  EXPECT_TRUE(nothing_is_lost());
}

TEST_F(MissingDisks, AServerSavesToADiskThatWasMountedLate) {
  shape.servers = 2;
  cluster.emplace(shape);
  store("a", 100);
  cluster->stop(Role::kServer, 0);
  for (const char* name : {"server-0.data", "server-0.owner"}) {
    disks[directory / name] = text_of(directory / name);
    fs::remove(directory / name);
  }
  restart(Role::kServer, 0);
  cluster->wait_healthy();
  mount(disks);
  load(attach().open("a"), 7000);
  cluster->stop(Role::kServer, 0);
  EXPECT_FALSE(fs::exists(directory / "server-0.data.stray"));
  cluster->kill(Role::kServer, 1);
  for (const ServerId id : {0, 1}) restart(Role::kServer, id);
  expect_stored("a", 7000);
}

TEST_F(MissingDisks, AnOlderSaveGivesNothingBack) {
  start_without_disks(2);
  restart_with_disks();
  load(attach().open("a"), 7000);
  restart_with_disks();
  EXPECT_THAT([&] { read(attach().open("a"), 7); }, Fails(FF_DATA_LOST, ""));
}

}  // namespace
}  // namespace ff
