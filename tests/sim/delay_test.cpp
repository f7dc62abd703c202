// What faults and crowds cost, in simulated time. Each test prints its figure.
#include <gtest/gtest.h>

#include "sim/replay/costs.h"
#include "sim/replay/data.h"

namespace ff::sim {
namespace {

constexpr Nanos kTimeoutNs = 10 * kSecond;

class Delays : public testing::Test, public JobPort {
 protected:
  // Block 0 of each region has its primary on server 0.
  void start(std::size_t nodes, std::size_t servers = 4) {
    cluster_.emplace(ClusterOptions{
        .world = {.delay_ns = 10 * kMicrosecond + kStackNs}, .servers = servers, .nodes = nodes});
    regions_ = load_regions(*cluster_, {{"shared", 1, false, 0}, {"sealed", 1, true, 0}});
    for (NodeHost& node : cluster_->nodes) {
      Attachment& job = jobs_.emplace_back(node, 1, 16, FF_PREFETCH_OFF, *this);
      for (const RegionInfo& region : regions_) job.open(region);
    }
    wait(10 * kMillisecond);
  }

  void complete(std::uint64_t token, ff_status status, Bytes /*data*/) override {
    EXPECT_EQ(status, FF_OK);
    answered_ = node(token).now();
  }

  void wait(Nanos duration_ns) { cluster_->world.run_until(cluster_->world.now() + duration_ns); }
  Nanos time(const std::function<void()>& begin) {
    const Nanos began = cluster_->world.now();
    answered_ = kNever;
    begin();
    cluster_->run_until([&] { return answered_ != kNever; }, 100 * kMicrosecond, kTimeoutNs);
    return answered_ - began;
  }
  Nanos read(std::size_t node, BlockKey key) {
    return time([&] { jobs_[node].read(node, key, kTimeoutNs); });
  }
  Nanos write(std::size_t node) {
    return time([&] { jobs_[node].write(node, kShared, {}, kTimeoutNs); });
  }
  static Nanos shown(Nanos ns) {
    fmt::print("{:.3f} ms\n", static_cast<double>(ns) / kMillisecond);
    return ns;
  }
  Host& server(ServerId id) { return cluster_->servers[id].host(); }
  // In both directions. `change` is Host::stall or Host::release.
  static void set_path(Host& one, Host& other, void (Host::*change)(HostId, Lane) = &Host::stall) {
    for (const Lane lane : {Lane::kDemand, Lane::kBulk}) {
      (one.*change)(other.id(), lane);
      (other.*change)(one.id(), lane);
    }
  }
  Host& node(std::size_t id) { return cluster_->nodes[id].host(); }
  // Waits for the copies to be restored, and expects the map to stay as it is then.
  std::vector<ServerId> settled_absentees() {
    wait(3 * kSecond);
    EXPECT_TRUE(cluster_->is_whole());
    const Epoch epoch = cluster_->map().epoch;
    wait(10 * kSecond);
    EXPECT_EQ(cluster_->map().epoch, epoch);
    std::vector<ServerId> down;
    for (std::size_t id = 0; id < cluster_->map().servers.size(); ++id) {
      if (!cluster_->map().servers[id].up) down.push_back(static_cast<ServerId>(id));
    }
    return down;
  }
  void pause_fills(bool paused) {
    for (const ServerId id : {1, 2, 3}) {
      cluster_->servers[id].server()->pause_fills(paused, server(id).clock());
    }
  }
  ServerId sealed_backup() {
    return cluster_->map().shards[regions_[1].shard_of(0, cluster_->map().shards.size())].backup;
  }

  static constexpr BlockKey kShared{1, 0};
  static constexpr BlockKey kSealed{2, 0};
  std::optional<Cluster> cluster_;
  std::vector<RegionInfo> regions_;
  std::deque<Attachment> jobs_;
  Nanos answered_ = kNever;
};

TEST_F(Delays, AKilledPrimaryIsReplacedWithinHalfASecond) {
  start(2);
  cluster_->servers[0].stop(true);
  EXPECT_LT(shown(write(0)), 500 * kMillisecond);
}

TEST_F(Delays, PausedFillsHoldUpNoWriteAndGoOnWhenResumed) {
  start(1);
  pause_fills(true);
  cluster_->servers[0].stop(true);
  EXPECT_LT(write(0), 500 * kMillisecond);
  wait(3 * kSecond);
  EXPECT_FALSE(cluster_->is_whole());
  pause_fills(false);
  EXPECT_EQ(settled_absentees(), std::vector<ServerId>{0});
}

// The new backup has only part of the shard, so it must merge with the old one.
class Moves : public Delays {
 protected:
  Moves() {
    start(2);
    pause_fills(true);
    cluster_->control.edit([&](ClusterMap& next) {
      for (ShardConfig& shard : next.shards) {
        if (shard.primary != 0) continue;
        shard.epoch = next.epoch;
        shard.base_epoch = next.epoch - 1;
        shard.bases = {shard.backup};
        shard.backup = shard.backup % 3 + 1;
        shard.filling = true;
      }
    });
    wait(10 * kMillisecond);
    write(0);
  }
};

TEST_F(Moves, AKilledPrimaryIsReplacedWithoutWaitingOutALease) {
  cluster_->servers[0].stop(true);
  pause_fills(false);
  EXPECT_LT(shown(write(0)), 100 * kMillisecond);
}

TEST_F(Moves, ASilentPrimaryIsReplacedWithinHalfASecond) {
  server(0).set_paused(true);
  pause_fills(false);
  EXPECT_LT(shown(write(0)), 500 * kMillisecond);
}

TEST_F(Moves, ASealedReadLeavesASilentPrimaryForTheBaseWithin20Ms) {
  server(0).set_paused(true);
  EXPECT_LT(shown(read(0, kSealed)), 20 * kMillisecond);
}

TEST_F(Moves, ASealedReadDoesNotWaitForAMerge) {
  cluster_->servers[0].stop(true);
  cluster_->servers[0].start(nullptr);
  wait(kSecond);
  ASSERT_TRUE(std::ranges::any_of(cluster_->map().shards, &ShardConfig::primary_gone));
  EXPECT_LT(shown(read(0, kSealed)), kMillisecond);
}

TEST_F(Delays, ANodeThatHasJustClosedItsRegionsHoldsUpNoFailover) {
  start(2);
  jobs_[1].agent().close(jobs_[1].job(), kShared.region, node(1).clock());
  cluster_->servers[0].stop(true);
  EXPECT_LT(shown(write(0)), 150 * kMillisecond);
}

TEST_F(Delays, ASilentPrimaryIsReplacedWithinHalfASecond) {
  start(2);
  server(0).set_paused(true);
  EXPECT_LT(shown(write(0)), 500 * kMillisecond);
}

TEST_F(Delays, AServerCutFromItsPeersIsKeptOutUntilTheCutHeals) {
  start(2);
  for (const ServerId peer : {1, 2, 3}) set_path(server(0), server(peer));
  EXPECT_LT(shown(write(0)), 500 * kMillisecond);
  EXPECT_EQ(settled_absentees(), std::vector<ServerId>{0});
  for (const ServerId peer : {1, 2, 3}) set_path(server(0), server(peer), &Host::release);
  EXPECT_TRUE(settled_absentees().empty());
}

TEST_F(Delays, ServersThatAllPauseAndWakeOneByOneKeepTheirShards) {
  start(2);
  const Epoch epoch = cluster_->map().epoch;
  for (const Nanos gap_ms : {20, 70, 130}) {
    for (const ServerId id : {0, 1, 2, 3}) server(id).set_paused(true);
    wait(1500 * kMillisecond);
    for (const ServerId id : {0, 1, 2, 3}) {
      server(id).set_paused(false);
      wait(gap_ms * kMillisecond);
    }
    wait(5 * kSecond);
    EXPECT_EQ(cluster_->map().epoch, epoch) << gap_ms;
  }
}

TEST_F(Delays, OfTwoServersCutFromEachOtherOneIsKeptOut) {
  start(2);
  const ClusterMap& map = cluster_->map();
  set_path(server(0), server(map.shards[regions_[0].shard_of(0, map.shards.size())].backup));
  EXPECT_LT(shown(write(0)), 500 * kMillisecond);
  EXPECT_EQ(settled_absentees().size(), 1);
}

TEST_F(Delays, AServerCutFromTheAgentsIsKeptOutUntilTheCutHeals) {
  start(2);
  for (const std::size_t id : {0, 1}) set_path(server(0), node(id));
  EXPECT_LT(shown(write(0)), 500 * kMillisecond);
  EXPECT_EQ(settled_absentees(), std::vector<ServerId>{0});
  set_path(server(0), node(0), &Host::release);
  EXPECT_EQ(settled_absentees(), std::vector<ServerId>{0});
  set_path(server(0), node(1), &Host::release);
  EXPECT_TRUE(settled_absentees().empty());
}

TEST_F(Delays, AnAgentCutFromHalfOfTheServersOrMoreHasNoneReplaced) {
  start(3);
  for (const ServerId id : {0, 1}) set_path(server(id), node(0));
  for (const ServerId id : {0, 1, 2, 3}) set_path(server(id), node(1));
  const Epoch epoch = cluster_->map().epoch;
  wait(10 * kSecond);
  EXPECT_EQ(cluster_->map().epoch, epoch);
}

TEST_F(Delays, TheServerThatMostCannotReachIsTheOneKeptOut) {
  start(3, 6);
  set_path(server(1), node(0));
  EXPECT_EQ(settled_absentees(), std::vector<ServerId>{1});
  for (const std::size_t id : {1, 2}) set_path(server(0), node(id));
  EXPECT_EQ(settled_absentees(), std::vector<ServerId>{0});
  EXPECT_LT(write(1), kMillisecond);
}

TEST_F(Delays, TheLastTwoServersAreKept) {
  start(1, 2);
  set_path(server(0), server(1));
  jobs_[0].write(0, kShared, {}, kTimeoutNs);
  wait(3 * kSecond);
  EXPECT_TRUE(cluster_->map().servers[0].up && cluster_->map().servers[1].up);
}

TEST_F(Delays, ASealedReadLeavesASilentServerWithin20Ms) {
  start(1);
  server(0).set_paused(true);
  EXPECT_LT(shown(read(0, kSealed)), 20 * kMillisecond);
}

TEST_F(Delays, ASealedReadLeavesAServerThatIsBackEmptyBeforeTheMapChanges) {
  start(1);
  cluster_->control.host(0).set_paused(true);
  cluster_->servers[0].stop(true);
  cluster_->servers[0].start(nullptr);
  wait(kSecond);
  EXPECT_LT(shown(read(0, kSealed)), 20 * kMillisecond);
}

TEST_F(Delays, ASealedReadComesBackFromAnotherSilentServer) {
  start(1);
  server(sealed_backup()).stall(node(0).id(), Lane::kDemand);
  server(0).set_paused(true);
  const Nanos took_ns = time([&] {
    jobs_[0].read(0, kSealed, kTimeoutNs);
    wait(20 * kMillisecond);
    server(0).set_paused(false);
  });
  EXPECT_LT(shown(took_ns), 100 * kMillisecond);
}

TEST_F(Delays, AHintThatIsLostWithItsServerComesFromTheOtherCopy) {
  start(1);
  server(0).set_paused(true);
  jobs_[0].prefetch(std::array{kSealed}, PrefetchKind::kHint);
  wait(kMillisecond);
  ShortBlock block;
  ASSERT_FALSE(jobs_[0].copy(kSealed, block));
  cluster_->servers[0].stop(true);
  wait(5 * kMillisecond);
  EXPECT_TRUE(jobs_[0].copy(kSealed, block));
}

TEST_F(Delays, APausedAgentHoldsUpAWriterForOneLeaseAndOnlyOnce) {
  start(2);
  read(1, kShared);
  cluster_->nodes[1].host().set_paused(true);
  EXPECT_LE(shown(write(0)), Timing{}.lease_ns);
  EXPECT_LT(write(0), kMillisecond);
}

TEST_F(Delays, AReadOfABlockThatManyWriteWaitsForOneOfThem) {
  constexpr std::size_t kWriters = 50;
  start(kWriters + 1);
  const Nanos miss_ns = read(kWriters, kSealed);
  for (std::size_t node = 0; node < kWriters; ++node)
    jobs_[node].write(node, kShared, {}, kTimeoutNs);
  wait(10 * kMicrosecond);
  jobs_[kWriters].read(kWriters, kShared, kTimeoutNs);
  wait(3 * miss_ns);
  EXPECT_EQ(jobs_[kWriters].stats().fetched_blocks, 2);
}

TEST_F(Delays, AWriteToABlockThat400NodesCacheTakesUnderAMillisecond) {
  start(400);
  shown(write(0));
  for (std::size_t node = 0; node < jobs_.size(); ++node) read(node, kShared);
  EXPECT_LT(shown(write(0)), kMillisecond);
  for (const Attachment& job : jobs_) {
    ShortBlock block;
    EXPECT_EQ(job.copy(kShared, block).has_value(), &job == &jobs_.front());
  }
}

}  // namespace
}  // namespace ff::sim
