#include "cache/block_cache.h"

#include <gtest/gtest.h>

#include <map>

#include "base/memory_map.h"
#include "base/random.h"

namespace ff {
namespace {

class BlockCacheTest : public testing::Test {
 protected:
  static constexpr std::size_t kCapacity = 300;

  // Returns whether a block had to leave.
  bool put(BlockKey key, std::uint64_t value, Lessors lessors = {}) {
    const EntryId entry = cache.reserve(key);
    const bool evicted = !cache.make_room(Origin::kDemand).empty();
    cache.fill(entry, {std::as_bytes(std::span(&value, 1))}, lessors, Origin::kDemand);
    return evicted;
  }
  std::optional<CacheReader::Sighting> copy(BlockKey key) {
    return cache.reader().copy(key, 0, std::as_writable_bytes(std::span(&copied, 1)));
  }

  CacheLayout layout{kCapacity, sizeof(std::uint64_t)};
  MemoryMap memory{layout.bytes()};
  BlockCache cache{layout, memory.data(), make_eviction(kCapacity, true)};
  LeaseTable leases{};
  std::uint64_t copied = 0;
};

TEST_F(BlockCacheTest, HoldsExactlyItsCapacityAndOnlyLatestValues) {
  Random random(1);
  std::map<BlockKey, std::uint64_t> latest;
  std::size_t held = 0;
  for (std::uint64_t step = 1; step < 100'000; ++step) {
    const BlockKey key{static_cast<RegionId>(random.between(1, 3)),
                       static_cast<std::uint32_t>(random.below(400))};
    if (const EntryId entry = cache.reader().find(key); entry != kNoEntry) {
      cache.erase(entry);
      --held;
    } else {
      held += put(key, latest[key] = step) ? 0 : 1;
    }
  }
  std::size_t found = 0;
  for (const auto& [key, value] : latest) {
    if (!copy(key)) continue;
    ++found;
    EXPECT_EQ(copied, value);
  }
  EXPECT_EQ(found, held);
  EXPECT_LE(held, kCapacity);
  EXPECT_GT(held, kCapacity * 9 / 10);
}

TEST_F(BlockCacheTest, ABlockOnItsWayIsFoundButNotRead) {
  cache.reserve({1, 7});
  EXPECT_NE(cache.reader().find({1, 7}), kNoEntry);
  EXPECT_FALSE(copy({1, 7}));
}

TEST_F(BlockCacheTest, ACopyNeedsBothLeases) {
  leases.begin_term(5, 2, 3);
  put({1, 7}, 42, leases.lessors(5));
  const auto sighting = copy({1, 7});
  ASSERT_TRUE(sighting);
  leases.until[2] = 100;
  EXPECT_FALSE(cache.reader().confirm(*sighting, leases, 50));
  leases.until[3] = 60;
  EXPECT_TRUE(cache.reader().confirm(*sighting, leases, 50));
  EXPECT_FALSE(cache.reader().confirm(*sighting, leases, 60));
}

TEST_F(BlockCacheTest, ANewTermDropsOneShardsBlocksWhateverTheLeases) {
  leases.until[2] = leases.until[3] = 100;
  for (const ShardId shard : {5, 6}) {
    leases.begin_term(shard, 2, 3);
    put({1, shard}, 42, leases.lessors(shard));
  }
  put({2, 0}, 42);
  const auto is_good = [&](BlockKey key) { return cache.reader().confirm(*copy(key), leases, 50); };
  // Through every other term that there is: none is taken for a sealed block's.
  for (int term = 2; term < 1 << Lessors::kTermBits; ++term) {
    leases.begin_term(5, 2, 3);
    ASSERT_FALSE(is_good({1, 5}));
  }
  leases.begin_term(5, 2, 3);
  EXPECT_TRUE(leases.lessors(5).any());
  EXPECT_TRUE(is_good({1, 6}));
  EXPECT_TRUE(is_good({2, 0}));
}

TEST_F(BlockCacheTest, ACopyIsVoidOnceItsEntryIsReusedEvenForTheSameBlock) {
  put({1, 7}, 42);
  const auto sighting = copy({1, 7});
  ASSERT_TRUE(sighting);
  cache.erase(cache.reader().find({1, 7}));
  put({1, 7}, 43);
  EXPECT_FALSE(cache.reader().confirm(*sighting, leases, 0));
}

TEST_F(BlockCacheTest, NoCopyCountsOnceTheCacheHasEnded) {
  put({1, 7}, 42);
  const auto sighting = copy({1, 7});
  ASSERT_TRUE(cache.reader().confirm(*sighting, leases, 0));
  cache.end();
  EXPECT_FALSE(cache.reader().confirm(*sighting, leases, 0));
}

}  // namespace
}  // namespace ff
