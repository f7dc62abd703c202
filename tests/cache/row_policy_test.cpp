// What the row cache keeps, and how it shares the job's pages with blocks.
#include <gtest/gtest.h>

#include "cache/row_rig.h"

namespace ff {
namespace {

constexpr std::size_t kPolicyPages = 100;
constexpr std::uint32_t kFit = kPolicyPages * kBlockBytes / row_record_bytes(64);
constexpr RegionId kFirstRegion = 1;
constexpr RegionId kSecondRegion = 2;

class RowPolicyTest : public testing::Test {
 protected:
  void TearDown() override { EXPECT_EQ(reader.wrong, 0); }

  static std::vector<Piece> rows(std::uint32_t first, std::uint32_t count, std::uint16_t length) {
    std::vector<Piece> pieces(count);
    for (Piece& piece : pieces) piece = {first++, 0, length};
    return pieces;
  }
  std::size_t count_cached(std::span<const Piece> pieces, RegionId region = kFirstRegion) const {
    return RowHits(rig, region, pieces, RowLookup::Purpose::kPeek).count();
  }

  struct Traffic {
    std::size_t misses = 0;
    std::size_t added = 0;
  };
  Traffic read_uniformly(std::size_t count, std::uint32_t among, std::uint32_t first = 0) {
    Traffic traffic;
    while (count-- > 0) {
      const Piece piece{static_cast<std::uint32_t>(first + random.below(among)), 0, 64};
      if (reader.hits(kFirstRegion, piece)) continue;
      ++traffic.misses;
      traffic.added += count_cached({&piece, 1});
      rig.lend();
    }
    return traffic;
  }
  std::size_t read_blocks(std::size_t count, std::uint32_t among) {
    std::size_t misses = 0;
    while (count-- > 0) {
      misses +=
          rig.read_block({kSecondRegion, static_cast<std::uint32_t>(random.below(among))}) ? 1 : 0;
    }
    return misses;
  }

  RowRig rig{kPolicyPages};
  RowReader reader{rig, 0};
  Random random{1};
};

TEST_F(RowPolicyTest, FillsItsPagesWithShortRowsAfterALongOne) {
  reader.hits(kFirstRegion, {1'000'000, 0, 4000});
  reader.read(kFirstRegion, rows(0, 3 * kFit, 64));
  EXPECT_GT(count_cached(rows(0, 3 * kFit, 64)), kFit * 9 / 10);
}

TEST_F(RowPolicyTest, TheIndexGrowsOnlyForShortRowsAndLosesNoHint) {
  const RowRig large(10 * kPolicyPages);
  RowReader own(large, 0);
  const auto index_part = [&] {
    return 10 * kPolicyPages * kBlockBytes / sizeof(RowBucket) /
           large.rows.homes_in_use(large.rows.state->index_size);
  };
  own.hint(kSecondRegion, rows(0, 1, 64));
  own.hint(kFirstRegion, rows(0, 1000, 512));
  EXPECT_GT(index_part(), 25);
  EXPECT_EQ(own.read(kSecondRegion, rows(0, 1, 64)), 0);
  for (std::uint32_t first = 0; first < 15'000; first += 100)
    own.read(kSecondRegion, rows(first, 100, 64));
  EXPECT_LT(index_part(), 7);
  EXPECT_EQ(own.read(kFirstRegion, rows(0, 1000, 512)), 0);
  const auto table = rows(0, 6 * kFit, 64);
  for (int pass = 0; pass < 3; ++pass) own.read(kSecondRegion, table);
  EXPECT_EQ(own.read(kSecondRegion, table), 0);
  EXPECT_EQ(own.wrong, 0);
}

TEST_F(RowPolicyTest, FindsAllOfATableThatFits) {
  const auto table = rows(0, kFit * 95 / 100, 64);
  reader.read(kFirstRegion, table);
  EXPECT_EQ(count_cached(table), table.size());
}

TEST_F(RowPolicyTest, KeepsRowsThatAreReadThroughAFloodOfOthers) {
  const auto hot = rows(0, 200, 256);
  for (std::uint32_t first = 200; first < 20'000; first += 1000) {
    reader.read(kFirstRegion, hot);
    for (const Piece piece : rows(first, 1000, 256)) {
      while (count_cached({&piece, 1}) == 0) reader.hits(kFirstRegion, piece);
    }
  }
  EXPECT_GT(count_cached(hot), 170);
}

TEST_F(RowPolicyTest, SegmentsOfRowsThatAreAllInUseAreNotMovedToMakeRoom) {
  const auto hot = rows(0, kFit / 2, 64);
  reader.read(kFirstRegion, hot);
  std::uint32_t cold = kFit;
  const auto add_cold_rows = [&](std::uint32_t count) {
    for (const std::uint32_t end = cold + count; cold < end; ++cold) {
      if (cold % 200 == 0) reader.read(kFirstRegion, hot);
      while (count_cached(rows(cold, 1, 64)) == 0) reader.read(kFirstRegion, rows(cold, 1, 64));
    }
  };
  add_cold_rows(kFit);
  const std::uint64_t before = rig.rows.state->reuses;
  add_cold_rows(4 * kFit);
  // Moving the hot half at each turn would fill twice as many segments as the new rows do.
  EXPECT_LT(rig.rows.state->reuses - before, 4 * rig.rows.segments.size() * 3 / 2);
  EXPECT_EQ(count_cached(hot), hot.size());
}

TEST_F(RowPolicyTest, TakesEveryMissUntilItIsFullAndThenFewOfAUniformReaders) {
  const Traffic filling = read_uniformly(kFit, 10 * kFit);
  EXPECT_EQ(filling.added, filling.misses);
  read_uniformly(kFit, 10 * kFit);
  const Traffic full = read_uniformly(10 * kFit, 10 * kFit);
  EXPECT_LT(full.added, full.misses / 20);
  EXPECT_LT(full.misses, 10 * kFit * 91 / 100);
}

TEST_F(RowPolicyTest, AFullCacheLearnsANewWorkingSetInAboutOneMissEach) {
  constexpr std::uint32_t kSet = kFit / 2;
  read_uniformly(4 * kFit, 10 * kFit, kSet);
  EXPECT_LT(read_uniformly(20 * kSet, kSet).misses, kSet * 3 / 2);
}

TEST_F(RowPolicyTest, AFullCacheTakesASummableRowAtItsThirdMiss) {
  read_uniformly(4 * kFit, 10 * kFit, kFit);
  std::array<std::size_t, 4> misses{};
  std::array<std::size_t, 4> taken{};
  for (std::uint32_t row = 0, cold = 1'000'000; row < 200; ++row) {
    for (std::size_t turn = 0; turn < misses.size(); ++turn, cold += 20) {
      const auto [missed, wanted] = reader.sum(kFirstRegion, rows(row, 1, 64));
      misses[turn] += missed;
      taken[turn] += wanted;
      reader.sum(kFirstRegion, rows(cold, 20, 64));
    }
  }
  EXPECT_LT(taken[0] + taken[1], 10);
  EXPECT_LT(misses[3], 10);
}

TEST_F(RowPolicyTest, AFullCacheLearnsANewWorkingSetOfSummableRowsInAboutThreeMissesEach) {
  constexpr std::uint32_t kSet = kFit / 2;
  read_uniformly(4 * kFit, 10 * kFit, kSet);
  std::size_t misses = 0;
  for (std::uint32_t left = 20 * kSet; left > 0; --left) {
    misses += reader.sum(kFirstRegion, rows(random.below(kSet), 1, 64)).first;
  }
  EXPECT_LT(misses, kSet * 7 / 2);
}

TEST_F(RowPolicyTest, HintedRowsThatAreReadOncePushNoShortOnesOut) {
  constexpr std::uint32_t kBatch = 20;
  std::size_t misses = 0;
  reader.hint(kSecondRegion, rows(0, kBatch, 512));
  for (std::uint32_t first = 0; first < 40'000; first += kBatch) {
    reader.hint(kSecondRegion, rows(first + kBatch, kBatch, 512));
    ASSERT_EQ(reader.read(kSecondRegion, rows(first, kBatch, 512)), 0);
    const Traffic traffic = read_uniformly(kBatch, kFit / 2);
    misses += first >= 30'000 ? traffic.misses : 0;
  }
  EXPECT_LT(misses, 100);
}

TEST_F(RowPolicyTest, EachHintedByteIsReportedOnceAsUsedOrAsWasted) {
  constexpr std::uint32_t kRows = 30'000;
  for (std::uint32_t first = 0; first < kRows; first += 100) {
    reader.hint(kFirstRegion, rows(first, 100, 128));
    for (int again = 0; again < 2; ++again) reader.read(kFirstRegion, rows(first, 30, 128));
  }
  const RowHits waiting(rig, kFirstRegion, rows(0, kRows, 128), RowLookup::Purpose::kPeek);
  EXPECT_EQ(reader.used_bytes, kRows * 128 * 3 / 10);
  EXPECT_EQ(reader.used_bytes + rig.rows.take_wasted_bytes() + waiting.unread_bytes(),
            reader.hinted_bytes);
}

TEST_F(RowPolicyTest, AWindowOfHintsStaysUntilItIsRead) {
  read_uniformly(4 * kFit, 2 * kFit);
  const std::uint32_t window = rig.rows.hint_window_bytes() / 64;
  for (std::uint32_t first = 0; first < 4 * kFit; first += window) {
    reader.hint(kFirstRegion, rows(first, window, 64));
    ASSERT_EQ(reader.read(kFirstRegion, rows(first, window, 64)), 0);
  }
}

TEST_F(RowPolicyTest, RowsThatAreWrittenAfterEachReadTakeNoRoomUntilThatEnds) {
  const auto cold = rows(0, kFit / 2, 64);
  const auto trained = rows(0, 50, 512);
  reader.read(kSecondRegion, cold);
  const auto train = [&] {
    reader.read(kFirstRegion, trained);
    for (const Piece piece : trained) rig.write({kFirstRegion, piece.block});
  };
  train();
  const std::uint64_t reuses = rig.rows.state->reuses;
  for (int step = 0; step < 100; ++step) train();
  EXPECT_LE(rig.rows.state->reuses, reuses + 1);
  for (int pass = 0; pass < 2; ++pass) reader.read(kFirstRegion, trained);
  EXPECT_EQ(count_cached(trained), trained.size());
  EXPECT_EQ(count_cached(cold, kSecondRegion), cold.size());
}

class RewrittenRowsTest : public RowPolicyTest {
 protected:
  static constexpr std::uint32_t kBlocks = 300;  // So small a cache has 512 stamps.

  // One row of each of the written blocks.
  static std::vector<Piece> column(std::uint16_t number) {
    std::vector<Piece> pieces = rows(0, kBlocks, 64);
    for (Piece& piece : pieces) piece.offset = 64 * number;
    return pieces;
  }
  void write_all() {
    for (std::uint32_t block = 0; block < kBlocks; ++block) rig.write({kFirstRegion, block});
  }
  void train() {
    for (int step = 0; step < 3; ++step) {
      reader.read(kFirstRegion, column(0));
      write_all();
    }
  }
};

TEST_F(RewrittenRowsTest, MostAreNotCachedUntilTheWritesEnd) {
  train();
  reader.read(kFirstRegion, column(1));
  EXPECT_LT(count_cached(column(1)), kBlocks / 6);
  std::size_t misses = 0;
  for (int pass = 0; pass < 40; ++pass) misses += reader.read(kFirstRegion, column(1));
  EXPECT_LE(misses, 4096 + kBlocks);
  EXPECT_EQ(count_cached(column(1)), kBlocks);
}

TEST_F(RewrittenRowsTest, RowsOfOtherBlocksAndHintedRowsAreCachedAtOnce) {
  train();
  reader.read(kFirstRegion, rows(kBlocks, 200, 64));
  EXPECT_EQ(count_cached(rows(kBlocks, 200, 64)), 200);
  reader.hint(kFirstRegion, column(1));
  EXPECT_EQ(count_cached(column(1)), kBlocks);
}

TEST_F(RewrittenRowsTest, ThoseThatAreReadBetweenTheirWritesMissOnceForEach) {
  for (int step = 0; step < 20; ++step) {
    ASSERT_EQ(reader.read(kFirstRegion, column(0)), kBlocks);
    ASSERT_EQ(reader.read(kFirstRegion, column(0)), 0);
    write_all();
  }
}

TEST_F(RowPolicyTest, ARowThatIsReadBetweenItsWritesMissesOnceForEach) {
  for (int step = 0; step < 100; ++step) {
    ASSERT_FALSE(reader.hits(kFirstRegion, {0, 0, 64}));
    ASSERT_TRUE(reader.hits(kFirstRegion, {0, 0, 64}));
    rig.write({kFirstRegion, 0});
  }
}

TEST_F(RowPolicyTest, PagesMoveToTheSideThatGainsAndBack) {
  for (int turn = 0; turn < 2; ++turn) {
    read_blocks(300, 10'000);
    read_blocks(3000, 70);
    EXPECT_EQ(read_blocks(300, 70), 0);
    read_uniformly(20 * kFit, kFit * 7 / 10);
    EXPECT_LT(read_uniformly(1000, kFit * 7 / 10).misses, 10);
    EXPECT_TRUE(rig.are_blocks_whole());
  }
}

TEST_F(RowPolicyTest, AScanOfBlocksTakesFewPagesFromRows) {
  RowRig large(40 * kPolicyPages);  // Blocks need most of a small one for their prefetches.
  const auto table = rows(0, 10 * kFit, 256);
  RowReader(large, 0).read(kFirstRegion, table);
  for (std::uint32_t block = 0; block < 10'000; ++block) large.read_block({kSecondRegion, block});
  EXPECT_GT(RowHits(large, kFirstRegion, table).count(), table.size() * 9 / 10);
}

TEST_F(RowPolicyTest, APinTakesPagesFromBothSidesAndOutlastsTheirTraffic) {
  const auto churn = [&] {
    read_blocks(1000, 60);
    read_uniformly(2 * kFit, kFit);
  };
  churn();
  constexpr RegionId kPinned = 3;
  rig.pin(kPinned, 90);
  reader.read(kPinned, rows(0, 90, 8));
  churn();
  EXPECT_EQ(reader.read(kPinned, rows(0, 90, 1000)), 0);
  EXPECT_TRUE(rig.are_blocks_whole());
}

}  // namespace
}  // namespace ff
