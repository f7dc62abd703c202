#include "runtime/agent/landing_ring.h"

#include <thread>

#include "base/checksum.h"
#include "base/memory_map.h"
#include "cache/block_cache.h"
#include "cluster_fixture.h"
#include "runtime/net/locks.h"

namespace ff {
namespace {

class LandingRingTest : public testing::Test {
 protected:
  static constexpr std::size_t kCapacity = 32;

  bool push(std::uint32_t block, std::uint32_t damage = 0) {
    Stamped content(block);
    const BlockKey key{1, block};
    LandingRing::Cell* cell = ring.store(
        1, {.crc = checksum(key, content.bytes()) ^ damage, .data = content.bytes(), .key = key});
    if (cell != nullptr) LandingRing::publish({&cell, 1});
    return cell != nullptr;
  }
  // As the agent does.
  BlockKey admit(LandingRing::Cell& cell) {
    const Data data = ring.data(cell);
    const EntryId entry = cache.reserve(data.key);
    cache.make_room(Origin::kDemand);
    cache.fill(entry, {data.data, &cell.page}, {}, Origin::kDemand);
    ring.pop();
    return data.key;
  }

  CacheLayout layout{kCapacity};
  MemoryMap memory{layout.bytes()};
  BlockCache cache{layout, memory.data(), make_eviction(kCapacity, true)};
  LandingRing ring{layout, memory.data()};
};

TEST_F(LandingRingTest, RefusesDamagedBlocksAndMoreThanItHasPagesFor) {
  EXPECT_FALSE(push(0, 1));
  EXPECT_EQ(ring.front(), nullptr);
  for (std::uint32_t block = 0; block < layout.spare_pages(); ++block) EXPECT_TRUE(push(block));
  EXPECT_FALSE(push(99));
  EXPECT_EQ(admit(*ring.front()).block, 0);
  EXPECT_TRUE(push(99));
}

TEST_F(LandingRingTest, AFullOneIsWaitedForButOnlyOnceIfNobodyEmptiesIt) {
  for (std::uint32_t block = 0; !ring.is_full(); ++block) ASSERT_TRUE(push(block));
  std::jthread lander([this] {
    net::spin_limit_ns = kNever;
    ring.await_room();
    EXPECT_TRUE(push(99));
    net::spin_limit_ns = 0;
    ring.await_room();
    net::spin_limit_ns = kNever;
    ring.await_room();
    EXPECT_TRUE(ring.is_full());
  });
  std::this_thread::sleep_for(std::chrono::milliseconds(5));
  admit(*ring.front());
}

TEST_F(LandingRingTest, BlocksFromSeveralThreadsNeverOverwriteCachedOnes) {
  constexpr std::uint32_t kThreads = 3;
  constexpr std::uint32_t kBlocks = 1500;
  std::vector<std::jthread> threads;
  threads.reserve(kThreads);
  for (std::uint32_t first = 0; first < kThreads; ++first) {
    threads.emplace_back([this, first] {
      for (std::uint32_t block = first; block < kBlocks; block += kThreads) {
        while (!push(block)) std::this_thread::yield();
      }
    });
  }
  for (std::uint32_t admitted = 0; admitted < kBlocks; ++admitted) {
    while (ring.front() == nullptr) std::this_thread::yield();
    admit(*ring.front());
    for (const EntryId entry : cache.holders()) {
      Stamped out;
      EXPECT_TRUE(cache.reader().copy(cache.key(entry), 0, out.bytes()));
      EXPECT_EQ(out.value(), cache.key(entry).block);
    }
  }
  EXPECT_EQ(cache.holders().size(), kCapacity);
}

}  // namespace
}  // namespace ff
