// A server goes away for a while, and comes back with its data, or doesn't.
#include <gtest/gtest.h>

#include "sim/disk_site.h"
#include "sim/scripted_job.h"

namespace ff::sim {
namespace {

constexpr Timing kTiming;
constexpr ServerId kAbsentee = 1;
constexpr Nanos kMinuteNs = 60 * kSecond;

// By all servers, over all their starts.
template <typename T>
std::uint64_t count_sent(Cluster& cluster) {
  std::uint64_t count = 0;
  for (ServerHost& server : cluster.servers) {
    count += server.host().traffic().messages[Message(T{}).index()];
  }
  return count;
}

SavedData stop_cleanly(Cluster& cluster, ServerHost& server) {
  server.server()->announce_saving(true, server.host().clock());
  cluster.world.run_until(cluster.world.now() + 5 * kMillisecond);
  SavedData saved = server.save();
  server.stop(true);
  return saved;
}

class ShortAbsence : public testing::Test {
 protected:
  static constexpr std::uint32_t kBlocks = 4000;

  ShortAbsence() {
    write_every(1);
    cluster_.wait(kTiming.suspect_ns);  // Until then no server has reported the first map.
  }

  void write_every(std::uint32_t step) {
    ++last_value_;
    for (std::uint32_t block = 0; block < kBlocks;) {
      std::vector<std::uint32_t> blocks;
      for (; block < kBlocks && blocks.size() < 200; block += step) {
        values_[blocks.emplace_back(block)] = last_value_;
      }
      ASSERT_EQ(job_.await(job_.start_write(blocks, {last_value_})).status, FF_OK);
    }
  }
  void expect_every_block() {
    for (std::uint32_t first = 0; first < kBlocks; first += 8) {
      std::vector<ScriptedJob::Ticket> reads;
      while (reads.size() < 8) reads.push_back(job_.start_read(first + reads.size()));
      for (std::uint32_t at = 0; at < reads.size(); ++at) {
        ASSERT_EQ(job_.await(reads[at]), (ScriptedJob::Answer{FF_OK, {values_[first + at]}}));
      }
    }
  }
  // The absentee then serves all that it has.
  void expect_both_copies() {
    ASSERT_TRUE(cluster_.await_whole());
    cluster_.control.edit([](ClusterMap& next) {
      for (ShardConfig& shard : next.shards) {
        if (shard.backup != kAbsentee) continue;
        std::swap(shard.primary, shard.backup);
        shard.epoch = next.epoch;
      }
    });
    expect_every_block();
  }
  void expect_a_cheap_return(const std::function<void()>& leave,
                             const std::function<void()>& come_back) {
    const std::uint64_t held = absentee_.server()->store().size();
    leave();
    await_down();
    write_every(100);
    come_back();
    cluster_.wait(2 * kTiming.absence_ns);
    EXPECT_EQ(absentee_.server()->store().size(), held);
    EXPECT_GT(copied(), 0);
    EXPECT_LT(copied(), held / 20);
    expect_both_copies();
  }

  std::uint64_t copied() { return count_sent<Fill>(cluster_) + count_sent<Replicate>(cluster_); }
  [[nodiscard]] const ServerEntry& entry() const { return cluster_.map().servers[kAbsentee]; }
  void await_down() {
    ASSERT_TRUE(cluster_.await([&] { return !entry().up; }));
  }
  void pause() { absentee_.host().set_paused(true); }
  void resume() { absentee_.host().set_paused(false); }
  Nanos time_until(const std::function<bool()>& condition) {
    const Nanos start = cluster_.world.now();
    EXPECT_TRUE(cluster_.await(condition));
    return cluster_.world.now() - start;
  }
  Nanos time_to_rebuild() {
    await_down();
    return time_until([&] { return cluster_.is_whole(); });
  }
  // To the first controllers, as a server does while it has no links.
  void tell(const RestartNote& note, std::size_t controllers = 3) {
    for (std::size_t id = 0; id < controllers; ++id) cluster_.control.tell(id, note);
  }
  void report_progress(Nanos duration_ns) {
    for (Nanos spent_ns = 0; spent_ns < duration_ns; spent_ns += kSecond) {
      tell({.server = kAbsentee});
      cluster_.wait(kSecond);
    }
  }
  RestartNote saved_note(Nanos wait_ns) { return {kAbsentee, entry().incarnation, wait_ns}; }
  ServerHost& partner() {
    const auto& shards = cluster_.map().shards;
    return cluster_.servers[std::ranges::find_if(shards, [](const ShardConfig& shard) {
                              return shard.is_base(kAbsentee);
                            })->primary];
  }

  ScriptedCluster cluster_{{.servers = 4, .nodes = 1, .controllers = 3, .shards = 8}};
  ScriptedJob job_{cluster_, 0, ScriptedJob::shared_region(cluster_, kBlocks)};
  ServerHost& absentee_ = cluster_.servers[kAbsentee];
  std::vector<std::uint64_t> values_ = std::vector<std::uint64_t>(kBlocks);
  std::uint64_t last_value_ = 0;
};

TEST_F(ShortAbsence, APauseCostsOnlyWhatWasWritten) {
  expect_a_cheap_return([&] { pause(); }, [&] { resume(); });
}

TEST_F(ShortAbsence, ACutCostsOnlyWhatWasWritten) {
  const auto set = [&](bool is_cut) {
    for (const auto& host : cluster_.world.hosts()) set_cut(absentee_.host(), *host, is_cut);
  };
  expect_a_cheap_return([&] { set(true); }, [&] { set(false); });
}

TEST_F(ShortAbsence, ACleanRestartCostsOnlyWhatWasWritten) {
  SavedData saved;
  expect_a_cheap_return([&] { saved = stop_cleanly(cluster_, absentee_); },
                        [&] { absentee_.start(&saved); });
}

TEST_F(ShortAbsence, ASilentServerIsAwaitedForTheBoundAndNoLonger) {
  absentee_.stop(false);
  const Nanos time_ns = time_to_rebuild();
  EXPECT_GE(time_ns, kTiming.absence_ns);
  EXPECT_LT(time_ns, kTiming.absence_ns + kTiming.suspect_ns);
  expect_every_block();
}

TEST_F(ShortAbsence, AServerThatDiesWhileItSavesIsAwaitedNoLonger) {
  stop_cleanly(cluster_, absentee_);
  EXPECT_LT(time_to_rebuild(), kTiming.absence_ns + kTiming.suspect_ns);
  expect_every_block();
}

// One controller misses the last note, and another is restarted during the reboot.
TEST_F(ShortAbsence, ARestartThatTakesMinutesCostsOnlyWhatWasWritten) {
  SavedData saved;
  const auto come_back = [&] {
    report_progress(20 * kSecond);
    tell(saved_note(kMinuteNs), /*controllers=*/2);
    cluster_.wait(10 * kSecond);
    cluster_.control.host(0).stop(true);
    cluster_.control.start(0);
    cluster_.wait(45 * kSecond);
    report_progress(20 * kSecond);
    absentee_.start(&saved);
  };
  expect_a_cheap_return([&] { saved = stop_cleanly(cluster_, absentee_); }, come_back);
  EXPECT_EQ(entry().saved_wait_ns, 0);
}

TEST_F(ShortAbsence, AServerThatDiesLateInALongSaveIsAwaitedNoLonger) {
  stop_cleanly(cluster_, absentee_);
  report_progress(20 * kSecond);
  EXPECT_LT(time_to_rebuild(), kTiming.absence_ns);
}

TEST_F(ShortAbsence, ASavedServerIsAwaitedForAsLongAsItAskedAndNoLonger) {
  stop_cleanly(cluster_, absentee_);
  tell(saved_note(10 * kSecond));
  const Nanos time_ns = time_to_rebuild();
  EXPECT_GE(time_ns, 10 * kSecond);
  EXPECT_LT(time_ns, 10 * kSecond + kTiming.suspect_ns);
}

TEST_F(ShortAbsence, TheSaveOfAnEarlierProcessEarnsNoTime) {
  const SavedData saved = stop_cleanly(cluster_, absentee_);
  tell(saved_note(kMinuteNs));
  await_down();
  absentee_.start(&saved);
  cluster_.wait(5 * kSecond);
  absentee_.stop(false);
  EXPECT_LT(time_to_rebuild(), kTiming.absence_ns + kTiming.suspect_ns);
}

TEST_F(ShortAbsence, KillingAnyOtherServerDuringARebootLosesNothing) {
  for (ServerHost& victim : cluster_.servers) {
    if (&victim == &absentee_) continue;
    const SavedData saved = stop_cleanly(cluster_, absentee_);
    tell(saved_note(kMinuteNs));
    cluster_.wait(10 * kSecond);
    write_every(7);
    ASSERT_NE(entry().awaited_since, 0);
    victim.stop(true);
    victim.start(nullptr);
    cluster_.wait(10 * kSecond);
    absentee_.start(&saved);
    expect_both_copies();
    cluster_.wait(10 * kSecond);
  }
}

// Some of the first one's stand-ins are on the second.
TEST(RacksAbsence, CopiesNothingThoughItsServersStopOneByOne) {
  constexpr std::uint32_t kRackBlocks = 64 * kExtentBlocks;
  ScriptedCluster cluster({.servers = 6, .nodes = 1, .racks = 3});
  ScriptedJob job(cluster, 0, ScriptedJob::shared_region(cluster, kRackBlocks));
  std::vector<std::uint32_t> blocks;
  for (std::uint32_t block = 0; block < kRackBlocks; block += kExtentBlocks)
    blocks.push_back(block);
  ASSERT_EQ(job.await(job.start_write(blocks, {1})).status, FF_OK);
  cluster.wait(kSecond);
  std::map<ServerId, SavedData> saves;
  for (const ServerId id : {0, 3}) {
    saves[id] = stop_cleanly(cluster, cluster.servers[id]);
    cluster.wait(kSecond / 2);
  }
  EXPECT_TRUE(std::ranges::any_of(
      cluster.map().shards, [](const ShardConfig& shard) { return shard.bases.size() == 2; }));
  for (const auto& [id, saved] : saves) {
    cluster.servers[id].start(&saved);
    cluster.wait(kSecond / 2);
  }
  ASSERT_TRUE(cluster.await_whole());
  EXPECT_EQ(count_sent<Fill>(cluster), 0);
}

TEST_F(ShortAbsence, ACrashedServerIsNotAwaited) {
  absentee_.stop(true);
  EXPECT_LT(time_to_rebuild(), kTiming.suspect_ns);
}

TEST_F(ShortAbsence, AServerThatIsBackEmptyIsNotAwaited) {
  absentee_.stop(false);
  await_down();
  absentee_.start(nullptr);
  EXPECT_LT(time_until([&] { return entry().up && cluster_.is_whole(); }), kSecond);
}

TEST_F(ShortAbsence, ADrainEndsTheWait) {
  pause();
  await_down();
  cluster_.control.edit([](ClusterMap& next) { next.servers[kAbsentee].draining = true; });
  EXPECT_LT(time_to_rebuild(), kTiming.suspect_ns);
}

// Each server in turn, be it a primary, a stand-in or both.
TEST_F(ShortAbsence, KillingAnyOtherServerDuringACleanStopLosesNothing) {
  for (ServerHost& victim : cluster_.servers) {
    if (&victim == &absentee_) continue;
    const SavedData saved = stop_cleanly(cluster_, absentee_);
    await_down();
    write_every(7);
    ASSERT_NE(entry().awaited_since, 0);
    victim.stop(true);
    victim.start(nullptr);
    cluster_.wait(kSecond);
    absentee_.start(&saved);
    expect_both_copies();
    cluster_.wait(10 * kSecond);
  }
}

TEST_F(ShortAbsence, WhatWasWrittenMeanwhileOutlastsThePrimary) {
  pause();
  await_down();
  write_every(7);
  ServerHost& primary = partner();
  primary.stop(true);
  primary.start(nullptr);
  cluster_.wait(kSecond);
  resume();
  expect_both_copies();
}

TEST_F(ShortAbsence, WhatWasWrittenMeanwhileOutlastsAPrimaryThatDiesDuringTheCatchUp) {
  pause();
  await_down();
  write_every(7);
  ServerHost& primary = partner();
  absentee_.host().stall(primary.host().id(), Lane::kBulk);
  resume();
  ASSERT_TRUE(cluster_.await([&] { return entry().takes_copies(); }));
  primary.stop(true);
  absentee_.host().release(primary.host().id(), Lane::kBulk);
  primary.start(nullptr);
  expect_both_copies();
}

TEST_F(ShortAbsence, ACatchUpRepairsWhatHasRottedOnEitherCopy) {
  pause();
  await_down();
  const auto& shards = cluster_.map().shards;
  const auto shard =
      static_cast<ShardId>(std::ranges::find_if(shards, &ShardConfig::filling) - shards.begin());
  const std::array copies{&absentee_, &partner()};
  std::vector<BlockKey> keys;
  absentee_.server()->for_each_block(shard,
                                     [&](const BlockCopy& block) { keys.push_back(block.key); });
  flip_a_bit(*copies[0], shard, keys.front(), 0);
  flip_a_bit(*copies[1], shard, keys.back(), 0);
  resume();
  ASSERT_TRUE(cluster_.await_whole());
  for (const ServerHost* copy : copies) {
    copy->server()->for_each_block(shard, [](const BlockCopy& block) {
      EXPECT_EQ(checksum(block.key, block.data), block.crc);
    });
  }
}

class AbsenceWithDisks : public testing::Test {
 protected:
  AbsenceWithDisks() {
    EXPECT_EQ(site_.sync().obstacle, "");
    site_.wait(kSecond);
    before_ = copied();
  }

  std::uint64_t copied() {
    return count_sent<Fill>(site_) + count_sent<SegmentBytes>(site_) - before_;
  }

  DiskSite site_{5};
  RegionInfo region_ = site_.store(64 * kExtentBlocks);
  std::uint64_t before_ = 0;
};

TEST_F(AbsenceWithDisks, NoSealedBlockIsCopiedForAPauseOrARestart) {
  for (ServerHost& server : site_.servers) {
    server.host().set_paused(true);
    site_.wait(kSecond);
    server.host().set_paused(false);
    site_.wait(2 * kSecond);
    const SavedData saved = stop_cleanly(site_, server);
    site_.wait(kSecond);
    server.start(&saved);
    site_.wait(2 * kSecond);
    EXPECT_TRUE(site_.is_whole());
    EXPECT_EQ(copied(), 0);
  }
  EXPECT_EQ(site_.read(region_), DiskSite::Statuses{FF_OK});
  EXPECT_EQ(site_.copies_on_disks(), std::set<std::size_t>{3});
}

// The fills are held up, so the rebuild lasts.
TEST_F(AbsenceWithDisks, ThirdCopiesWaitForARebuildUnlessASyncWaitsForThem) {
  for (const bool syncs : {false, true}) {
    ServerHost& lost = site_.servers[kAbsentee];
    const std::uint64_t files = count_sent<SegmentBytes>(site_);
    const auto pause_fills = [&](bool is_paused) {
      for (ServerHost& each : site_.servers) {
        if (&each != &lost) each.server()->pause_fills(is_paused, each.host().clock());
      }
    };
    pause_fills(true);
    lost.stop(true);
    site_.wait(2 * kSecond);
    ASSERT_FALSE(site_.is_whole());
    EXPECT_EQ(count_sent<SegmentBytes>(site_), files);
    if (syncs) {
      site_.sync(kSecond);
      EXPECT_GT(count_sent<SegmentBytes>(site_), files);
    }
    pause_fills(false);
    site_.wait(5 * kSecond);
    EXPECT_GT(count_sent<SegmentBytes>(site_), files);
    lost.start(nullptr);
    site_.wait(20 * kSecond);
    EXPECT_EQ(site_.copies_on_disks(), std::set<std::size_t>{3});
  }
}

TEST_F(AbsenceWithDisks, ASyncNeitherWaitsForTheAbsenteeNorCountsIt) {
  site_.servers[kAbsentee].stop(false);
  site_.wait(kSecond);
  EXPECT_EQ(site_.sync(kSecond).obstacle, "");
  EXPECT_NE(site_.map().servers[kAbsentee].awaited_since, 0);
  EXPECT_EQ(site_.copies_on_disks(), (std::set<std::size_t>{3, 4}));
}

}  // namespace
}  // namespace ff::sim
