// A copy on a disk is sound, absent or unknown, and one that is unknown proves nothing.
#include <gmock/gmock.h>

#include "sim/disk_site.h"

namespace ff::sim {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;

class DiskFaults : public testing::Test, protected DiskSite {
 protected:
  // The region is one file, on three of the four disks.
  DiskFaults() : DiskSite(4) {
    require(sync().is_done(), "it was not synced");
    name = disk(0).names().at(0);
  }

  Disk& disk(std::size_t keeper) { return servers[keepers[keeper]].disk(); }
  std::vector<std::byte>& file(std::size_t keeper) { return disk(keeper).bytes_of(name); }
  void damage_block(std::size_t keeper, std::size_t place_from_end) {
    file(keeper).rbegin()[static_cast<std::ptrdiff_t>(place_from_end * sizeof(ShortBlock))] ^=
        std::byte{1};
  }
  void for_each_file(const std::function<void(std::vector<std::byte>&)>& change) {
    for (ServerHost& server : servers) {
      if (!server.disk().names().empty()) change(server.disk().bytes_of(name));
    }
  }
  void crash_the_keepers_and_lose_two_disks() {
    for (const ServerId keeper : keepers) servers[keeper].stop(false);
    for (const std::size_t keeper : {0, 1}) servers[keepers[keeper]].lose_disk();
  }
  void expect_reads_to_wait_for_the_third_keeper(const std::function<void(ServerEntry&)>& change) {
    crash_the_keepers_and_lose_two_disks();
    start_all_but({keepers[2]});
    wait(3 * kSecond);
    control.edit([&](ClusterMap& next) { change(next.servers[keepers[2]]); });
    wait(3 * kSecond);
    EXPECT_THAT(read(region), ElementsAre(FF_TIMEOUT));
    EXPECT_THAT(sync(kSecond).obstacle, HasSubstr("servers that are down"));
  }

  const RegionInfo region = store(kExtentBlocks);
  const std::vector<ServerId> keepers = Keepers(map()).of(region.shard_of(0, 8));
  std::string name;
};

TEST(DisksInAMerge, DoNotCallARegionLostThatWasSealedMeanwhile) {
  DiskSite site(3);
  const RegionInfo loaded = site.load(8 * kExtentBlocks, RegionKind::kSealed);
  site.stop_cleanly(1);
  site.servers[0].stop(false);
  site.wait(kSecond);
  const RegionInfo region = site.seal(loaded);
  site.start_all_but();
  EXPECT_TRUE(site.sync().is_done());
  EXPECT_THAT(site.read(region), ElementsAre(FF_OK));
}

TEST_F(DiskFaults, ASegmentIsPutTogetherFromFilesThatAreAllDamaged) {
  const std::vector<std::byte> sound = file(0);
  cut_power();
  for (const std::size_t keeper : {0, 1, 2}) damage_block(keeper, keeper);
  start_all_but();
  EXPECT_THAT(read(region), ElementsAre(FF_OK));
  EXPECT_EQ(sync().obstacle, "");
  for (const ServerId keeper : Keepers(map()).of(region.shard_of(0, 8))) {
    EXPECT_EQ(servers[keeper].disk().bytes_of(name), sound);
  }
}

TEST_F(DiskFaults, AFileThatIsCutShortOrHasNoHeadStillGivesItsBlocks) {
  cut_power();
  file(0).front() ^= std::byte{1};
  damage_block(0, 1);
  file(1).resize(file(1).size() - sizeof(ShortBlock));
  file(2).clear();
  start_all_but();
  EXPECT_THAT(read(region), ElementsAre(FF_OK));
  EXPECT_EQ(sync().obstacle, "");
}

TEST_F(DiskFaults, OnlyTheBlockThatIsDamagedInEveryFileIsLost) {
  cut_power();
  for (const std::size_t keeper : {0, 1, 2}) damage_block(keeper, 0);
  start_all_but();
  EXPECT_THAT(read(region), ElementsAre(FF_DATA_LOST));
  const ServerId primary = map().shards[region.shard_of(0, 8)].primary;
  EXPECT_EQ(servers[primary].server()->store().size(), 6) << "of the 7 that were written";
  EXPECT_EQ(sync().lost, region.id);
}

// A head has 40 bytes, and then come 24 for each block: its number, checksum, epoch and sequence.
TEST_F(DiskFaults, AHeadThatIsDamagedInEveryFileIsMadeAgain) {
  for (const std::size_t offset : {0, 8, 32, 35, 36, 40 + 11, 40 + 16}) {
    SCOPED_TRACE(offset);
    cut_power();
    for_each_file([&](std::vector<std::byte>& bytes) { bytes[offset] ^= std::byte{2}; });
    start_all_but();
    EXPECT_THAT(read(region), ElementsAre(FF_OK));
    EXPECT_EQ(sync().obstacle, "");
  }
}

TEST_F(DiskFaults, AHeadWhoseEntriesAreDamagedInDifferentPlacesIsMadeAgain) {
  cut_power();
  for (const std::size_t keeper : {0, 1, 2}) {
    std::fill_n(file(keeper).begin(), 40, std::byte{});
    file(keeper)[40 + 24 * keeper + 4] ^= std::byte{1};
    damage_block(keeper, keeper);
  }
  start_all_but();
  EXPECT_THAT(read(region), ElementsAre(FF_OK));
  EXPECT_EQ(sync().obstacle, "");
}

TEST_F(DiskFaults, ABlockThatIsCutOffAFileWithNoHeadDoesNotReadAsZeros) {
  cut_power();
  for_each_file([](std::vector<std::byte>& bytes) {
    std::fill_n(bytes.begin(), 40, std::byte{});
    bytes.erase(bytes.end() - sizeof(ShortBlock), bytes.end());
  });
  start_all_but();
  EXPECT_THAT(read(region), ElementsAre(FF_DATA_LOST));
}

TEST_F(DiskFaults, ADiskThatCanOnlyBeReadGivesItsFilesButKeepsNone) {
  crash_the_keepers_and_lose_two_disks();
  for (ServerHost& server : servers) server.disk().is_read_only = true;
  start_all_but();
  EXPECT_THAT(read(region), ElementsAre(FF_OK));
  EXPECT_THAT(sync(3 * kSecond).obstacle, HasSubstr("Read-only"));
  for (ServerHost& server : servers) server.disk().is_read_only = false;
  EXPECT_EQ(sync().obstacle, "");
}

TEST_F(DiskFaults, ALossIsReportedThoughNoDiskTakesWrites) {
  cut_power();
  for (ServerHost& server : servers) {
    server.disk().replace();
    server.disk().is_read_only = true;
  }
  start_all_but();
  EXPECT_THAT(read(region), ElementsAre(FF_DATA_LOST));
  EXPECT_EQ(sync().lost, region.id);
}

TEST_F(DiskFaults, ADrainingServerThatIsDownMayHaveTheLastCopy) {
  expect_reads_to_wait_for_the_third_keeper([](ServerEntry& server) { server.draining = true; });
  start_all_but();
  EXPECT_THAT(read(region), ElementsAre(FF_OK));
}

TEST_F(DiskFaults, AServerThatHasLeftTheGroupMayHaveTheLastCopyUntilItIsForgotten) {
  expect_reads_to_wait_for_the_third_keeper([](ServerEntry& server) {
    server.group = 1;
    server.draining = true;  // Or else the controller would merge the groups again.
  });
  forget(keepers[2]);
  EXPECT_THAT(read(region), ElementsAre(FF_DATA_LOST));
}

TEST_F(DiskFaults, ReadsWaitForTheSuccessorOfAForgottenServer) {
  expect_reads_to_wait_for_the_third_keeper([](ServerEntry& /*server*/) {});
  forget(keepers[2], /*has_successor=*/true);
  EXPECT_THAT(read(region), ElementsAre(FF_TIMEOUT));
  start(keepers[2]);
  EXPECT_THAT(read(region), ElementsAre(FF_OK));
}

TEST_F(DiskFaults, ReadsStopWaitingOnceAForgottenServersSuccessorIsForgottenToo) {
  expect_reads_to_wait_for_the_third_keeper([](ServerEntry& /*server*/) {});
  forget(keepers[2], /*has_successor=*/true);
  wait(3 * kSecond);
  forget(keepers[2]);
  EXPECT_THAT(read(region), ElementsAre(FF_DATA_LOST));
}

TEST_F(DiskFaults, AFileThatIsCopiedBackUnderARunningServerIsFound) {
  const std::vector<std::byte> copy = file(0);
  cut_power();
  for (ServerHost& server : servers) server.disk().replace();
  start_all_but();
  ASSERT_THAT(read(region), ElementsAre(FF_DATA_LOST));
  file(2) = copy;
  wait(10 * kSecond);
  EXPECT_THAT(read(region), ElementsAre(FF_OK));
  EXPECT_EQ(sync().obstacle, "");
}

TEST_F(DiskFaults, FilesThatAreCopiedBackDoNotWaitBehindOtherLosses) {
  const std::vector<std::byte> copy = file(0);
  for (int count = 0; count < 400; ++count) store(1);
  cut_power();
  for (ServerHost& server : servers) server.disk().replace();
  start_all_but();
  ASSERT_THAT(read(region), ElementsAre(FF_DATA_LOST));
  wait(kSecond);
  for (ServerHost& server : servers) server.disk().bytes_of(name) = copy;
  wait(3 * kSecond);
  EXPECT_THAT(read(region), ElementsAre(FF_OK));
}

TEST_F(DiskFaults, AFileCopiedOverADamagedOneDoesNotWaitBehindOtherLosses) {
  const std::vector<std::byte> copy = file(0);
  for (int count = 0; count < 400; ++count) store(1);
  cut_power();
  for (ServerHost& server : servers) server.disk().replace();
  file(2).resize(1);
  start_all_but();
  ASSERT_THAT(read(region), ElementsAre(FF_DATA_LOST));
  wait(kSecond);
  file(2) = copy;
  wait(3 * kSecond);
  EXPECT_THAT(read(region), ElementsAre(FF_OK));
}

TEST_F(DiskFaults, AFileThatCannotBeRemovedHoldsUpNoOther) {
  disk(0).immutable = name;
  const RegionInfo other = store(20 * kExtentBlocks);
  ASSERT_EQ(sync().obstacle, "");
  remove(region);
  remove(other);
  wait(5 * kSecond);
  EXPECT_THAT(disk(0).names(), ElementsAre(name));
  store(20 * kExtentBlocks);
  EXPECT_EQ(sync().obstacle, "");
  disk(0).immutable.clear();
  wait(5 * kSecond);
  EXPECT_THAT(disk(0).names(), testing::Not(testing::Contains(name)));
}

TEST_F(DiskFaults, CheckingOldFilesCountsAsProgressOfASync) {
  for (int count = 0; count < 8; ++count) store(20 * kExtentBlocks);
  ASSERT_EQ(sync().obstacle, "");
  // So that no other server has anything to write or to free.
  for (const ServerId id : {2, 3}) {
    servers[id].stop(false);
    await([&] { return !map().servers[id].up && is_whole(); }, "copies were not restored");
    forget(id);
  }
  wait(5 * kSecond);
  ASSERT_EQ(sync().obstacle, "");
  servers[0].stop(true);
  servers[0].disk().step_ns = 2 * kSecond;
  start(0);
  wait(3 * kSecond);
  std::set<std::uint64_t> stages;
  for (SyncState state; !(state = sync(100 * kMillisecond)).is_done();)
    stages.insert(state.progress);
  EXPECT_GT(stages.size(), 20);
}

}  // namespace
}  // namespace ff::sim
