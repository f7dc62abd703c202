// Hinted rows: how many may wait, and how far they keep ahead of their reader.
#include <gtest/gtest.h>

#include <numeric>

#include "sim/library.h"
#include "sim/scripted_job.h"

namespace ff::sim {
namespace {

TEST(HintedRanges, KeepToTheirLimitWhenTheirRequestsStartAgain) {
  constexpr std::uint32_t kLimit = 1 << 18;
  ScriptedCluster cluster({.servers = 2, .shards = 1});
  const RegionInfo region = ScriptedJob::shared_region(cluster, 2 * kLimit);
  ScriptedJob program(cluster, 0, region);
  Attachment& job = program.attachment();
  Library library(cluster.nodes[0], job);
  std::vector<std::uint64_t> blocks(std::size_t{2} * kLimit);
  std::iota(blocks.begin(), blocks.end(), 0);
  const auto hint = [&] { library.hint({&region, 0, kBlockBytes, 8, blocks}); };

  Host& primary = cluster.servers[cluster.map().shards[0].primary].host();
  primary.set_paused(true);
  hint();
  cluster.wait(kMillisecond);
  ASSERT_LT(library.waiting_hints(), kLimit);
  hint();
  ASSERT_EQ(library.waiting_hints(), kLimit);
  ClusterMap next = cluster.map();
  next.shards[0].epoch = ++next.epoch;
  job.agent().on_message(kNoLink, Lane::kDemand, MapUpdate{std::make_shared<ClusterMap>(next)},
                         cluster.world.now());
  hint();
  EXPECT_EQ(library.waiting_hints(), kLimit);
}

// Two processes of one job. One hints twice the cache and makes no further call, and the other
// reads those rows.
class HintsOfAnotherProcess : public testing::Test, JobPort {
 protected:
  static constexpr std::size_t kCacheBlocks = 256;
  static constexpr std::size_t kRowBytes = 128;
  static constexpr std::size_t kRows = 2 * kCacheBlocks * kBlockBytes / kRowBytes;
  static constexpr std::size_t kBatch = 256;

  HintsOfAnotherProcess() {
    job.open(region);
    cluster.wait(10 * kMillisecond);  // For its leases.
  }

  std::size_t misses_of(std::span<const std::uint64_t> ids) {
    std::vector<std::byte> rows(ids.size() * kRowBytes);
    std::optional<std::size_t> misses;
    reader.read(
        {{{&region, 0, kRowBytes, kRowBytes, ids, nullptr, CopyRows::place_of(rows.data())}},
         kSecond,
         [&](ff_status status, const RowReading& reading) {
           EXPECT_EQ(status, FF_OK);
           misses = reading.missed_pieces();
         }});
    EXPECT_TRUE(cluster.await([&] { return misses.has_value(); }));
    return misses.value_or(ids.size());
  }

  ScriptedCluster cluster{{.whole_regions = {1}}};
  RegionInfo region = ScriptedJob::shared_region(cluster, 4 * kCacheBlocks);
  Attachment job{cluster.nodes[0], 1, CacheLayout(kCacheBlocks), FF_PREFETCH_OFF, *this};
  Library hinter{cluster.nodes[0], job};
  Library reader{cluster.nodes[0], job};

 private:
  void complete(std::uint64_t /*token*/, ff_status /*status*/, Bytes /*data*/) override {}
};

TEST_F(HintsOfAnotherProcess, KeepAheadOfTheirReader) {
  std::vector<std::uint64_t> ids(kRows);
  for (std::size_t at = 0; at < kRows; ++at) ids[at] = at * 1021 % (2 * kRows);
  hinter.hint({&region, 0, kRowBytes, kRowBytes, ids});
  cluster.wait(5 * kMillisecond);
  std::size_t misses = 0;
  for (std::size_t first = 0; first < kRows; first += kBatch) {
    cluster.wait(static_cast<Nanos>(1 + first / kBatch % 15) * kMillisecond);
    misses += misses_of(std::span(ids).subspan(first, kBatch));
  }
  EXPECT_EQ(misses, 0);
}

}  // namespace
}  // namespace ff::sim
