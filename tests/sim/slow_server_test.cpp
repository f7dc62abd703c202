// Servers that stall again and again, each time too briefly to be suspected.
#include <gtest/gtest.h>

#include "sim/scripted_job.h"

namespace ff::sim {
namespace {

constexpr ServerId kSlow = 3;

class Stalling {
 public:
  Stalling() {
    for (std::uint32_t block = 0; block < kBlocks; block += kExtentBlocks) blocks_.push_back(block);
  }

  // Each stall meets a write to all servers, which must succeed.
  void stall(const std::vector<ServerId>& ids, int times, Nanos stopped_ms, Nanos running_ms) {
    for (int stall = 0; stall < times; ++stall) {
      for (const ServerId id : ids) cluster.servers[id].host().set_paused(true);
      const ScriptedJob::Ticket write = job_.start_write(blocks_, {++writes_});
      cluster.wait(stopped_ms * kMillisecond);
      for (const ServerId id : ids) cluster.servers[id].host().set_paused(false);
      cluster.wait(running_ms * kMillisecond);
      ASSERT_EQ(job_.await(write).status, FF_OK);
    }
  }
  std::ptrdiff_t shards_led() {
    return std::ranges::count(cluster.map().shards, kSlow, &ShardConfig::primary);
  }

  ScriptedCluster cluster{{.servers = 4, .nodes = 1}};

 private:
  static constexpr std::uint32_t kBlocks = 16 * kExtentBlocks;

  ScriptedJob job_{cluster, 0, ScriptedJob::shared_region(cluster, kBlocks)};
  std::vector<std::uint32_t> blocks_;
  std::uint64_t writes_ = 0;
};

TEST(SlowServer, ThatRunsASixthOfTheTimeLosesItsShardsUntilItRunsAgain) {
  Stalling trial;
  ASSERT_GT(trial.shards_led(), 0);
  trial.stall({kSlow}, 50, 200, 40);
  EXPECT_EQ(trial.shards_led(), 0);
  const Epoch settled = trial.cluster.map().epoch;
  trial.stall({kSlow}, 50, 200, 40);
  EXPECT_EQ(trial.cluster.map().epoch, settled);
  trial.cluster.wait(20 * kSecond);
  EXPECT_GT(trial.shards_led(), 0);
}

TEST(SlowServer, ThatMostlyRunsKeepsThem) {
  Stalling trial;
  const Epoch before = trial.cluster.map().epoch;
  trial.stall({kSlow}, 100, 200, 400);
  EXPECT_EQ(trial.cluster.map().epoch, before);
}

TEST(SlowServer, StaysIfHalfAreAsSlow) {
  Stalling trial;
  const Epoch before = trial.cluster.map().epoch;
  trial.stall({kSlow, 2}, 100, 200, 40);
  EXPECT_EQ(trial.cluster.map().epoch, before);
}

TEST(SlowServer, ComesBackWhenAnotherFails) {
  Stalling trial;
  trial.stall({kSlow}, 50, 200, 40);
  ASSERT_FALSE(trial.cluster.map().servers[kSlow].up);
  trial.cluster.servers[2].host().set_paused(true);
  trial.stall({kSlow}, 20, 200, 40);
  EXPECT_TRUE(trial.cluster.map().servers[kSlow].up);
}

// As on a host that is short of cores. No two are silent at once.
TEST(SlowServer, StaysThoughSilentForTooLongIfAllStallInTurn) {
  Stalling trial;
  const Epoch before = trial.cluster.map().epoch;
  for (ServerId turn = 0; turn < 40; ++turn) {
    trial.stall({static_cast<ServerId>(turn % 4)}, 1, turn % 5 == 4 ? 400 : 200, 150);
  }
  EXPECT_EQ(trial.cluster.map().epoch, before);

  trial.cluster.servers[kSlow].host().set_paused(true);
  trial.cluster.wait(5 * Timing().suspect_ns);
  EXPECT_FALSE(trial.cluster.map().servers[kSlow].up);
  trial.cluster.wait(10 * kSecond);
  trial.cluster.servers[0].host().set_paused(true);
  trial.cluster.wait(Timing().suspect_ns + 2 * Timing().heartbeat_ns);
  EXPECT_FALSE(trial.cluster.map().servers[0].up);
}

TEST(SlowServer, WhoseStallsMissNoHeartbeatLosesItsShardsToo) {
  Stalling trial;
  trial.stall({kSlow}, 400, 40, 8);
  EXPECT_EQ(trial.shards_led(), 0);
}

}  // namespace
}  // namespace ff::sim
