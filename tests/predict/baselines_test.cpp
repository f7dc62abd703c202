// The baselines do exactly what their sources say, or comparisons with them mean nothing.
#include <gtest/gtest.h>

#include <map>
#include <numeric>
#include <set>

#include "predict/predictor.h"

namespace ff {
namespace {

using Blocks = std::vector<std::uint32_t>;

Blocks range(std::uint32_t first, std::uint32_t count) {
  Blocks blocks(count);
  std::iota(blocks.begin(), blocks.end(), first);
  return blocks;
}

// An endless cache, in which prefetches arrive at once.
class Reader final : Residency {
 public:
  explicit Reader(ff_prefetch policy) : predictor_(make_predictor(policy, 1000)) {}

  // Returns the blocks that the read caused to be prefetched.
  Blocks read(std::uint32_t block) {
    Outcome outcome = cached_.insert(block).second ? Outcome::kMiss : Outcome::kHit;
    if (unused_.erase(block) != 0) outcome = Outcome::kPrefetchHit;
    std::vector<BlockKey> proposals;
    predictor_->observe({.key = {1, block}, .region_blocks = 1 << 20, .outcome = outcome}, {},
                        *this, proposals);
    Blocks fetched;
    for (const BlockKey key : proposals) {
      if (cached_.insert(key.block).second) fetched.push_back(key.block);
    }
    unused_.insert(fetched.begin(), fetched.end());
    return fetched;
  }

  // The most blocks that one read fetched.
  Blocks widest_window(std::uint32_t stride, std::uint32_t reads) {
    Blocks widest;
    for (std::uint32_t i = 0; i < reads; ++i) {
      if (const Blocks fetched = read(i * stride); fetched.size() > widest.size()) widest = fetched;
    }
    return widest;
  }

 private:
  [[nodiscard]] bool contains(BlockKey key) const override { return cached_.contains(key.block); }

  std::unique_ptr<Predictor> predictor_;
  std::set<std::uint32_t> cached_;
  std::set<std::uint32_t> unused_;
};

TEST(LeapTest, FetchesTheAlignedClusterWithoutATrend) {
  EXPECT_EQ(Reader(FF_PREFETCH_LEAP).read(1002), (Blocks{1000, 1001, 1003}));
}

TEST(LeapTest, FollowsAStrictMajorityAndOnlyOnMisses) {
  Reader reader(FF_PREFETCH_LEAP);
  for (const std::uint32_t block : {100, 200, 300, 400}) reader.read(block);
  EXPECT_EQ(reader.read(500), (Blocks{501, 502, 503}));  // Four deltas of eight.
  EXPECT_EQ(reader.read(600), (Blocks{700, 800, 900}));
  for (const std::uint32_t block : {700, 800, 900}) EXPECT_EQ(reader.read(block), Blocks{});
  EXPECT_EQ(reader.read(1000), (Blocks{1100, 1200, 1300, 1400, 1500, 1600, 1700}));
}

TEST(LeapTest, GrowsToItsCapAndShrinksByHalves) {
  EXPECT_EQ(Reader(FF_PREFETCH_LEAP).widest_window(10, 500).size(), 7);
  Reader reader(FF_PREFETCH_LEAP64);
  EXPECT_EQ(reader.widest_window(10, 500).size(), 63);
  reader.read(100'000);
  EXPECT_EQ(reader.read(200'000).size(), 31);
  EXPECT_EQ(reader.read(300'000).size(), 15);
}

TEST(ReadaheadTest, DoublesItsWindowAtEachMark) {
  Reader reader(FF_PREFETCH_READAHEAD);
  const std::map<std::uint32_t, Blocks> windows = {{0, range(1, 3)},    {1, range(4, 8)},
                                                   {4, range(12, 16)},  {12, range(28, 32)},
                                                   {28, range(60, 32)}, {60, range(92, 32)}};
  for (const std::uint32_t block : range(0, 90)) {
    EXPECT_EQ(reader.read(block), windows.contains(block) ? windows.at(block) : Blocks{}) << block;
  }
}

TEST(ReadaheadTest, FindsInterleavedStreamsByTheirCachedBlocks) {
  Reader reader(FF_PREFETCH_READAHEAD);
  for (const std::uint32_t block : {100, 500, 101, 501}) EXPECT_EQ(reader.read(block), Blocks{});
  EXPECT_EQ(reader.read(102), (Blocks{103, 104}));
  EXPECT_EQ(reader.read(502), (Blocks{503, 504}));
  EXPECT_EQ(reader.read(103), Blocks{});
  EXPECT_EQ(reader.read(104), range(105, 4));  // A mark that the state doesn't expect.
}

}  // namespace
}  // namespace ff
