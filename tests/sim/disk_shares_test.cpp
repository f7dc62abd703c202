// Files move to other disks while a server is away, and must be able to move back.
#include <gmock/gmock.h>

#include "sim/disk_site.h"
#include "sim/scripted_cluster.h"

namespace ff::sim {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;

constexpr std::uint32_t kSharedBlocks = 80 * kExtentBlocks;

// Each disk has room for its share, and none for every file.
class TightDisks : public testing::Test, protected DiskSite {
 protected:
  TightDisks() : DiskSite(4, /*seed=*/1, /*shard_count=*/64) {
    store(kSharedBlocks);
    require(sync().is_done(), "no sync");
    std::size_t total = 0;
    for (ServerHost& server : servers) total += server.disk().used_bytes();
    for (ServerHost& server : servers) {
      Disk& disk = server.disk();
      disk.capacity_bytes = total / 3 * 95 / 100;
      require(disk.used_bytes() < disk.capacity_bytes * 95 / 100, "the shares are too uneven");
    }
  }

  void expect_recovery() {
    wait(10 * kSecond);
    store(1);
    EXPECT_EQ(sync().obstacle, "");
    EXPECT_THAT(copies_on_disks(), ElementsAre(3));
    for (const ServerEntry& server : map().servers) EXPECT_FALSE(server.disk.is_failing);
  }
};

TEST_F(TightDisks, ThatFillUpWhileAServerIsDownAreFreedOnceItIsBack) {
  stop_cleanly(0);
  wait(10 * kSecond);
  start(0);
  expect_recovery();
}

TEST_F(TightDisks, ThatFillUpForAFailingOneSeldomTryAgainAndAreFreedOnceItIsRepaired) {
  servers[0].disk().is_read_only = true;
  const RegionInfo more = store(kSharedBlocks);
  wait(60 * kSecond);
  const Epoch epoch = map().epoch;
  wait(30 * kSecond);
  EXPECT_LE(map().epoch, epoch + 6);
  remove(more);
  servers[0].disk().is_read_only = false;
  expect_recovery();
}

class StallingKeeper : public testing::Test, protected DiskSite {
 protected:
  static constexpr ServerId kSlow = 3;

  StallingKeeper() : DiskSite(4) { require(sync().is_done(), "no sync"); }

  void stall() {
    for (int count = 0; count < 60; ++count) {
      servers[kSlow].host().set_paused(true);
      wait(200 * kMillisecond);
      servers[kSlow].host().set_paused(false);
      wait(40 * kMillisecond);
    }
  }
  void stall_until_out() {
    stall();
    require(!map().servers[kSlow].up, "it stays in");
  }
  void drain(ServerId id) {
    control.edit([id](ClusterMap& next) { next.servers[id].draining = true; });
  }
  void expect_rest() {
    const Epoch epoch = map().epoch;
    stall();
    EXPECT_EQ(map().epoch, epoch);
  }

  const RegionInfo region = store(kSharedBlocks);
};

TEST_F(StallingKeeper, CanBeDrained) {
  stall_until_out();
  drain(kSlow);
  stall();
  EXPECT_TRUE(map().servers[kSlow].disk.is_emptied);
}

TEST_F(StallingKeeper, ComesBackToTakeTheFilesOfOneThatIsDrained) {
  stall_until_out();
  drain(0);
  stall();
  EXPECT_THAT(servers[0].disk().names(), IsEmpty());
  expect_rest();
}

TEST_F(StallingKeeper, ComesBackToStandInForAFailingDisk) {
  stall_until_out();
  servers[0].disk().is_read_only = true;
  store(kSharedBlocks);
  stall();
  EXPECT_EQ(sync(kSecond).obstacle, "");
  expect_rest();
}

TEST_F(StallingKeeper, IsAskedForWhatNoOtherHas) {
  cut_power();
  for (ServerHost& server : servers) server.disk().replace();
  start_all_but();
  stall();
  expect_rest();
  EXPECT_EQ(sync(kSecond).lost, region.id);
}

TEST(CutOffKeeper, CanBeDrained) {
  DiskSite site(4);
  const RegionInfo region = site.store(kSharedBlocks);
  ASSERT_EQ(site.sync().obstacle, "");
  set_cut(site.nodes[0].host(), site.servers[3].host(), true);
  site.store(kSharedBlocks, RegionKind::kShared);
  site.control.edit([](ClusterMap& next) { next.servers[3].draining = true; });
  site.wait(10 * kSecond);
  ASSERT_FALSE(site.map().servers[3].up);
  EXPECT_TRUE(site.map().servers[3].disk.is_emptied);
  EXPECT_THAT(site.copies_on_disks(), ElementsAre(3));
  EXPECT_THAT(site.read(region), ElementsAre(FF_OK));
}

}  // namespace
}  // namespace ff::sim
