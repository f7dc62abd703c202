// Servers whose hosts have several times more busy threads than cores.
#include <gtest/gtest.h>

#include <numeric>

#include "known_issue.h"
#include "sim/scripted_job.h"

namespace ff::sim {
namespace {

constexpr std::uint32_t kOverloadBlocks = 16384;

// Returns how many of the reads that follow a server's death fail.
int failed_reads(Nanos wait_for_a_core_ns, Nanos moving_ns = 100 * kMillisecond) {
  ClusterOptions options{
      .servers = 4, .nodes = 1, .shards = 32, .capacity_blocks = 2 * kOverloadBlocks};
  options.server_costs = {.message_ns = kMillisecond};
  ScriptedCluster cluster(options);
  ScriptedJob job(cluster, 0, ScriptedJob::shared_region(cluster, kOverloadBlocks));
  std::vector<std::uint32_t> blocks(256);
  for (std::uint32_t first = 0; first < kOverloadBlocks; first += blocks.size()) {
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
  for (std::uint32_t block = 0; block < kOverloadBlocks; block += 4 * kExtentBlocks) {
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
TEST(Overload, NorDoesItAfterAnotherWasSuspected) {
  EXPECT_EQ(failed_reads(400 * kMillisecond), 0);
}

// The new copies have much of their shards by then, which the old ones must pull.
TEST(Overload, NorDoesItLateInTheMoves) {
  const int failed = failed_reads(400 * kMillisecond, 6 * kSecond);
  expect_known_issue([&] { EXPECT_EQ(failed, 0); });
}

}  // namespace
}  // namespace ff::sim
