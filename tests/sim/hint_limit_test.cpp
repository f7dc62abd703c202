// The limit on hinted ranges that wait.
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

TEST(HintedRanges, KeepComingForAProgramThatReadsEverySecondOne) {
  constexpr std::uint32_t kRows = 16384;
  for (const std::size_t first : {0, 1}) {
    ScriptedCluster cluster({.servers = 2, .shards = 1});
    const RegionInfo region = ScriptedJob::shared_region(cluster, kRows);
    struct : JobPort {
      void complete(std::uint64_t /*token*/, ff_status /*status*/, Bytes /*data*/) override {}
    } program;
    Attachment job(cluster.nodes[0], 1, 8192, FF_PREFETCH_OFF, program);
    job.open(region);
    cluster.wait(10 * kMillisecond);
    Library library(cluster.nodes[0], job);
    std::vector<std::uint64_t> rows(kRows);
    std::iota(rows.begin(), rows.end(), 0);
    ShortBlock out;
    const RowPart all{
        &region, 0, kBlockBytes, out.size(), rows, nullptr, CopyRows::place_of(out.data())};
    library.hint(all);
    for (std::size_t row = first; row < kRows; row += 2) {
      RowPart one = all;
      one.ids = all.ids.subspan(row, 1);
      ASSERT_TRUE(
          cluster.run_until([&] { return library.holds(one); }, kMillisecond / 10, kUseWindow / 2))
          << row;
      library.read(
          {{one}, 0, [](ff_status status, const RowReading&) { EXPECT_EQ(status, FF_OK); }});
    }
  }
}

}  // namespace
}  // namespace ff::sim
