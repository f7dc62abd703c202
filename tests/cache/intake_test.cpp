#include "cache/intake.h"

#include <gtest/gtest.h>

#include <set>
#include <thread>

#include "base/memory_map.h"
#include "base/random.h"
#include "cache/cache_reader.h"

namespace ff {
namespace {

class IntakeTest : public testing::Test {
 protected:
  using Block = std::array<std::uint64_t, kBlockBytes / 8>;
  static constexpr std::uint32_t kMember = 1;

  bool offer(std::uint32_t block) {
    Block data;
    data.fill(block);
    return intake_.offer({{1, block}, stamps_.now()}, std::as_bytes(std::span(data)), kMember);
  }
  bool hits(std::uint32_t block) {
    Block out;
    const auto sighting = reader_.copy({1, block}, 0, std::as_writable_bytes(std::span(out)));
    if (!sighting || !reader_.confirm(*sighting, *leases_, 0)) return false;
    EXPECT_EQ(std::ranges::count(out, block), out.size());
    return true;
  }
  std::vector<std::uint32_t> take(std::size_t most) {
    std::vector<std::uint32_t> blocks;
    keeper_.take(most, [&](const Intake::Offer& offer, Page& page) {
      EXPECT_EQ(reinterpret_cast<Block*>(memory_.data())[page].back(), offer.key.block);
      blocks.push_back(offer.key.block);
      std::swap(page, free_page_);
    });
    return blocks;
  }

  const CacheLayout layout_{4};
  const MemoryMap memory_{layout_.bytes()};
  const std::unique_ptr<LeaseTable> leases_ = std::make_unique<LeaseTable>();
  const CacheReader reader_{layout_, memory_.data()};
  const Intake& intake_ = reader_.intake();
  IntakeKeeper keeper_{intake_, layout_.first_intake_page()};
  StampWriter stamps_{layout_.capacity(), memory_.data() + layout_.stamps_offset()};
  Page free_page_ = 0;
};

TEST_F(IntakeTest, AnOfferedBlockHitsUntilItIsInvalidatedOrItsRegionIsDropped) {
  for (const std::uint32_t block : {7, 8}) ASSERT_TRUE(offer(block));
  EXPECT_TRUE(hits(7));
  EXPECT_FALSE(hits(9));
  stamps_.invalidate({1, 7});
  EXPECT_FALSE(hits(7));
  EXPECT_TRUE(hits(8));
  stamps_.drop_region(1);
  EXPECT_FALSE(hits(8));
}

TEST_F(IntakeTest, AFullOneRefusesUntilTheAgentHasTakenSome) {
  for (const std::uint32_t block : {0, 1, 2, 3}) ASSERT_TRUE(offer(block));
  EXPECT_FALSE(offer(4));
  EXPECT_EQ(take(3), (std::vector<std::uint32_t>{0, 1, 2}));
  EXPECT_FALSE(intake_.is_marked({1, 0}));
  EXPECT_TRUE(offer(4));
  EXPECT_EQ(take(8).size(), 2);
  EXPECT_FALSE(intake_.has_offers());
}

TEST_F(IntakeTest, AMarkedBlockIsNoHit) {
  ASSERT_TRUE(offer(0));
  intake_.mark({1, 5});
  EXPECT_TRUE(intake_.is_marked({1, 5}));
  EXPECT_FALSE(hits(5));
}

TEST_F(IntakeTest, EachOfManyThreadsOffersIsTakenOnce) {
  constexpr std::uint32_t kThreads = 3;
  constexpr std::uint32_t kEach = 300;
  std::vector<std::jthread> threads;
  for (std::uint32_t first = 0; first < kThreads * kEach; first += kEach) {
    threads.emplace_back([this, first] {
      for (std::uint32_t block = first; block < first + kEach; ++block) {
        while (!offer(block)) std::this_thread::yield();
      }
    });
  }
  for (std::set<std::uint32_t> taken; taken.size() < std::size_t{kThreads} * kEach;
       std::this_thread::yield()) {
    for (const std::uint32_t block : take(3)) EXPECT_TRUE(taken.insert(block).second);
  }
}

TEST_F(IntakeTest, GarbageGivesTheAgentOnlyItsOwnPages) {
  Random random(1);
  for (int round = 0; round < 20; ++round) {
    for (std::byte& byte : memory_.bytes().subspan(layout_.intake_offset(), Intake::bytes(4))) {
      byte = random.below(8) == 0 ? std::byte(random()) : std::byte{0xff};
    }
    const auto check = [&](const Intake::Offer& /*offer*/, Page& page) {
      EXPECT_LT(page - layout_.first_intake_page(), layout_.intake_cells());
    };
    EXPECT_LE(keeper_.take(32, check), 32);
  }
}

}  // namespace
}  // namespace ff
