// What is read ahead in Parquet files, and what a footer is taken for.
#include "predict/columns.h"

#include <gmock/gmock.h>

#include <random>

namespace ff {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;
using testing::Optional;
using FileRange = ColumnReadahead::Range;

constexpr std::uint32_t kColumns = 5;
constexpr std::uint32_t kGroups = 20;
constexpr std::uint64_t kChunkBytes = 100'001;
constexpr std::uint64_t kFooterBegin = 4 + kGroups * kColumns * kChunkBytes;

FileRange chunk(std::uint32_t group, std::uint32_t column) {
  const std::uint64_t begin = 4 + (group * kColumns + column) * kChunkBytes;
  return {begin, begin + kChunkBytes};
}

// Thrift's compact protocol, with some fields that are to be skipped.
std::string footer_of(const std::function<FileRange(std::uint32_t, std::uint32_t)>& place) {
  std::string bytes;
  const auto add_number = [&](char head, std::uint64_t number) {
    bytes += head;
    for (number *= 2; number >= 128; number >>= 7) bytes += static_cast<char>(number | 128);
    bytes += static_cast<char>(number);
  };
  bytes += {0x15, 2, 0x39, '\xfc', kGroups};
  for (std::uint32_t group = 0; group < kGroups; ++group) {
    bytes += {0x19, kColumns << 4 | 12};
    for (std::uint32_t column = 0; column < kColumns; ++column) {
      const auto [begin, end] = place(group, column);
      bytes += {0x3c, 0x39, 0x18, 2, 'i', 'd'};
      add_number(0x46, end - begin);
      add_number(0x26, begin + (column % 2 == 0 ? 0 : 100));
      add_number(0x26, column % 2 == 0 ? 0 : begin);
      bytes += {0, 0};
    }
    bytes += '\0';
  }
  return bytes + '\0';
}

std::optional<ParquetLayout> parse(const std::string& footer) {
  return ParquetLayout::parse(std::as_bytes(std::span(footer)), kFooterBegin);
}

TEST(ParquetLayout, HasEachChunkFromItsFirstPageOn) {
  const ParquetLayout layout = parse(footer_of(chunk)).value();
  ASSERT_EQ(layout.chunks().size(), kGroups * kColumns);
  for (const ColumnChunk& each : layout.chunks())
    EXPECT_EQ((FileRange{each.begin, each.end}), chunk(each.group, each.column));
  EXPECT_EQ(layout.chunks_of(7).size(), kColumns);
  EXPECT_THAT(layout.chunks_of(kGroups), IsEmpty());
  EXPECT_EQ(layout.chunks_in(chunk(1, 1).begin, chunk(1, 3).end).size(), 3);
}

TEST(ParquetLayout, RefusesChunksThatOverlapOrLieBeyondTheData) {
  EXPECT_FALSE(parse(footer_of([](auto group, auto /*column*/) { return chunk(group, 0); })));
  EXPECT_FALSE(parse(footer_of([](auto group, auto column) { return chunk(group + 1, column); })));
}

TEST(ParquetLayout, RefusesAFooterThatIsCutShortOrNestedWithoutEnd) {
  const std::string footer = footer_of(chunk);
  for (std::size_t size = 0; size < footer.size(); ++size)
    EXPECT_FALSE(parse(footer.substr(0, size)));
  for (const char head : {0x1c, 0x19}) EXPECT_FALSE(parse(std::string(1 << 20, head)));
}

TEST(ParquetLayout, NoDamageLeadsBeyondTheData) {
  std::mt19937 random(1);
  ColumnReadahead readahead(1 << 14);
  for (int round = 0; round < 3000; ++round) {
    std::string footer = footer_of(chunk);
    footer[random() % footer.size()] = static_cast<char>(random());
    const auto layout = parse(footer);
    if (!layout) continue;
    for (const ColumnChunk& each : layout->chunks()) {
      const auto ahead = readahead.foresee(1, *layout, {each.begin, each.begin + 256});
      for (const FileRange& range : ahead.value_or(ColumnReadahead::Ranges()))
        ASSERT_TRUE(range.begin < range.end && range.end <= kFooterBegin);
    }
  }
}

class ColumnReadaheadTest : public testing::Test {
 protected:
  std::optional<ColumnReadahead::Ranges> read(FileRange range, RegionId file = 1) {
    return readahead_.foresee(file, layout_, range);
  }
  // As DuckDB does. Gives what was foreseen at the first header, besides the rest of its chunk.
  ColumnReadahead::Ranges read_headers(RegionId file,
                                       std::initializer_list<std::uint32_t> columns) {
    std::optional<ColumnReadahead::Ranges> first;
    for (const std::uint32_t column : columns) {
      const auto ahead = read({chunk(0, column).begin, chunk(0, column).begin + 256}, file);
      if (!first) first = ahead;
    }
    return {first.value().begin() + 1, first.value().end()};
  }

  ParquetLayout layout_ = parse(footer_of(chunk)).value();
  ColumnReadahead readahead_{1 << 14};
};

TEST_F(ColumnReadaheadTest, TheRestOfAChunkFollowsItsFirstBytes) {
  const auto [begin, end] = chunk(3, 2);
  EXPECT_THAT(read({begin, begin + 256}), Optional(ElementsAre(FileRange{begin + 256, end})));
  EXPECT_THAT(read({begin + 20, begin + 9000}), Optional(IsEmpty()));
}

TEST_F(ColumnReadaheadTest, ALongChunkIsReadAheadByAWindowThatLeavesNoGap) {
  ColumnReadahead small(256);
  const auto [begin, end] = chunk(0, 1);
  std::uint64_t foreseen = begin + 1000;
  for (std::uint64_t at = begin; at + 1000 <= end; at += 1000) {
    ASSERT_GE(foreseen, at + 1000);
    const auto ahead = small.foresee(1, layout_, {at, at + 1000}).value();
    if (!ahead.empty()) foreseen = ahead.front().end;
    EXPECT_LE(foreseen, std::min(at + 1000 + 16 * kBlockBytes, end));
  }
}

TEST_F(ColumnReadaheadTest, WholeChunksAndTheirPagesLeadToNoOtherColumn) {
  for (RegionId file = 1; file < 9; ++file) {
    const auto [begin, end] = chunk(0, file % 2 + 1);
    EXPECT_THAT(read({begin, end}, file), Optional(IsEmpty()));
    EXPECT_THAT(read({begin / 4096 * 4096, end / 4096 * 4096 + 4096}, file), Optional(IsEmpty()));
  }
  EXPECT_THAT(read({kFooterBegin - 60'000, kFooterBegin + 100}), Optional(IsEmpty()));
}

TEST_F(ColumnReadaheadTest, AQueryGetsTheColumnsOfEarlierFilesAndANewOneWastesOneGuess) {
  for (RegionId file = 1; file < 3; ++file) EXPECT_THAT(read_headers(file, {1, 2, 4}), IsEmpty());
  EXPECT_THAT(read_headers(3, {1, 2, 4}), ElementsAre(chunk(0, 2), chunk(0, 4)));
  EXPECT_THAT(read_headers(4, {1, 4}), ElementsAre(chunk(0, 2), chunk(0, 4)));
  EXPECT_THAT(read_headers(5, {1, 4}), ElementsAre(chunk(0, 4)));
  EXPECT_THAT(read_headers(6, {0, 4}), IsEmpty());
}

TEST_F(ColumnReadaheadTest, AReaderOfGroupAfterGroupGetsTheNext) {
  EXPECT_THAT(read(chunk(4, 1)), Optional(IsEmpty()));
  EXPECT_THAT(read(chunk(4, 3)), Optional(IsEmpty()));
  EXPECT_THAT(read(chunk(5, 1)), Optional(ElementsAre(chunk(6, 1), chunk(6, 3))));
  EXPECT_THAT(read(chunk(5, 3)), Optional(IsEmpty()));
  EXPECT_THAT(read(chunk(9, 1)), Optional(IsEmpty()));
}

TEST_F(ColumnReadaheadTest, ACopyOfTheWholeFileIsLeftToThePredictors) {
  EXPECT_FALSE(read({1 << 17, 2 << 17}));
}

}  // namespace
}  // namespace ff
