// Batches that are long enough to be read in several messages.
#include <thread>

#include "admin/wait_until.h"
#include "base/random.h"
#include "cluster_fixture.h"
#include "protocol/job_rings.h"

namespace ff {
namespace {

constexpr std::uint64_t kBlocks = 3000;
constexpr std::uint64_t kVersionStep = 1 << 20;

std::vector<std::uint64_t> values(const fairfetch::Region& region,
                                  const std::vector<std::uint64_t>& blocks) {
  std::vector<Stamped> out(blocks.size());
  region.read(blocks, std::as_writable_bytes(std::span(out)));
  std::vector<std::uint64_t> result(blocks.size());
  std::ranges::transform(out, result.begin(), &Stamped::value);
  return result;
}

class LongBatchTest : public ClusterTest {
 protected:
  LongBatchTest() { load(written, 0); }

  fairfetch::Job writer = attach(1);
  fairfetch::Region written = create(writer, "data", kBlocks);
};

TEST_F(LongBatchTest, IsRightInAnyOrderWithAnyCache) {
  Random random(1);
  std::vector<std::uint64_t> drawn(1001);  // With repeats.
  std::ranges::generate(drawn, [&] { return random.below(kBlocks); });
  for (const std::uint64_t cache_blocks : {8, 260, 700, 8192}) {
    const auto region = attach(0, {.cache_blocks = cache_blocks}).open("data");
    for (const auto& blocks : {first_blocks(kBlocks), drawn, first_blocks(17), drawn}) {
      EXPECT_EQ(values(region, blocks), blocks) << cache_blocks;
    }
  }
}

TEST_F(LongBatchTest, FetchesEachBlockOnceAndGuessesOnlyBeyondItsEnd) {
  constexpr std::uint64_t kRead = 2000;
  for (const ff_prefetch policy : {FF_PREFETCH_AUTO, FF_PREFETCH_READAHEAD}) {
    const auto job = attach(0, {.cache_blocks = 2400, .prefetch = policy});
    const auto region = job.open("data");
    values(region, first_blocks(kRead));
    EXPECT_TRUE(
        wait_until(30 * kSecond, [&] { return ff_peek(region.get(), kRead, nullptr) == FF_OK; }));
    const ff_job_stats stats = job.stats();
    EXPECT_EQ(stats.demand_reads, kRead);
    EXPECT_EQ(stats.fetched_blocks - stats.prefetched_blocks, kRead);
    EXPECT_LE(stats.prefetched_blocks, 2400 / 8 + kExtentBlocks);
  }
}

// The writer's batches take the bulk lane, and it reads them back from its own cache.
TIMED_TEST_F(LongBatchTest, IsNeverOlderThanAnAcknowledgedBatchWhileAServerDies) {
  const auto blocks = first_blocks(kBlocks);
  std::atomic<std::uint64_t> acknowledged = 0;
  const auto read_all = [&](const fairfetch::Region& region) {
    const std::uint64_t floor = acknowledged;
    const auto got = values(region, blocks);
    for (const std::uint64_t block : blocks) {
      ASSERT_EQ(got[block] % kVersionStep, block);
      ASSERT_GE(got[block], floor);
    }
  };
  const auto shared = attach(0, {.cache_blocks = 2048, .timeout_ms = 60'000}).open("data");
  const auto own = attach(0, {.cache_blocks = 4096, .timeout_ms = 60'000}).open("data");
  std::vector<std::jthread> readers;
  readers.reserve(3);
  while (readers.size() < 3) {
    readers.emplace_back([&](const std::stop_token& stop) {
      while (!stop.stop_requested()) read_all(shared);
    });
  }
  for (std::uint64_t version = 1; version <= 4; ++version) {
    if (version == 3) cluster.kill(Role::kServer, 1);
    load(own, version * kVersionStep);
    acknowledged = version * kVersionStep;
    read_all(own);
  }
}

}  // namespace
}  // namespace ff
