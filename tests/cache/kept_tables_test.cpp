// Which tables the cache pins by itself, and when it lets them go.
#include <gtest/gtest.h>

#include <numeric>

#include "base/error.h"
#include "cache/row_rig.h"
#include "cache/table_demand.h"

namespace ff {
namespace {

constexpr std::uint32_t kKeptPages = 1000;
constexpr RegionId kTable = 1;
constexpr RegionId kOtherTable = 2;
constexpr RegionId kFeatures = 3;

void hold_every_segment(const RowRig& rig) {
  for (RowSegment& segment : rig.rows.segments) {
    if (segment.holder == 0) segment.holder = 2;
  }
}

class KeptTablesTest : public testing::Test {
 protected:
  void TearDown() override {
    EXPECT_EQ(reader.wrong, 0);
    EXPECT_TRUE(rig.are_blocks_whole());
  }

  std::vector<Piece> scattered(std::size_t count, std::uint32_t end, std::uint32_t first = 0) {
    std::vector<Piece> pieces(count);
    for (Piece& piece : pieces) {
      piece = {static_cast<std::uint32_t>(first + random.below(end - first)),
               static_cast<std::uint16_t>(64 * random.below(64)), 64};
    }
    return pieces;
  }
  void note(RegionId region, std::span<const Piece> pieces, std::uint32_t first = 0) {
    std::vector<std::uint16_t> all(pieces.size());
    std::iota(all.begin(), all.end(), 0);
    if (!all.empty()) note_demand(rig.rows, {region, first, pieces, all});
    rig.lend();
  }
  // As a reading of short rows does. Returns how many missed.
  std::size_t read(RegionId region, std::size_t count, std::uint32_t end, std::uint32_t first = 0) {
    std::size_t misses = 0;
    for (; count >= 100; count -= 100) {
      const auto pieces = scattered(100, end, first);
      const auto missed = RowHits(rig, region, pieces, RowLookup::Purpose::kPeek).misses();
      misses += reader.read(region, pieces);
      note(region, missed, first);
    }
    return misses;
  }
  void read_features(double caches) {
    for (auto left = static_cast<int>(caches * kKeptPages * 4); left > 0; --left) {
      reader.hits(kFeatures, {next_feature++, 0, 1024});
      rig.lend();
    }
  }
  std::size_t kept(RegionId region) const { return rig.rows.pinned(region).size(); }

  RowRig rig{kKeptPages};
  RowReader reader{rig, 0};
  Random random{1};
  std::uint32_t next_feature = 0;
};

TEST_F(KeptTablesTest, ATableIsKeptOnceItsMissesHaveCostAsMuchAsAllOfIt) {
  read_features(1.5);
  read(kTable, 4000, 700);
  EXPECT_EQ(kept(kTable), 0);
  read(kTable, 15'000, 700);
  EXPECT_GE(kept(kTable), 700);
  for (int batch = 0; batch < 5; ++batch) {
    read_features(2);
    EXPECT_EQ(read(kTable, 2000, 700), 0);
  }
}

TEST_F(KeptTablesTest, ATableStaysHoweverManyFeaturesPassBetweenItsReads) {
  for (int batch = 0; batch < 12; ++batch) {
    const std::size_t misses = read(kTable, 4000, 700);
    EXPECT_TRUE(batch < 9 || misses == 0) << batch;
    read_features(8);
  }
}

TEST_F(KeptTablesTest, AReservationGivesAPinThePagesThatHeldSegmentsCannot) {
  const ReservationId id = rig.pages.begin_reservation();
  ASSERT_EQ(rig.reserve(id, 400), 400);
  read_features(2);
  hold_every_segment(rig);
  rig.pin(kTable, 300);
  EXPECT_EQ(kept(kTable), 300);
  EXPECT_THROW(rig.pin(kOtherTable, 400), Error);
}

TEST(Reservations, LeaveTheBlocksAFrameThoughRowsTakeAndHoldEveryUntouchedPage) {
  for (std::size_t count = 380; count < 420; ++count) {
    RowRig rig(kKeptPages);
    RowReader reader(rig, 0);
    rig.reserve(rig.pages.begin_reservation(), count);
    for (std::uint32_t row = 0; row < 4 * kKeptPages; ++row) reader.hits(kFeatures, {row, 0, 1024});
    hold_every_segment(rig);
    rig.pages.before_block({kTable, 0});
    ASSERT_LT(rig.blocks.lent_pages(), kKeptPages) << count;
    for (std::uint32_t block = 0; block < 50; ++block) rig.read_block({kTable, block});
  }
}

TEST_F(KeptTablesTest, AReservationTakesWhatPinsLeaveAndGivesWayToThem) {
  const ReservationId first = rig.pages.begin_reservation();
  const ReservationId second = rig.pages.begin_reservation();
  read_features(2);
  EXPECT_EQ(rig.reserve(first, 600), 600);
  EXPECT_EQ(rig.reserve(second, 600), 338);
  read_features(2);
  EXPECT_LE(rig.rows.room_bytes(), 62 * kBlockBytes);
  read(kTable, 20'000, 500);
  EXPECT_GE(kept(kTable), 500);
  EXPECT_EQ(rig.reserve(second, 600), 0);
  EXPECT_EQ(rig.reserve(first, 600), 938 - kept(kTable));
  rig.pin(kOtherTable, 900);
  EXPECT_EQ(rig.reserve(first, 600), 38);
  rig.pages.unpin(kOtherTable);
  EXPECT_EQ(rig.reserve(second, 600), 600);
  rig.pages.end_reservation(first);
  rig.pages.end_reservation(second);
  read_features(2);
  EXPECT_GT(rig.rows.room_bytes(), kKeptPages * kBlockBytes * 9 / 10);
}

TEST_F(KeptTablesTest, RowsThatWereCachedBeforeStillHit) {
  read(kTable, 300, 200);
  const auto early = scattered(500, 200);
  reader.read(kTable, early);
  while (kept(kTable) == 0) note(kTable, scattered(100, 200));
  EXPECT_EQ(reader.read(kTable, early), 0);
}

TEST_F(KeptTablesTest, NoScanHotSpotOrLargeTableIsKept) {
  for (std::uint32_t block = 0; block < 800; ++block) note(kTable, scattered(64, block + 1, block));
  for (int batch = 0; batch < 200; ++batch) note(kOtherTable, scattered(100, 700, 500));
  for (int batch = 0; batch < 200; ++batch) note(kFeatures, scattered(100, 900));
  EXPECT_EQ(kept(kTable) + kept(kOtherTable) + kept(kFeatures), 0);
}

TEST_F(KeptTablesTest, ARegionIsKeptUpToTheLastOfItsTablesThatFits) {
  for (int round = 0; round < 10; ++round) {
    read(kTable, 1000, 50);
    read(kTable, 1000, 600, 50);
    read(kTable, 1000, 1200, 600);
  }
  EXPECT_NEAR(kept(kTable), 603, 3);
}

TEST_F(KeptTablesTest, AFewHotRowsDoNotKeepTheirTable) {
  read(kTable, 10'000, 700);
  ASSERT_NE(kept(kTable), 0);
  for (int batch = 0; batch < 10; ++batch) {
    read(kTable, 1000, 100);
    read_features(0.5);
  }
  EXPECT_EQ(kept(kTable), 0);
  EXPECT_GT(rig.rows.room_bytes(), kKeptPages * kBlockBytes * 9 / 10);
}

TEST_F(KeptTablesTest, AnIdleTableGivesWayToBlocksOrToAnotherTable) {
  read(kTable, 10'000, 700);
  for (int round = 0; round < 30; ++round) {
    read(kOtherTable, 2000, 700);
    read(kTable, 500, 700);
  }
  EXPECT_EQ(kept(kOtherTable), 0);
  read(kOtherTable, 60'000, 700);
  EXPECT_EQ(kept(kTable), 0);
  EXPECT_NE(kept(kOtherTable), 0);
  for (std::uint32_t block = 0; block < 4 * kKeptPages; ++block) rig.read_block({kFeatures, block});
  EXPECT_EQ(kept(kOtherTable), 0);
}

TEST_F(KeptTablesTest, APinComesFirstAndIsNeverLetGo) {
  for (const RegionId pinned : {kOtherTable, kTable}) {
    read(kTable, 10'000, 700);
    EXPECT_THROW(rig.pin(pinned, kKeptPages), Error);
    ASSERT_NE(kept(kTable), 0);
    rig.pin(pinned, 600);
    read(kTable, 10'000, 700);
    read_features(5);
    EXPECT_EQ(kept(kTable) + kept(kOtherTable), 600);
    rig.pages.unpin(pinned);
  }
}

TEST_F(KeptTablesTest, AReadThatIsHeldUpWhileItsTableGoesGivesNoWrongRow) {
  read(kTable, 20'000, 700);
  RowHits held(rig, kTable, scattered(100, 700));
  ASSERT_EQ(held.count(), 100);
  read_features(5);
  EXPECT_EQ(held.copy().confirm().count(), 0);
}

}  // namespace
}  // namespace ff
