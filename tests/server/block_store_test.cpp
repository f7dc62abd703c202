#include "server/block_store.h"

#include <gtest/gtest.h>

namespace ff {
namespace {

constexpr std::uint32_t kBlocks = 4096;
constexpr std::array<std::byte, 16> kData{};

class Sweeping : public testing::Test {
 protected:
  Sweeping() {
    for (std::uint32_t block = 0; block < kBlocks; ++block) {
      put({1, block}, 1);
      put({2, block}, 1);
    }
  }

  void put(BlockKey key, std::uint64_t write) {
    store_.apply(
        0, {.key = key, .version = {1, 1}, .doubtful = true, .writes = {{write}}, .data = kData});
  }
  int sweep_all() {
    int steps = 0;
    for (; store_.is_sweeping(); ++steps) store_.sweep();
    return steps;
  }

  BlockStore store_{4 * kBlocks, kData.size(), [] {}};
};

TEST_F(Sweeping, ADeletedRegionVanishesAtOnceAndIsFreedInSteps) {
  ClusterMap map;
  map.deleted.add({1, 2});
  store_.drop_deleted_regions(map);
  EXPECT_EQ(store_.next(0, {})->key, (BlockKey{2, 0}));
  EXPECT_GT(sweep_all(), 4);
  EXPECT_EQ(store_.frames().used(), kBlocks);
}

TEST_F(Sweeping, LeavesAloneWhatADroppedShardHasTakenSince) {
  store_.drop_shard(0);
  EXPECT_FALSE(store_.next(0, {}));
  put({1, 5}, 7);
  EXPECT_GT(sweep_all(), 4);
  EXPECT_EQ(store_.frames().used(), 1);
  EXPECT_EQ(store_.next(0, {})->writes, std::vector<WriteId>{{7}});
}

}  // namespace
}  // namespace ff
