// Sealed regions on the servers' disks: each promise by itself, and then under random faults.
#include <gmock/gmock.h>

#include "base/invariant.h"
#include "known_issue.h"
#include "sim/chance.h"
#include "sim/disk_site.h"
#include "sim/faults/trial.h"

namespace ff::sim {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;
using testing::IsEmpty;

constexpr std::uint32_t kBlocks = 20 * kExtentBlocks;

DiskSite::Statuses all_right() { return {FF_OK}; }

RegionInfo store_and_sync(DiskSite& site) {
  RegionInfo region = site.store(kBlocks);
  EXPECT_EQ(site.sync().obstacle, "");
  return region;
}

TEST(Disks, KeepWhatWasSyncedThroughAPowerCutAndNothingWritable) {
  for (const std::size_t servers : {1, 2, 3, 5}) {
    DiskSite site(servers);
    const RegionInfo writable = site.store(kBlocks, RegionKind::kShared);
    const RegionInfo sealed = store_and_sync(site);
    site.cut_power();
    site.start_all_but();
    EXPECT_EQ(site.read(sealed), all_right()) << servers;
    EXPECT_THAT(site.read(writable), ElementsAre(FF_DATA_LOST)) << servers;
  }
}

TEST(Disks, WhatWasNotOnThemReadsAsLostAndFailsSyncUntilItIsDeleted) {
  DiskSite site(4);
  const RegionInfo synced = store_and_sync(site);
  const RegionInfo late = site.store(kBlocks);
  site.cut_power();
  site.start_all_but();
  EXPECT_THAT(site.read(late), ElementsAre(FF_DATA_LOST));
  EXPECT_EQ(site.read(synced), all_right());
  EXPECT_EQ(site.sync().lost, late.id);
  site.remove(late);
  site.wait(kSecond);
  EXPECT_EQ(site.sync().obstacle, "");
}

TEST(Disks, AnyNumberOfLostRegionsIsListedAndHoldsUpNoOtherSync) {
  constexpr std::size_t kCount = 5000;
  DiskSite site(1);
  for (std::size_t count = 0; count < kCount; ++count) {
    site.seal_region({site.create_region(), kBlockBytes, RegionKind::kSealed, false, 1});
  }
  site.cut_power();
  site.start_all_but();
  const DiskBook& book = site.control.feed().disks;
  const auto now = [&] { return site.control.host(0).clock(); };
  site.await([&] { return book.missing(now()).size() == kCount; }, "some are not listed");
  const RegionInfo later = site.store(1);
  const DiskBook::Goal goal{site.control.feed().seals.latest(~SealNumber{0}),
                            [&](RegionId id) { return id == later.id; }};
  site.await([&] { return book.judge(goal, site.map(), now()).is_done(); }, "it is not synced");
}

TEST(Disks, ASegmentThatIsSoughtAgainCountsAsLostOrAsLoading) {
  DiskSite site(2);
  const RegionInfo region = store_and_sync(site);
  Disk& disk = site.servers[1].disk();
  std::map<std::string, std::vector<std::byte>> files;
  for (const std::string& name : disk.names()) files[name] = disk.bytes_of(name);
  const std::uint64_t blocks = site.servers[0].server()->store().size();
  site.cut_power();
  for (ServerHost& server : site.servers) server.disk().replace();
  site.start_all_but();
  ASSERT_THAT(site.read(region), ElementsAre(FF_DATA_LOST));
  site.wait(3 * kSecond);
  for (ServerHost& server : site.servers) server.disk().replace();
  for (const auto& [name, bytes] : files) disk.bytes_of(name) = bytes;
  disk.step_ns = 400 * kMillisecond;
  const auto seems_sound = [&] {
    const CatalogFeed& feed = site.control.feed();
    const Nanos now = site.control.host(0).clock();
    const auto loading = feed.disks.loading(site.map(), feed.seals.latest(~SealNumber{0}), now);
    return feed.disks.missing(now).empty() && std::ranges::count(loading, true) == 0;
  };
  site.await(seems_sound, "it stays degraded");
  EXPECT_TRUE(site.servers[0].server()->store().size() == blocks ||
              site.servers[0].disk().names().size() == files.size());
}

TEST(Disks, AreServedAfterAPowerCutByTheOneServerOfTwoThatStarts) {
  DiskSite site(2);
  const RegionInfo region = store_and_sync(site);
  site.cut_power();
  site.start(0);
  site.control.start(0);
  site.wait(10 * kSecond);
  expect_known_issue([&] { EXPECT_TRUE(site.servers[0].server()->is_member()); });
  site.start(1);
  site.await([&] { return site.servers[0].server()->store().last_region() == region.id; },
             "no load");
}

TEST(Disks, ASegmentThatCannotBeLoadedKeepsNoWritableBlockAtOneCopy) {
  DiskSite site(3);
  site.store(kBlocks, RegionKind::kShared);
  store_and_sync(site);
  site.stop_cleanly();
  site.servers[0].disk().replace();
  site.servers[1].disk().is_failing = true;
  site.start_all_but();
  site.wait(3 * kSecond);
  site.servers[1].stop(false);
  site.wait(10 * kSecond);
  expect_known_issue([&] { EXPECT_TRUE(site.is_whole()); });
}

TEST(Disks, ServeWithoutAnOperatorAfterAnyTwoServersAreDestroyed) {
  for (const bool cuts_power : {false, true}) {
    for (ServerId one = 0; one < 4; ++one) {
      for (ServerId other = 0; other < one; ++other) {
        SCOPED_TRACE(fmt::format("{} and {}, power cut: {}", one, other, cuts_power));
        DiskSite site(4);
        const RegionInfo region = store_and_sync(site);
        for (const ServerId id : {one, other}) {
          site.servers[id].stop(false);
          site.servers[id].lose_disk();
        }
        if (cuts_power) site.cut_power();
        site.start_all_but({one, other});
        EXPECT_EQ(site.read(region), all_right());
        site.forget(one);
        site.forget(other);
        EXPECT_EQ(site.read(region), all_right());
        EXPECT_EQ(site.sync().obstacle, "");
        EXPECT_THAT(site.copies_on_disks(), ElementsAre(2));
      }
    }
  }
}

TEST(Disks, ABlockIsNotCalledLostWhileAServerThatIsDownMayHaveIt) {
  DiskSite site(4);
  const RegionInfo region = store_and_sync(site);
  const std::vector<ServerId> keepers = Keepers(site.map()).of(region.shard_of(0, 8));
  for (const ServerId id : keepers) site.servers[id].stop(false);
  site.servers[keepers[0]].lose_disk();
  site.servers[keepers[1]].lose_disk();
  site.start_all_but({keepers[2]});
  EXPECT_THAT(site.read(region), ElementsAre(FF_OK, FF_TIMEOUT));
  site.start_all_but();
  EXPECT_EQ(site.read(region), all_right());
}

TEST(Disks, ABlockIsNotCalledLostWhileAnUnreadableDiskMayHaveIt) {
  DiskSite site(2);
  const RegionInfo region = store_and_sync(site);
  site.cut_power();
  site.servers[0].disk().replace();
  site.servers[1].disk().is_failing = true;
  site.start_all_but();
  EXPECT_THAT(site.read(region), ElementsAre(FF_TIMEOUT));
  site.servers[1].disk().is_failing = false;
  EXPECT_EQ(site.read(region), all_right());
}

TEST(Disks, AFullFailingOrHungOneWithNoOtherToStandInHoldsUpSyncWithItsCauseAndCostsNoRead) {
  DiskSite site(2);
  Disk& disk = site.servers[1].disk();
  const auto expect_trouble = [&](const char* cause, const std::function<void()>& repair) {
    const RegionInfo region = site.store(kBlocks);
    EXPECT_THAT(site.sync(6 * kSecond).obstacle, HasSubstr(cause));
    EXPECT_EQ(site.read(region), all_right());
    repair();
    EXPECT_EQ(site.sync().obstacle, "");
    EXPECT_THAT(site.copies_on_disks(), ElementsAre(2));
  };
  disk.capacity_bytes = 1000;
  expect_trouble("server 1's disk: No space", [&] { disk.capacity_bytes = SIZE_MAX; });
  disk.is_failing = true;
  expect_trouble("server 1's disk: Input/output", [&] { disk.is_failing = false; });
  disk.is_hung = true;
  expect_trouble("server 1's disk: it is slow", [&] { disk.is_hung = false; });
}

TEST(Disks, AnotherStandsInForOneThatIsFullFailingOrHungUntilThatHasCaughtUp) {
  const std::array<std::function<void(Disk&, bool)>, 3> troubles{
      [](Disk& disk, bool is_on) { disk.capacity_bytes = is_on ? 1000 : SIZE_MAX; },
      [](Disk& disk, bool is_on) { disk.is_failing = is_on; },
      [](Disk& disk, bool is_on) { disk.is_hung = is_on; }};
  for (const std::size_t servers : {3, 4}) {
    for (const auto& trouble : troubles) {
      DiskSite site(servers);
      trouble(site.servers[2].disk(), true);
      store_and_sync(site);
      const std::vector<std::string> kept = site.servers[0].disk().names();
      EXPECT_EQ(site.servers[1].disk().names(), kept);
      EXPECT_EQ(site.servers[servers == 4 ? 3 : 1].disk().names(), kept);
      const Epoch epoch = site.map().epoch;
      site.wait(10 * kSecond);
      EXPECT_EQ(site.map().epoch, epoch) << "the map must not go back and forth";
      trouble(site.servers[2].disk(), false);
      site.wait(10 * kSecond);
      EXPECT_THAT(site.servers[2].disk().names(), testing::Not(IsEmpty()));
      EXPECT_THAT(site.copies_on_disks(), ElementsAre(servers - 1));
    }
  }
}

TEST(Disks, FilesThatOneServerGetsBackAreNewsToAll) {
  DiskSite site(3);
  for (int count = 0; count < 400; ++count) site.store(1);
  const RegionInfo region = store_and_sync(site);
  const std::string prefix = fmt::format("{:x}-{:x}-", site.map().cluster_id, region.id);
  std::map<std::string, std::vector<std::byte>> files;
  site.cut_power();
  for (ServerHost& server : site.servers) {
    for (const std::string& name : server.disk().names()) {
      if (name.starts_with(prefix)) files[name] = server.disk().bytes_of(name);
    }
    server.disk().replace();
  }
  site.start_all_but();
  ASSERT_THAT(site.read(region), ElementsAre(FF_DATA_LOST));
  site.wait(2 * kSecond);
  for (const auto& [name, bytes] : files) site.servers[0].disk().bytes_of(name) = bytes;
  site.wait(2500 * kMillisecond);
  EXPECT_GE(*site.copies_on_disks().begin(), 2);
  EXPECT_EQ(site.read(region), all_right());
}

DiskSite::Statuses read_after_losing_all_disks_but_a_drained_one(bool is_drain_begun_again) {
  DiskSite site(4);
  const RegionInfo region = store_and_sync(site);
  const auto set_draining = [&](bool is_on) {
    site.control.edit([=](ClusterMap& next) { next.servers[0].draining = is_on; });
    site.wait(10 * kSecond);
  };
  set_draining(true);
  if (is_drain_begun_again) set_draining(false);
  site.servers[0].stop(true);
  set_draining(true);
  site.cut_power();
  for (const ServerId id : {1, 2, 3}) site.servers[id].disk().replace();
  site.start_all_but({0});
  return site.read(region);
}

TEST(Disks, AServerThatWasDrainedToTheEndHidesNoLoss) {
  EXPECT_THAT(read_after_losing_all_disks_but_a_drained_one(false), ElementsAre(FF_DATA_LOST));
}

TEST(Disks, OneThatHasTakenFilesSinceIsWaitedFor) {
  EXPECT_THAT(read_after_losing_all_disks_but_a_drained_one(true), ElementsAre(FF_TIMEOUT));
}

TEST(Disks, AfterAPowerCutOneSoundCopyIsEnough) {
  DiskSite site(4);
  const RegionInfo region = store_and_sync(site);
  site.cut_power();
  site.servers[0].disk().rot();
  site.servers[1].disk().is_hung = true;
  site.start_all_but();
  EXPECT_EQ(site.read(region), all_right());
}

TEST(Disks, FilesThatRotOrVanishAreWrittenAgainUnasked) {
  DiskSite site(2);
  const RegionInfo region = store_and_sync(site);
  for (const bool rots : {true, false}) {
    rots ? site.servers[0].disk().rot() : site.servers[0].disk().replace();
    site.wait(5 * kSecond);
    site.cut_power();
    site.servers[1].lose_disk();
    site.start_all_but();
    EXPECT_EQ(site.read(region), all_right());
    EXPECT_EQ(site.sync().obstacle, "");
  }
}

TEST(Disks, SyncCountsNoFileThatWasRemovedUnderItsServer) {
  DiskSite site(2);
  site.store(600 * kExtentBlocks);
  site.sync();
  Disk& disk = site.servers[0].disk();
  const std::vector<std::string> names = disk.names();
  disk.remove_files();
  site.wait(2 * site.options.timing.heartbeat_ns);
  ASSERT_TRUE(site.sync().is_done());
  EXPECT_EQ(disk.names(), names);
}

// Checking all these files would take a minute.
TEST(Disks, OneThatIsReplacedUnderItsServerIsFilledAtOnce) {
  DiskSite site(1);
  site.store(600 * kExtentBlocks);
  site.sync();
  Disk& disk = site.servers[0].disk();
  const std::size_t bytes = disk.used_bytes();
  disk.replace();
  site.wait(400 * kMillisecond);  // Long before the next listing, which would notice it too.
  EXPECT_GT(disk.used_bytes(), 0U);
  site.wait(4600 * kMillisecond);
  EXPECT_EQ(disk.used_bytes(), bytes);
}

TEST(Disks, SyncCountsNoFileThatRottedWhileItsServerWasAway) {
  DiskSite site(2);
  const RegionInfo region = store_and_sync(site);
  site.servers[0].stop(true);
  site.servers[0].disk().rot();
  site.start(0);
  site.await([&] { return site.is_whole(); }, "copies were not restored");
  EXPECT_EQ(site.sync().obstacle, "");
  site.cut_power();
  site.servers[1].lose_disk();
  site.start_all_but();
  EXPECT_EQ(site.read(region), all_right());
}

TEST(Disks, AReadDoesNotWaitForTheRestToBeLoaded) {
  DiskSite site(1);
  site.store(600 * kExtentBlocks);
  const RegionInfo last = store_and_sync(site);
  site.cut_power();
  site.servers[0].disk().step_ns = 200 * kMillisecond;
  site.start_all_but();
  EXPECT_EQ(site.read(last), all_right());
  const std::uint64_t loaded = site.servers[0].server()->store().size();
  site.wait(20 * kSecond);
  EXPECT_LT(2 * loaded, site.servers[0].server()->store().size());
}

TEST(Disks, ACleanStopSavesOnlyWhatTheyLack) {
  DiskSite site(3);
  const RegionInfo synced = store_and_sync(site);
  const RegionInfo writable = site.store(kBlocks, RegionKind::kShared);
  const RegionInfo late = site.store(kBlocks);
  site.stop_cleanly();
  for (const auto& [id, save] : site.saves) {
    for (const SavedData::Block& block : save.blocks) EXPECT_NE(block.copy.key.region, synced.id);
    site.servers[id].disk().step_ns = 2 * kSecond;
  }
  site.saves.erase(2);  // So that shards are filled while they are still being loaded.
  site.start_all_but();
  for (const RegionInfo& region : {synced, writable, late}) site.start_reading(region);
  site.finish();
  site.await([&] { return site.is_whole(); }, "copies were not restored");
  for (const ServerId id : {0, 1}) {
    for (const RegionInfo& region : {synced, writable, late})
      EXPECT_EQ(site.read(region), all_right());
    site.servers[id].stop(true);
    site.start(id);
    site.await([&] { return site.is_whole(); }, "copies were not restored");
  }
}

TEST(Disks, BlocksThatASaveLeftOutNeverReadAsZeros) {
  DiskSite site(1);
  const RegionInfo region = store_and_sync(site);
  site.stop_cleanly();
  site.servers[0].disk().replace();
  site.start_all_but();
  EXPECT_THAT(site.read(region), ElementsAre(FF_CORRUPT));
}

TEST(Disks, ADrainedServerKeepsItsFilesUntilOthersHaveThem) {
  DiskSite site(4);
  store_and_sync(site);
  site.servers[1].disk().is_failing = true;
  site.control.edit([](ClusterMap& next) { next.servers[0].draining = true; });
  site.wait(10 * kSecond);
  EXPECT_GE(*site.copies_on_disks().begin(), 3);
  site.servers[1].disk().is_failing = false;
  site.wait(10 * kSecond);
  EXPECT_THAT(site.servers[0].disk().names(), IsEmpty());
  EXPECT_THAT(site.copies_on_disks(), ElementsAre(3));
}

class Trial {
 public:
  explicit Trial(std::uint64_t seed) : random_(seed), site_(random_.between(4, 6), seed) {}

  void play() {
    for (int round = 0; round < 2; ++round) {
      regions_.push_back(site_.store(random_.between(1, 12 * kExtentBlocks)));
      for (auto faults = random_.below(6); faults > 0; --faults) cause_trouble();
      heal();
      sync();
      cause_disaster();
      heal();
      DiskSite::require(site_.sync().is_done(), "what was synced is not on three disks again");
    }
    site_.await(
        [&] { return regions_.empty() || site_.copies_on_disks() == std::set<std::size_t>{3}; },
        "needless files stay");
    for (const RegionInfo& region : regions_) site_.remove(region);
    site_.await([&] { return site_.copies_on_disks().empty(); }, "deleted regions' files stay");
  }

 private:
  ServerId any_server() { return static_cast<ServerId>(random_.below(site_.servers.size())); }
  void read_for_a_while() {
    for (const RegionInfo& region : regions_) site_.start_reading(region);
    site_.wait(spread(random_, kMillisecond, 2 * kSecond));
  }

  void cause_trouble() {
    const ServerId id = any_server();
    ServerHost& server = site_.servers[id];
    if (server.server() == nullptr) return site_.start(id);
    const std::array<std::function<void()>, 9> troubles{
        [&] { server.disk().capacity_bytes = server.disk().used_bytes() + random_.below(2000); },
        [&] { server.disk().is_failing = true; },
        [&] { server.disk().is_hung = true; },
        [&] { server.disk().step_ns = 30 * kMillisecond; },
        [&] { server.host().set_paused(true); },
        [&] { server.host().reset_a_link(); },
        [&] { server.stop(one_in(random_, 2)); },
        [&] { site_.stop_cleanly(id); },
        [&] {
          site_.cut_power();
          site_.start_all_but();
        }};
    troubles[random_.below(troubles.size())]();
    read_for_a_while();
  }

  void heal() {
    for (ServerHost& server : site_.servers) {
      server.host().set_paused(false);
      server.disk().capacity_bytes = SIZE_MAX;
      server.disk().is_failing = server.disk().is_hung = false;
    }
    site_.start_all_but();
    site_.finish();
    site_.await([&] { return site_.is_whole(); }, "copies were not restored");
  }

  // Only the last region may have been lost.
  void sync() {
    SyncState state = site_.sync();
    if (state.lost == regions_.back().id) {
      site_.remove(regions_.back());
      regions_.pop_back();
      site_.wait(kSecond);
      state = site_.sync();
    }
    DiskSite::require(state.is_done(), "sync: " + state.obstacle);
  }

  void cause_disaster() {
    std::set<ServerId> absent;
    const bool cuts_power = !one_in(random_, 4);
    if (cuts_power) site_.cut_power();
    for (const ServerId id : std::set{any_server(), any_server()}) {
      if (!cuts_power) site_.servers[id].stop(false);
      one_in(random_, 3) ? site_.servers[id].disk().rot() : site_.servers[id].lose_disk();
      if (one_in(random_, 2)) absent.insert(id);
    }
    site_.start_all_but(absent);
    while (one_in(random_, 2)) {  // Again, during the recovery.
      read_for_a_while();
      site_.cut_power();
      site_.start_all_but(absent);
    }
    read_for_a_while();
    const DiskSite::Statuses statuses = site_.finish();
    if (!regions_.empty() && statuses != all_right()) {
      fail(FF_INTERNAL, "a synced region reads as {}", static_cast<int>(*statuses.rbegin()));
    }
  }

  Random random_;
  DiskSite site_;
  std::vector<RegionInfo> regions_;
};

// FAIRFETCH_DISK_SEEDS asks for more.
TEST(Disks, KeepTheirPromisesUnderRandomFaults) {
  invariants = Invariants::kThrow;
  const char* asked = std::getenv("FAIRFETCH_DISK_SEEDS");  // NOLINT(concurrency-mt-unsafe)
  const std::uint64_t seeds = asked != nullptr ? std::stoull(asked) : 20;
  for (std::uint64_t seed = 1; seed <= seeds; ++seed) {
    EXPECT_NO_THROW(Trial(seed).play()) << "seed " << seed;
  }
}

TEST(DisksBesideWrites, BreakNoOtherPromise) {
  for (std::uint64_t seed = 50'000'000; seed < 50'000'020; ++seed) {
    EXPECT_EQ(run_trial(seed, nullptr).failure, "") << "seed " << seed;
  }
}

}  // namespace
}  // namespace ff::sim
