// That the row cache gives only right bytes.
#include <gtest/gtest.h>

#include <thread>

#include "cache/row_rig.h"
#include "fails.h"

namespace ff {
namespace {

constexpr std::size_t kPages = 100;
constexpr RegionId kRegion = 1;
constexpr RegionId kOther = 2;
constexpr RegionId kOfBlocks = 3;
constexpr Piece kPiece{3, 0, 256};

// With a pinned region, and without.
class RowCacheTest : public testing::TestWithParam<bool> {
 protected:
  explicit RowCacheTest(bool is_pinned = GetParam()) {
    if (is_pinned) rig.pin(kRegion, 10);
  }
  void TearDown() override { EXPECT_EQ(reader.wrong, 0); }

  RowHits look(Piece piece = kPiece, RegionId region = kRegion) const {
    return {rig, region, {&piece, 1}};
  }
  RowHits cache_and_copy() {
    reader.hits(kRegion, kPiece);
    RowHits hit = look();
    EXPECT_EQ(hit.copy().count(), 1);
    return hit;
  }
  bool is_cached(Piece piece = kPiece, RegionId region = kRegion, Nanos now = 0) const {
    return look(piece, region).copy().confirm(now).count() == 1;
  }
  // Each row comes twice, so the admission filter lets it in.
  void flood(std::uint32_t rows) {
    for (std::uint32_t at = 0; at < 2 * rows; ++at) reader.hits(kOther, {2000 + at / 2, 0, 1000});
  }

  RowRig rig{kPages};
  RowReader reader{rig, 0};
};

INSTANTIATE_TEST_SUITE_P(Pinned, RowCacheTest, testing::Bool());

TEST_P(RowCacheTest, GivesOnlyLatestValuesAtAnyLengthAndAlignment) {
  Random random(1);
  std::size_t hits = 0;
  for (int step = 0; step < 100'000; ++step) {
    const std::uint64_t row = random.below(random.chance(0.5) ? 100 : 3000);
    const auto offset = static_cast<std::uint16_t>(mix(row) % 2000);
    const Piece piece{static_cast<std::uint32_t>(row / 3), offset,
                      static_cast<std::uint16_t>(1 + mix(row + 1) % (row % 9 == 0 ? 2096 : 300))};
    if (random.chance(0.02)) {
      rig.write({kRegion, piece.block});
    } else if (step % 10'000 < 300) {  // Takes pages from the rows, and gives them others later.
      rig.read_block({kOfBlocks, static_cast<std::uint32_t>(random.below(40))});
    } else {
      hits += reader.hits(kRegion, piece) ? 1 : 0;
      rig.lend();
    }
  }
  EXPECT_GT(hits, 40'000);
  EXPECT_TRUE(rig.are_blocks_whole());
}

TEST_P(RowCacheTest, ARowNeedsItsLeasesAndItsShardsTerm) {
  cache_and_copy();
  EXPECT_FALSE(is_cached(kPiece, kRegion, kSecond));
  rig.leases().all_until = 0;
  EXPECT_TRUE(is_cached());
  rig.stamps.end_term(1);
  rig.stamps.count_event();
  EXPECT_TRUE(is_cached());
  rig.set_lease(kSecond);
  rig.stamps.end_term(0);
  EXPECT_FALSE(is_cached());
  rig.stamps.count_event();
  EXPECT_FALSE(reader.hits(kRegion, kPiece));
  EXPECT_TRUE(is_cached());
}

// A job that has left hears no invalidation, and its agent goes on renewing leases for others.
TEST_P(RowCacheTest, ALeaseThatCameAfterItsRegionWasDroppedVouchesForNoRow) {
  RowHits hit = cache_and_copy();
  rig.drop(kRegion);
  rig.set_lease(3 * kSecond);
  EXPECT_EQ(hit.confirm(2 * kSecond).count(), 0);
}

TEST_P(RowCacheTest, ALeaseThatCameAfterAnInvalidationVouchesForNoRow) {
  RowHits hit = cache_and_copy();
  rig.write({kRegion, kPiece.block});
  rig.set_lease(3 * kSecond);
  EXPECT_EQ(hit.confirm(2 * kSecond).count(), 0);
}

TEST_P(RowCacheTest, AWriteEndsOnlyItsOwnBlocksRows) {
  RowHits hit = cache_and_copy();
  rig.write({kRegion, kPiece.block + 1});
  EXPECT_EQ(hit.confirm().count(), 1);
  EXPECT_TRUE(is_cached());
}

TEST_P(RowCacheTest, AnAnswerThatAnInvalidationOvertookIsNotServed) {
  RowWriter writer;
  writer.sit(rig.rows, 1);
  const Stamp asked = rig.stamps.now();
  rig.write({kRegion, 5});
  for (const Piece piece : {rig.whole(5), rig.whole(6)}) {
    writer.add(kRegion, asked, {&piece, 1}, content(kRegion, piece).data(),
               RowWriter::Arrival::kDemanded);
  }
  EXPECT_FALSE(is_cached(rig.whole(5)));
  EXPECT_TRUE(is_cached(rig.whole(6)));
}

TEST_P(RowCacheTest, MovingARowDoesNotReviveIt) {
  constexpr Piece kKept{1, 0, 256};
  for (const RegionId region : {kRegion, kOfBlocks}) {
    for (const Piece piece : {kPiece, kKept}) {
      reader.hits(region, piece);
      ASSERT_TRUE(reader.hits(region, piece));
    }
  }
  rig.write({kRegion, kPiece.block});
  rig.drop(kOfBlocks);
  for (std::uint32_t block = 0; block < 450; ++block) reader.hits(kOther, {block, 0, 1000});
  EXPECT_FALSE(is_cached());
  EXPECT_FALSE(is_cached(kKept, kOfBlocks));
  EXPECT_TRUE(reader.hits(kRegion, kKept));
}

TEST_P(RowCacheTest, AReaderWhosePageWasUsedAgainDiscardsItsCopy) {
  RowHits hit = cache_and_copy();
  rig.pages.unpin(kRegion);
  for (int turn = 0; turn < 2; ++turn) {
    flood(1000);
    rig.lend();
  }
  ASSERT_EQ(hit.copy().wrong(), 1);
  EXPECT_EQ(hit.confirm().count(), 0);
}

TEST_P(RowCacheTest, AReaderWhosePageTheAgentTookDiscardsItsCopy) {
  RowHits hit = cache_and_copy();
  for (std::uint32_t block = 0; block < 330; ++block) reader.hits(kOther, {block, 0, 1000});
  rig.pages.unpin(kRegion);
  rig.pin(kOfBlocks, 94);
  for (std::uint32_t block = 0; block < 94; ++block) {
    reader.hits(kOfBlocks, {block, 0, 1});
    rig.read_block({kOther, block});
  }
  ASSERT_EQ(hit.copy().wrong(), 1);
  EXPECT_EQ(hit.confirm().count(), 0);
}

class RowsByTagsTest : public RowCacheTest {
 protected:
  RowsByTagsTest() : RowCacheTest(/*is_pinned=*/false) { reader.hits(kRegion, kPiece); }

  RowHits look_by_tag() const {
    EXPECT_TRUE(RowLookup(rig.rows, kRegion, true).can_find_by_tags());
    return {rig, kRegion, {&kPiece, 1}, RowHits::ByTags()};
  }
};

TEST_F(RowsByTagsTest, ARowWhosePageWasUsedAgainIsDiscardedThoughItsHeaderWasRight) {
  RowLookup lookup(rig.rows, kRegion, true);
  RowPlace place;
  lookup.find_by_tags({&kPiece, 1}, &place);
  ASSERT_TRUE(place.is_found());
  for (int turn = 0; turn < 2; ++turn) flood(1000);
  const RowHeader header{kPiece, kRegion};
  EXPECT_FALSE(lookup.check_headers({&kPiece, 1}, &place, &header));
  EXPECT_FALSE(place.is_found());
}

TEST_F(RowsByTagsTest, ARowThatIsWrittenAfterItWasFoundIsDiscarded) {
  RowHits hit = look_by_tag();
  rig.write({kRegion, kPiece.block});
  EXPECT_EQ(hit.copy().confirm().count(), 0);
  EXPECT_FALSE(RowLookup(rig.rows, kRegion, true).can_find_by_tags());
}

TEST_F(RowsByTagsTest, OnlyARowFromItsShardsPresentTermIsServed) {
  EXPECT_EQ(look_by_tag().copy().confirm().count(), 1);
  rig.stamps.end_term(0);
  rig.stamps.count_event();
  EXPECT_EQ(look_by_tag().copy().confirm().count(), 0);
  reader.hits(kRegion, kPiece);
  EXPECT_EQ(look_by_tag().copy().confirm().count(), 1);
}

TEST(RowsByTags, ThreadsThatEvictEachOthersRowsReadOnlyRightBytes) {
  const RowRig rig(kPages);
  std::array<std::jthread, 4> threads;
  for (Seat seat = 0; seat < threads.size(); ++seat) {
    threads[seat] = std::jthread([&rig, seat] {
      RowReader reader(rig, seat);
      Random random(seat);
      std::vector<Piece> pieces(70);
      std::size_t hits = 0;
      for (int batch = 0; batch < 1000; ++batch) {
        for (Piece& piece : pieces)
          piece = {static_cast<std::uint32_t>(random.below(2500)), 0, 256};
        hits += pieces.size() - reader.sum(kRegion, pieces).first;
      }
      EXPECT_EQ(reader.wrong, 0);
      EXPECT_GT(hits, 0);
    });
  }
}

TEST(RowCache, StampsGoOnPastThirtyTwoBits) {
  RowRig rig(kPages, kBlockBytes, (Stamp{1} << 32) - 500);
  RowReader reader(rig, 0);
  Random random(1);
  std::size_t late_hits = 0;
  for (int step = 0; step < 30'000; ++step) {
    const auto block = static_cast<std::uint32_t>(random.below(200));
    if (step % 10 == 0) rig.write({kRegion, block});
    late_hits += reader.hits(kRegion, {block, 0, 200}) && step >= 20'000 ? 1 : 0;
  }
  EXPECT_EQ(reader.wrong, 0);
  EXPECT_GT(late_hits, 8000);
}

TEST(PinStamps, AreNotThoseOfAnyOtherRegion) {
  RowRig rig(kPages);
  RowReader reader(rig, 0);
  rig.pin(kRegion, 10);
  reader.hits(kRegion, kPiece);
  for (RegionId other = kRegion + 1; other < 10'000; ++other) rig.drop(other);
  EXPECT_TRUE(reader.hits(kRegion, kPiece));
  rig.drop(kRegion);
  EXPECT_FALSE(reader.hits(kRegion, kPiece));
}

TEST(PinStamps, AreNotThoseOfAnyOtherBlock) {
  RowRig rig(kPages);
  RowReader reader(rig, 0);
  rig.pin(kRegion, 10);
  reader.hits(kRegion, kPiece);
  for (std::uint32_t block = 0; block < RowRig::kWrittenBlocks; ++block) rig.write({kOther, block});
  rig.write({kRegion, kPiece.block + 1});
  EXPECT_TRUE(reader.hits(kRegion, kPiece));
  rig.write({kRegion, kPiece.block});
  EXPECT_FALSE(reader.hits(kRegion, kPiece));
  EXPECT_EQ(reader.wrong, 0);
}

TEST(Bars, KeepOnlyTheirOwnRegionsBlocksFromReaders) {
  RowRig rig(kPages);
  rig.read_block({kRegion, 0});
  const auto is_served = [&] {
    std::byte first{};
    const auto sighting = rig.blocks.reader().copy({kRegion, 0}, 0, {&first, 1});
    return sighting && rig.blocks.reader().confirm(*sighting, rig.leases(), 0);
  };
  for (RegionId other = kRegion + 1; other < 1000; ++other) rig.blocks.bar(other);
  EXPECT_TRUE(is_served());
  rig.blocks.bar(kRegion);
  EXPECT_FALSE(is_served());
  rig.blocks.lift_bar(kRegion);
  EXPECT_TRUE(is_served());
}

TEST(RowCache, OneWithNoPagesToSpareCachesNothing) {
  const RowRig rig(3);
  RowReader reader(rig, 0);
  reader.hint(kRegion, {&kPiece, 1});
  EXPECT_FALSE(reader.hits(kRegion, kPiece));
  EXPECT_EQ(rig.rows.take_wasted_bytes(), kPiece.length);
}

TEST(RowCache, PinsThatCannotFitAreRefusedAndEndedOnesMakeRoom) {
  RowRig rig(320);
  rig.pin(kRegion, 200);
  EXPECT_THAT([&] { rig.pin(kOther, 101); }, Fails(FF_FULL, "has pinned 819200"));
  rig.pin(kOther, 100);
  EXPECT_THAT([&] { rig.pin(kOther, 101); }, Fails(FF_FULL, "local_bytes"));
  EXPECT_EQ(rig.rows.pinned(kOther).size(), 100);
  rig.pages.unpin(kRegion);
  EXPECT_TRUE(rig.rows.pinned(kRegion).empty());
  rig.pin(kOther, 300);
  EXPECT_EQ(rig.rows.pinned(kOther).size(), 300);
}

TEST(RowCache, RegionsWhoseIdsCollideHaveTheirOwnPins) {
  RowRig rig(kPages);
  for (RegionId number = 1; number <= 3; ++number) rig.pin(number * kMaxPins - 1, number);
  rig.pages.unpin(kMaxPins - 1);
  EXPECT_TRUE(rig.rows.pinned(kMaxPins - 1).empty());
  EXPECT_EQ(rig.rows.pinned(2 * kMaxPins - 1).size(), 2);
  EXPECT_EQ(rig.rows.pinned(3 * kMaxPins - 1).size(), 3);
}

}  // namespace
}  // namespace ff
