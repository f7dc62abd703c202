#include "protocol/keepers.h"

#include <gtest/gtest.h>

namespace ff {
namespace {

TEST(Keepers, GiveASmallServerFewOfTheThirdCopies) {
  ClusterMap map;
  for (const std::uint64_t capacity : {4000, 4000, 4000, 1000}) {
    map.servers.push_back({.incarnation = 1, .capacity_blocks = capacity, .up = true});
  }
  map.shards.assign(1000, {.primary = 0, .backup = 1});
  const Keepers keepers(map);
  int count = 0;
  for (ShardId shard = 0; shard < 1000; ++shard) count += keepers.includes(shard, 3) ? 1 : 0;
  EXPECT_GT(count, 50);
  EXPECT_LT(count, 200);
}

}  // namespace
}  // namespace ff
