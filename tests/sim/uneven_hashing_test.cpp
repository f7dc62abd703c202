// Small servers, whose shares of a region's extents differ by more than the part that is kept back.
#include <gtest/gtest.h>

#include "controller/capacity.h"
#include "known_issue.h"
#include "sim/scripted_cluster.h"

namespace ff::sim {
namespace {

void fill_all_the_room(Nanos commit_ns) {
  ClusterOptions options{.servers = 12, .nodes = 1, .shards = 384, .capacity_blocks = 130};
  options.store_delay_ns = commit_ns;
  ScriptedCluster cluster(options);
  const auto extents = static_cast<std::uint32_t>(room_blocks(cluster.map()));
  for (int round = 0; round < 8; ++round) {
    // One block stands for each extent.
    const RegionId region = cluster.open_region(std::uint64_t{extents} * kExtentBlocks);
    for (std::uint32_t extent = 0; extent < extents; ++extent) {
      ASSERT_EQ(cluster.write({region, extent * kExtentBlocks}, 1), FF_OK)
          << round << " " << extent;
    }
    cluster.delete_region(region);
    cluster.wait(3 * kSecond);
  }
}

TEST(UnevenHashing, EveryFirstWriteToTheRoomThatCanBePromisedSucceeds) {
  fill_all_the_room(kMillisecond);
}

TEST(UnevenHashing, EveryFirstWriteToPromisedRoomSucceedsWhileShardsAreSlowToMove) {
  expect_known_issue([] { fill_all_the_room(2 * kSecond); });
}

}  // namespace
}  // namespace ff::sim
