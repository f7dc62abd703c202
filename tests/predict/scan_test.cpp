// Long forward runs, which `auto` takes in steps of many blocks and fetches as whole extents.
#include <gtest/gtest.h>

#include <set>

#include "predict/ensemble.h"

namespace ff {
namespace {

class Scan : public testing::Test, Residency {
 protected:
  static constexpr std::uint32_t kBlocks = 40'001;

  // The next reads, half a microsecond apart.
  std::vector<Access> next(std::uint32_t count) {
    std::vector<Access> run(count);
    for (Access& access : run) {
      access = {.key = {1, position_},
                .region_blocks = kBlocks,
                .time = Nanos{position_} * 500,
                .outcome = fetched_.contains(position_) ? Outcome::kPrefetchHit : Outcome::kMiss};
      ++position_;
    }
    return run;
  }
  std::vector<BlockKey> read(std::uint32_t count) {
    std::vector<BlockKey> all;
    for (; count > 0; --count) {
      const std::size_t before = all.size();
      ensemble_.observe(next(1).front(), {.round_trip_ns = 100 * kMicrosecond}, *this, all);
      for (const BlockKey key : std::span(all).subspan(before)) fetched_.insert(key.block);
    }
    return all;
  }
  [[nodiscard]] bool contains(BlockKey key) const override { return fetched_.contains(key.block); }

  Ensemble ensemble_{16384};
  std::set<std::uint32_t> fetched_;
  std::uint32_t position_ = 0;
};

TEST_F(Scan, IsFetchedInWholeExtentsSeveralRoundTripsAhead) {
  read(20'000);
  for (int step = 0; step < 1000; ++step) {
    const std::vector<BlockKey> guesses = read(1);
    ASSERT_EQ(guesses.size() % kExtentBlocks, 0);
    ASSERT_TRUE(guesses.empty() || guesses.front().block % kExtentBlocks == 0);
    ASSERT_GT(*fetched_.rbegin() - position_, 400);
  }
}

TEST_F(Scan, IsFollowedToItsLastBlockInStepsOfManyReads) {
  read(2001);
  while (position_ < kBlocks) {
    ASSERT_TRUE(ensemble_.pass(next(49))) << position_;
    ASSERT_TRUE(fetched_.contains(position_));
    read(1);
  }
  EXPECT_EQ(*fetched_.rbegin(), kBlocks - 1);
}

TEST_F(Scan, AShortRunAndAMissAreSeenReadByRead) {
  read(100);
  EXPECT_FALSE(ensemble_.pass(next(4)));
  position_ -= 4;
  read(2000);
  fetched_.erase(position_ + 2);
  EXPECT_FALSE(ensemble_.pass(next(4)));
}

}  // namespace
}  // namespace ff
