// A server that stalls again and again, each time too briefly to be suspected.
#include <gtest/gtest.h>

#include "known_issue.h"
#include "sim/scripted_job.h"

namespace ff::sim {
namespace {

TEST(SlowServer, ThatRunsASixthOfTheTimeLosesItsShards) {
  constexpr ServerId kSlow = 3;
  constexpr std::uint32_t kBlocks = 16 * kExtentBlocks;
  ScriptedCluster cluster({.servers = 4, .nodes = 1});
  const auto shards_led = [&] {
    return std::ranges::count(cluster.map().shards, kSlow, &ShardConfig::primary);
  };
  ASSERT_GT(shards_led(), 0);

  ScriptedJob job(cluster, 0, ScriptedJob::shared_region(cluster, kBlocks));
  std::vector<std::uint32_t> blocks;
  for (std::uint32_t block = 0; block < kBlocks; block += kExtentBlocks) blocks.push_back(block);
  Host& host = cluster.servers[kSlow].host();
  for (std::uint64_t stall = 0; stall < 100; ++stall) {
    host.set_paused(true);
    const ScriptedJob::Ticket write = job.start_write(blocks, {stall});
    cluster.wait(200 * kMillisecond);
    host.set_paused(false);
    cluster.wait(40 * kMillisecond);
    ASSERT_EQ(job.await(write).status, FF_OK);
  }
  expect_known_issue([&] { EXPECT_EQ(shards_led(), 0); });
}

}  // namespace
}  // namespace ff::sim
