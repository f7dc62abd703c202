// The limit on hinted ranges that wait.
#include <gtest/gtest.h>

#include "sim/scripted_job.h"

namespace ff::sim {
namespace {

TEST(HintedRanges, KeepToTheirLimitWhenTheirRequestsStartAgain) {
  constexpr std::uint32_t kLimit = 1 << 18;
  ScriptedCluster cluster({.servers = 2, .shards = 1});
  const RegionInfo region = ScriptedJob::shared_region(cluster, 2 * kLimit);
  ScriptedJob program(cluster, 0, region);
  Attachment& job = program.attachment();
  std::vector<Piece> pieces;
  pieces.reserve(std::size_t{2} * kLimit);
  for (std::uint32_t block = 0; block < 2 * kLimit; ++block) pieces.push_back({block, 0, 8});
  const auto hint = [&] { job.agent().hint(job.job(), region.id, pieces, cluster.world.now()); };

  Host& primary = cluster.servers[cluster.map().shards[0].primary].host();
  primary.set_paused(true);
  hint();
  cluster.wait(kMillisecond);
  ASSERT_LT(job.job().pieces.hints.size(), kLimit);
  hint();
  ASSERT_EQ(job.job().pieces.hints.size(), kLimit);
  ClusterMap next = cluster.map();
  next.shards[0].epoch = ++next.epoch;
  job.agent().on_message(kNoLink, Lane::kDemand, MapUpdate{std::make_shared<ClusterMap>(next)},
                         cluster.world.now());
  hint();
  EXPECT_EQ(job.job().pieces.hints.size(), kLimit);
}

}  // namespace
}  // namespace ff::sim
