#include <thread>

#include "client/cluster_fixture.h"

namespace ff {
namespace {

using WriteBatchTest = ClusterTest;
using Blocks = std::vector<std::uint64_t>;

// Of every shard, and more than one write's worth.
constexpr std::uint64_t kBatchedBlocks = 600;

void expect_loaded(const fairfetch::Region& region, std::uint64_t base) {
  for (std::uint64_t block = 0; block < kBatchedBlocks; ++block) {
    ASSERT_EQ(read(region, block), base + block);
  }
}

TEST_F(WriteBatchTest, TheWriterCachesEachOfItsVersionsUntilAnotherWrites) {
  const auto job = attach(0, {.prefetch = FF_PREFETCH_OFF});
  const auto region = create(job, "data", kBatchedBlocks);
  for (const std::uint64_t base : {1000, 2000, 3000}) {
    load(region, base);
    expect_loaded(region, base);
  }
  EXPECT_EQ(job.stats().demand_reads, 0);
  EXPECT_EQ(job.stats().writes, 3 * kBatchedBlocks);
  load(attach(1).open("data"), 4000);
  expect_loaded(region, 4000);
}

TEST_F(WriteBatchTest, TheLaterOfTwoValuesIsStoredAndCached) {
  const auto region = create(attach(0), "data", kBatchedBlocks);
  Blocks blocks;
  std::vector<Stamped> data;
  for (std::uint64_t at = 2 * kBatchedBlocks; at-- > 0;) {
    blocks.push_back(at % kBatchedBlocks);
    data.emplace_back(at);
  }
  region.write(blocks, std::as_bytes(std::span(data)));
  expect_loaded(region, 0);
  expect_loaded(attach(1).open("data"), 0);
}

TEST_F(WriteBatchTest, WritersThatRaceAreLeftWithWhatTheServersHold) {
  const std::array regions{create(attach(0), "data", kBatchedBlocks), attach(0).open("data"),
                           attach(1).open("data")};
  const auto reader = attach(2).open("data");
  for (std::uint64_t round = 0; round < 20; ++round) {
    std::vector<std::jthread> writers;
    writers.reserve(regions.size());
    for (const auto& region : regions) {
      writers.emplace_back(load, std::cref(region),
                           (round * regions.size() + writers.size()) * kBatchedBlocks);
    }
    writers.clear();
    for (std::uint64_t block = 0; block < kBatchedBlocks; ++block) {
      const std::uint64_t value = read(reader, block);
      ASSERT_EQ(value / kBatchedBlocks / regions.size(), round);
      for (const auto& region : regions) ASSERT_EQ(read(region, block), value);
    }
  }
}

}  // namespace
}  // namespace ff
