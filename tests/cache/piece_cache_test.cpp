#include "cache/piece_cache.h"

#include <gtest/gtest.h>

#include <map>

#include "base/memory_map.h"
#include "base/random.h"

namespace ff {
namespace {

using Data = std::vector<std::byte>;

Data content(Piece piece, std::uint64_t version) {
  Data data(piece.length);
  for (std::size_t at = 0; at < data.size(); ++at) {
    data[at] = static_cast<std::byte>(mix(piece.block + (version << 32)) + piece.offset + at);
  }
  return data;
}

class PieceCacheTest : public testing::Test {
 protected:
  static constexpr std::size_t kPages = 100;
  static constexpr RegionId kRegion = 7;

  PieceCacheTest() {
    for (Page page = 0; page < kPages; ++page) free_pages.push_back(page * 37 % kPages);
    leases->begin_term(0, 0, 0);
    leases->until[0] = kSecond;
  }

  Position add(Piece piece, std::uint64_t version = 0, RegionId region = kRegion) {
    const Position position = cache.add({piece, region, leases->lessors(0)},
                                        content(piece, version), [&]() -> std::optional<Page> {
                                          if (free_pages.empty()) return std::nullopt;
                                          const Page page = free_pages.back();
                                          free_pages.pop_back();
                                          return page;
                                        });
    cache.index_some();
    return position;
  }
  std::optional<Data> read(Piece piece, RegionId region = kRegion, Nanos now = 0) {
    const PieceReader& reader = cache.reader();
    const Position position = reader.find(reader.view(region), PieceReader::hash(region, piece));
    if (position == kNoPosition) return std::nullopt;
    Data data(piece.length);
    Lessors lessors;
    if (!reader.copy(position, region, piece, 0, data, lessors) ||
        !reader.is_current(position, {region, piece.block}, lessors, *leases, now)) {
      return std::nullopt;
    }
    reader.note_use(position);
    return data;
  }
  std::size_t count_cached(std::uint32_t blocks, std::uint16_t length) {
    std::size_t count = 0;
    for (std::uint32_t block = 0; block < blocks; ++block)
      count += read({block, 0, length}) ? 1 : 0;
    return count;
  }

  struct Traffic {
    std::size_t misses = 0;
    std::size_t added = 0;
  };
  // Reads rows as a job does, whose agent adds those misses that the cache wants.
  Traffic read_rows(std::size_t count, absl::FunctionRef<std::uint32_t()> next_row) {
    Traffic traffic;
    while (count-- > 0) {
      const Piece piece{next_row(), 0, 64};
      if (read(piece)) continue;
      ++traffic.misses;
      if (!cache.wants(kRegion, piece)) continue;
      ++traffic.added;
      add(piece);
    }
    return traffic;
  }

  PieceLayout layout{CacheLayout(kPages)};
  MemoryMap pages{layout.cache_bytes()};
  std::vector<PieceMark> marks = std::vector<PieceMark>(layout.marks());
  PieceCache cache{layout, {pages.data(), marks.data()}};
  std::vector<Page> free_pages;
  std::unique_ptr<LeaseTable> leases = std::make_unique<LeaseTable>();
};

TEST_F(PieceCacheTest, GivesOnlyLatestValuesAtAnyLengthAndAlignment) {
  Random random(1);
  std::map<std::uint32_t, std::uint64_t> versions;
  std::size_t hits = 0;
  for (int step = 0; step < 100'000; ++step) {
    const std::uint64_t row = random.below(random.chance(0.5) ? 100 : 3000);
    const auto offset = static_cast<std::uint16_t>(mix(row) % 2000);
    const Piece piece{static_cast<std::uint32_t>(row / 3), offset,
                      static_cast<std::uint16_t>(1 + mix(row + 1) % (row % 9 == 0 ? 2096 : 300))};
    if (random.chance(0.02)) {
      ++versions[piece.block];
      cache.invalidate({kRegion, piece.block});
    } else if (random.chance(0.002)) {
      if (cache.pages() != 0) {
        const Page page = cache.give_up_page();
        std::ranges::fill(pages.bytes().subspan(page * kBlockBytes, kBlockBytes), std::byte{0xee});
        free_pages.push_back(page);
      }
    } else if (const auto data = read(piece)) {
      ASSERT_EQ(*data, content(piece, versions[piece.block]));
      ++hits;
    } else {
      ASSERT_NE(add(piece, versions[piece.block]), kNoPosition);
    }
    ASSERT_EQ(cache.pages() + free_pages.size(), kPages);
  }
  EXPECT_GT(hits, 40'000);
}

TEST_F(PieceCacheTest, FillsItsPagesWithSmallPiecesAfterALargeOne) {
  add({1'000'000, 0, 4000});
  constexpr std::uint32_t kFit = kPages * kBlockBytes / record_bytes(64);
  for (std::uint32_t block = 0; block < 3 * kFit; ++block) add({block, 0, 64});
  EXPECT_GT(count_cached(3 * kFit, 64), kFit * 9 / 10);
}

TEST_F(PieceCacheTest, FindsAllOfATableThatFits) {
  constexpr std::uint32_t kRows = kPages * kBlockBytes / record_bytes(64) * 8 / 10;
  for (std::uint32_t block = 0; block < kRows; ++block) add({block, 0, 64});
  EXPECT_EQ(count_cached(kRows, 64), kRows);
}

TEST_F(PieceCacheTest, KeepsPiecesThatAreReadThroughAFloodOfOthers) {
  for (std::uint32_t block = 0; block < 200; ++block) add({block, 0, 256});
  for (std::uint32_t block = 200; block < 20'000; ++block) {
    add({block, 0, 256});
    if (block % 1000 == 200) count_cached(200, 256);
  }
  EXPECT_GT(count_cached(200, 256), 170);
}

TEST_F(PieceCacheTest, WantsEveryMissUntilItIsFullAndThenFewOfAUniformReader) {
  constexpr std::uint32_t kFit = kPages * kBlockBytes / record_bytes(64);
  Random random(1);
  const auto uniform = [&] { return random.below(10 * kFit); };
  const Traffic filling = read_rows(kFit, uniform);
  EXPECT_EQ(filling.added, filling.misses);
  read_rows(kFit, uniform);
  const Traffic full = read_rows(10 * kFit, uniform);
  EXPECT_LT(full.added, full.misses / 20);
  EXPECT_LT(full.misses, 10 * kFit * 91 / 100);
}

TEST_F(PieceCacheTest, AFullCacheLearnsANewWorkingSetInAboutOneMissEach) {
  constexpr std::uint32_t kFit = kPages * kBlockBytes / record_bytes(64);
  constexpr std::uint32_t kSet = kFit / 2;
  Random random(1);
  read_rows(4 * kFit, [&] { return kSet + random.below(10 * kFit); });
  EXPECT_LT(read_rows(20 * kSet, [&] { return random.below(kSet); }).misses, kSet * 3 / 2);
}

// A job that has left hears no invalidation, and its agent goes on renewing leases for others.
TEST_F(PieceCacheTest, ALeaseThatCameAfterItsRegionWasDroppedVouchesForNoPiece) {
  constexpr Piece kPiece{3, 0, 256};
  constexpr Nanos kNow = 2 * kSecond;
  const Position position = add(kPiece);
  const PieceReader& reader = cache.reader();
  Data data(kPiece.length);
  Lessors lessors;
  ASSERT_TRUE(reader.copy(position, kRegion, kPiece, 0, data, lessors));
  ASSERT_GE(position, reader.floor(kRegion));
  cache.drop_region(kRegion);
  leases->until[0] = kNow + kSecond;
  EXPECT_FALSE(reader.is_current(position, {kRegion, kPiece.block}, lessors, *leases, kNow));
}

TEST_F(PieceCacheTest, MovingAPieceDoesNotReviveIt) {
  constexpr Piece kWritten{0, 0, 256};
  constexpr Piece kKept{1, 0, 256};
  for (const RegionId region : {kRegion, kRegion + 1}) {
    for (const Piece piece : {kWritten, kKept}) {
      add(piece, 0, region);
      ASSERT_TRUE(read(piece, region));
    }
  }
  cache.invalidate({kRegion, 0});
  cache.drop_region(kRegion + 1);
  for (std::uint32_t block = 2; block < 450; ++block) add({block, 0, 1000});
  EXPECT_FALSE(read(kWritten));
  EXPECT_FALSE(read(kKept, kRegion + 1));
  EXPECT_EQ(read(kKept), content(kKept, 0));
}

TEST_F(PieceCacheTest, APieceNeedsItsLeasesAndItsShardsTerm) {
  constexpr Piece kPiece{0, 100, 100};
  add(kPiece);
  EXPECT_FALSE(read(kPiece, kRegion, kSecond));
  EXPECT_TRUE(read(kPiece));
  leases->begin_term(0, 0, 0);
  EXPECT_FALSE(read(kPiece));
}

TEST_F(PieceCacheTest, AReaderThatWasOvertakenIsBelowTheFloor) {
  const Position position = add({0, 0, 1000});
  for (std::uint32_t block = 1; block < 420; ++block) add({block, 0, 1000});
  EXPECT_LT(position, cache.reader().floor(kRegion));
}

TEST_F(PieceCacheTest, KnowsWhichRequestsAnInvalidationOvertook) {
  const std::uint64_t before = cache.invalidations();
  cache.invalidate({kRegion, 5});
  EXPECT_TRUE(cache.was_invalidated_after(before, {kRegion, 5}));
  EXPECT_FALSE(cache.was_invalidated_after(before, {kRegion, 6}));
  EXPECT_FALSE(cache.was_invalidated_after(cache.invalidations(), {kRegion, 5}));
}

TEST_F(PieceCacheTest, CachesNothingWithoutPages) {
  free_pages.resize(1);
  EXPECT_EQ(add({0, 0, kBlockBytes}), kNoPosition);
  EXPECT_NE(add({0, 0, 100}), kNoPosition);
}

}  // namespace
}  // namespace ff
