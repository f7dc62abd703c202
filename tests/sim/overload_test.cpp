// Servers whose hosts have several times more busy threads than cores.
#include <gtest/gtest.h>

#include <numeric>

#include "known_issue.h"
#include "sim/scripted_job.h"

namespace ff::sim {
namespace {

// Returns how many of the reads that follow a server's death fail.
int failed_reads(Nanos wait_for_a_core_ns, Nanos moving_ns = 100 * kMillisecond,
                 std::uint32_t stored_blocks = 16384) {
  ClusterOptions options{
      .servers = 4, .nodes = 1, .shards = 32, .capacity_blocks = 2ULL * stored_blocks};
  options.server_costs = {.message_ns = kMillisecond};
  ScriptedCluster cluster(options);
  ScriptedJob job(cluster, 0, ScriptedJob::shared_region(cluster, stored_blocks));
  std::vector<std::uint32_t> blocks(256);
  for (std::uint32_t first = 0; first < stored_blocks; first += blocks.size()) {
    std::iota(blocks.begin(), blocks.end(), first);
    EXPECT_EQ(job.await(job.start_write(blocks, {1})).status, FF_OK);
  }

  cluster.servers[0].host().set_paused(true);
  cluster.wait(wait_for_a_core_ns);
  cluster.servers[0].host().set_paused(false);
  cluster.wait(moving_ns);
  EXPECT_TRUE(cluster.can_take_a_loss());
  cluster.servers[1].stop(true);

  std::vector<ScriptedJob::Ticket> reads;
  for (std::uint32_t block = 0; block < stored_blocks; block += 4 * kExtentBlocks) {
    reads.push_back(job.start_read(block));
  }
  return static_cast<int>(std::ranges::count_if(reads, [&](ScriptedJob::Ticket read) {
    const ScriptedJob::Answer answer = job.await(read);
    EXPECT_TRUE(answer.status == FF_TIMEOUT || answer == (ScriptedJob::Answer{FF_OK, {1}}));
    return answer.status != FF_OK;
  }));
}

TEST(Overload, AServersDeathFailsNoRead) { EXPECT_EQ(failed_reads(100 * kMillisecond), 0); }

// Its shards are then moving, and those that lose their primary must be merged.
TEST(Overload, AServersDeathFailsNoReadAfterAnotherWasSuspected) {
  EXPECT_EQ(failed_reads(400 * kMillisecond), 0);
}

TEST(Overload, ADeathSecondsAfterAShortPauseFailsNoRead) {
  EXPECT_EQ(failed_reads(400 * kMillisecond, 6 * kSecond), 0);
}

// After so long a pause its shards have been rebuilt, and move back. Half-way through a move,
// either copy lacks half of the shard.
TEST(Overload, ADeathHalfWayThroughLargeMovesFailsNoRead) {
  const int failed = failed_reads(90 * kSecond, 10 * kSecond, 32768);
  expect_known_issue([&] { EXPECT_EQ(failed, 0); });
}

}  // namespace
}  // namespace ff::sim
