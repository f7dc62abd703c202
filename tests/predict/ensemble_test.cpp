// `auto` on one pattern at a time, in virtual time. Each source has a pattern that needs it.
#include "predict/ensemble.h"

#include <gtest/gtest.h>

#include <functional>
#include <numeric>

#include "base/random.h"
#include "job_model.h"

namespace ff {
namespace {

constexpr std::uint32_t kBlocks = 8192;
constexpr std::size_t kCacheBlocks = kBlocks / 4;

using Pattern = std::function<BlockKey(std::uint32_t)>;

struct Score {
  double misses = 0;  // Both over the misses with prefetching off.
  double traffic = 0;
};

// Counts the second half of the reads, by when the pattern has been learned.
JobTotals replay(const std::vector<BlockKey>& reads, Predictor* predictor) {
  const auto eviction = make_eviction(kCacheBlocks, true);
  JobModel model(kCacheBlocks, predictor, *eviction);
  JobTotals half;
  for (std::size_t i = 0; i < reads.size(); ++i) {
    if (i == reads.size() / 2) half = model.totals();
    model.think(5 * kMicrosecond);
    model.access({.key = reads[i], .region_blocks = reads[i].region * kBlocks});
  }
  return {.misses = model.totals().misses - half.misses,
          .prefetched = model.totals().prefetched - half.prefetched};
}

std::vector<BlockKey> reads_of(const Pattern& pattern, std::uint32_t count = 4 * kBlocks) {
  std::vector<BlockKey> reads;
  reads.reserve(count);
  for (std::uint32_t i = 0; i < count; ++i) reads.push_back(pattern(i));
  return reads;
}

Score score(const std::vector<BlockKey>& reads, EnsembleOptions options = {}) {
  Ensemble ensemble(kCacheBlocks, options);
  const JobTotals with = replay(reads, &ensemble);
  const auto without = static_cast<double>(replay(reads, nullptr).misses);
  return {static_cast<double>(with.misses) / without,
          static_cast<double>(with.fetched()) / without};
}

Score score_alone(const std::vector<BlockKey>& reads, SourceId source) {
  EnsembleOptions options;
  options.left_out.set().reset(static_cast<std::size_t>(source));
  return score(reads, options);
}

// The source must manage the pattern by itself, and the others must not spoil that.
void expect_learned(const std::vector<BlockKey>& reads, SourceId source, Score limit) {
  for (const Score actual : {score_alone(reads, source), score(reads)}) {
    EXPECT_LT(actual.misses, limit.misses);
    EXPECT_LT(actual.traffic, limit.traffic);
  }
}

class EnsembleTest : public testing::Test {
 protected:
  std::uint32_t below(std::uint32_t bound) {
    return static_cast<std::uint32_t>(random.below(bound));
  }
  std::vector<std::uint32_t> shuffled() {
    std::vector<std::uint32_t> blocks(kBlocks);
    std::iota(blocks.begin(), blocks.end(), 0);
    std::ranges::shuffle(blocks, random);
    return blocks;
  }

  Random random{1};
};

TEST_F(EnsembleTest, FollowsInterleavedStridesWithoutLabels) {
  constexpr std::uint32_t kRegion = 64;
  constexpr std::array<int, 6> kStrides = {1, 1, -1, 3, 7, -5};
  std::array<std::uint32_t, 6> cursors = {0, 50'000, 150'000, 200'000, 300'000, 500'000};
  const auto reads = reads_of([&](std::uint32_t) {
    const std::uint32_t which = below(cursors.size());
    return BlockKey{kRegion, cursors[which] += kStrides[which]};
  });
  expect_learned(reads, SourceId::kStride, {0.01, 1.02});
}

TEST_F(EnsembleTest, StopsAtTheEndOfFixedRows) {
  std::uint32_t row = 0;
  const auto reads = reads_of([&](std::uint32_t i) {
    if (i % 4 == 0) row = below(4 * kBlocks);
    return BlockKey{16, row * 4 + i % 4};
  });
  expect_learned(reads, SourceId::kStride, {0.28, 1.05});
}

TEST_F(EnsembleTest, StartsABackwardRunAtItsFirstBlock) {
  std::uint32_t last = 0;
  const auto reads = reads_of([&](std::uint32_t i) {
    if (i % 8 == 0) last = 8 + below(15 * kBlocks);
    return BlockKey{16, last - i % 8};
  });
  expect_learned(reads, SourceId::kStride, {0.15, 1.1});
}

TEST_F(EnsembleTest, RepeatsAPatternOfDeltas) {
  constexpr std::array<std::uint32_t, 7> kDeltas = {1, 1, 1, 40, 3, 90, 17};
  std::uint32_t block = 0;
  const auto reads = reads_of([&](std::uint32_t i) {
    return BlockKey{128, block += kDeltas[i % kDeltas.size()]};
  });
  expect_learned(reads, SourceId::kDelta, {0.01, 1.05});
}

TEST_F(EnsembleTest, ReplaysAShuffledEpochThroughNoise) {
  const auto order = shuffled();
  const auto reads = reads_of([&](std::uint32_t i) {
    return BlockKey{1, random.chance(0.05) ? below(kBlocks) : order[i % kBlocks]};
  });
  expect_learned(reads, SourceId::kReplay, {0.15, 1.2});
}

TEST_F(EnsembleTest, ReplaysPartOfALoopThatIsLongerThanItsHistory) {
  const auto loop = reads_of(
      [&](std::uint32_t) {
        return BlockKey{16, below(16 * kBlocks)};
      },
      150'000);
  const auto reads = reads_of([&](std::uint32_t i) { return loop[i % loop.size()]; }, 300'000);
  EXPECT_LT(score_alone(reads, SourceId::kReplay).misses, 0.7);
}

TEST_F(EnsembleTest, RecognisesShortSamplesInANewOrder) {
  const auto samples = reads_of(
      [&](std::uint32_t) {
        return BlockKey{2, below(2 * kBlocks)};
      },
      kBlocks);
  std::uint32_t first = 0;
  const auto reads = reads_of([&](std::uint32_t i) {
    if (i % 8 == 0) first = 8 * below(kBlocks / 8);
    return samples[first + i % 8];
  });
  expect_learned(reads, SourceId::kReplay, {0.35, 1.3});
}

TEST_F(EnsembleTest, SweepsOverSmallHoles) {
  std::uint32_t block = 0;
  const auto reads = reads_of([&](std::uint32_t) { return BlockKey{16, block += 1 + below(2)}; });
  expect_learned(reads, SourceId::kSweep, {0.02, 1.55});
}

TEST_F(EnsembleTest, FindsARowInANarrowerColumn) {
  std::uint32_t row = 0;
  const auto reads = reads_of([&](std::uint32_t i) {
    if (i % 2 == 0) row = below(64 * kBlocks);
    return i % 2 == 0 ? BlockKey{64, row} : BlockKey{16, row / 4};
  });
  expect_learned(reads, SourceId::kOffset, {0.55, 1.05});
}

TEST_F(EnsembleTest, WalksALikelyChain) {
  const auto next = shuffled();
  std::uint32_t block = 0;
  const auto reads = reads_of(
      [&](std::uint32_t) {
        return BlockKey{2, block = random.chance(0.9) ? next[block] % 4096 : below(4096)};
      },
      16 * kBlocks);
  expect_learned(reads, SourceId::kMarkov, {0.9, 1.6});
}

TEST_F(EnsembleTest, FillsAZoneThatIsReadInAnyOrder) {
  std::uint32_t zone = 0;
  const auto reads = reads_of([&](std::uint32_t i) {
    if (i % 128 == 0) zone = below(kBlocks);
    return BlockKey{64, zone * 64 + below(64)};
  });
  expect_learned(reads, SourceId::kFootprint, {0.15, 1.25});  // The holes alone make 1.16.
}

TEST_F(EnsembleTest, FetchesWhatAReshuffledEpochHasYetToRead) {
  std::vector<std::uint32_t> order;
  const auto reads = reads_of([&](std::uint32_t i) {
    if (i % kBlocks == 0) order = shuffled();
    return BlockKey{1, order[i % kBlocks]};
  });
  EXPECT_GT(score(reads, {.fetches_due_blocks = false}).misses, 0.95);
  EXPECT_LT(score(reads).misses, 0.65);
  EXPECT_LT(score(reads).traffic, 1.05);
}

TEST_F(EnsembleTest, FetchesWhatTheFirstPassHasYetToRead) {
  const auto order = shuffled();
  const Score first = score(reads_of(
      [&](std::uint32_t i) {
        return BlockKey{1, order[i]};
      },
      kBlocks));
  EXPECT_LT(first.misses, 0.3);
  EXPECT_LT(first.traffic, 1.05);
}

TEST_F(EnsembleTest, GoesSilentOnNoiseAfterAScan) {
  const auto reads = reads_of([&](std::uint32_t i) {
    return BlockKey{2, i < 2 * kBlocks ? i : below(2 * kBlocks)};
  });
  EXPECT_LT(score(reads).traffic, 1.03);
}

TEST_F(EnsembleTest, RecoversFromNoise) {
  const auto reads = reads_of([&](std::uint32_t i) {
    return BlockKey{4, i < 2 * kBlocks ? below(4 * kBlocks) : i};
  });
  EXPECT_LT(score(reads).misses, 0.01);
}

TEST_F(EnsembleTest, WarmsACacheThatHoldsAllTheData) {
  const auto eviction = make_eviction(2 * kBlocks, true);
  Ensemble ensemble(2 * kBlocks);
  JobModel model(2 * kBlocks, &ensemble, *eviction);
  for (const std::uint32_t block : shuffled()) model.access({{1, block}, kBlocks});
  EXPECT_LT(model.totals().misses, kBlocks / 4);
  EXPECT_EQ(model.totals().fetched(), kBlocks);
}

TEST_F(EnsembleTest, ManyScansShareASmallCache) {
  constexpr std::size_t kSmallCache = 192;
  const auto eviction = make_eviction(kSmallCache, true);
  Ensemble ensemble(kSmallCache);
  JobModel model(kSmallCache, &ensemble, *eviction);
  for (std::uint32_t first = 0; first < kBlocks; first += 8) {
    for (RegionId region = 1; region <= 6; ++region) {
      for (std::uint32_t i = 0; i < 8; ++i) {
        model.think(2 * kMicrosecond);
        model.access({{region, first + i}, kBlocks});
      }
    }
  }
  EXPECT_LT(model.totals().misses, 6 * kBlocks / 10);
}

class NothingResident final : public Residency {
 public:
  [[nodiscard]] bool contains(BlockKey /*key*/) const override { return false; }
};

TEST_F(EnsembleTest, TakesFewerChancesUnderPressure) {
  std::uint32_t block = 0;
  const auto reads = reads_of([&](std::uint32_t) { return BlockKey{1, block += 1 + below(4)}; });
  const auto proposed = [&](float pressure) {
    Ensemble ensemble(kCacheBlocks);
    std::vector<BlockKey> proposals;
    Nanos time = 0;
    for (const BlockKey key : reads) {
      ensemble.observe({key, 1 << 20, 0, time += 40 * kMicrosecond, Outcome::kPrefetchLate},
                       {50 * kMicrosecond, pressure}, NothingResident(), proposals);
    }
    return proposals.size();
  };
  EXPECT_LT(proposed(1), proposed(0) * 9 / 10);
}

// Regions, streams and times come from tenants, who may send anything.
TEST_F(EnsembleTest, StaysInBoundsWhateverItSees) {
  for (const std::size_t cache_blocks : {1, 320, 1000, 20'000}) {
    Ensemble ensemble(cache_blocks);
    const std::size_t limit = std::max(cache_blocks * kBlockBytes / 20, Ensemble::kMinBytes);
    const auto size_of = [](RegionId id) { return id % 997 == 0 ? 0xffff'ffffU : 1U << id % 20; };
    BlockKey key;
    for (std::uint32_t i = 0; i < 40'000; ++i) {
      if (random.chance(0.3)) key = {1 + below(i % 8192 < 1024 ? 3000 : 12), below(1 << 20)};
      key.block = (key.block + below(3)) % size_of(key.region);
      std::vector<BlockKey> proposals;
      ensemble.observe({key, size_of(key.region), below(1000), static_cast<Nanos>(random()),
                        static_cast<Outcome>(below(4)), random.chance(0.1)},
                       {below(1 << 30), static_cast<float>(random.unit())}, NothingResident(),
                       proposals);
      for (const BlockKey guess : proposals) ASSERT_LT(guess.block, size_of(guess.region));
      ASSERT_LE(ensemble.memory_bytes(), limit);
    }
  }
}

}  // namespace
}  // namespace ff
