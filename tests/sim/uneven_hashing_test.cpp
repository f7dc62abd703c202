// Small servers, whose shares of a region's extents differ by more than the part that is kept back.
#include <gtest/gtest.h>

#include "controller/capacity.h"
#include "sim/scripted_cluster.h"

namespace ff::sim {
namespace {

TEST(UnevenHashing, EveryFirstWriteToTheRoomThatCanBePromisedSucceeds) {
  ScriptedCluster cluster({.servers = 12, .nodes = 1, .shards = 384, .capacity_blocks = 130});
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

}  // namespace
}  // namespace ff::sim
