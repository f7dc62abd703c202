// What is fetched and kept of Parquet files, with a model of the kernel's page cache.
#include "mount/chunk_cache.h"

#include <gtest/gtest.h>

#include <random>
#include <set>

namespace ff::mount {
namespace {

constexpr std::uint64_t kPage = 4096;
constexpr std::uint64_t kRoomBytes = 16 << 20;
constexpr std::uint64_t kChunkBytes = 200'001;
constexpr std::uint64_t kChunks = 8;

class ChunkCacheTest : public testing::Test {
 protected:
  using Range = ChunkCache::Range;

  static Range chunk(std::uint64_t file, std::uint64_t number) {
    return {file, 4 + number * kChunkBytes, 4 + (number + 1) * kChunkBytes};
  }
  static std::byte byte_of(std::uint64_t file, std::uint64_t page) {
    return static_cast<std::byte>(file * 31 + page);
  }

  void add_file(std::uint64_t file, std::vector<std::uint64_t> cuts, std::uint64_t footer_bytes) {
    cache_.add_file(file, sizes_[file] = cuts.back() + footer_bytes, cuts);
  }
  void add_even_files(std::uint64_t count) {
    std::vector<std::uint64_t> cuts;
    for (std::uint64_t number = 0; number <= kChunks; ++number)
      cuts.push_back(chunk(0, number).begin);
    for (std::uint64_t file = 0; file < count; ++file) add_file(file, cuts, 100);
  }

  void ask(Range asked, std::uint64_t least_bytes = 0) {
    ++requests_;
    const ChunkCache::Fill fill = cache_.begin_fill(asked, least_bytes).value();
    ASSERT_EQ(fill.range.begin, asked.begin);
    ASSERT_GE(fill.range.end, std::min(asked.end, sizes_[asked.file]));
    ASSERT_LE(fill.range.end, sizes_[asked.file]);
    std::vector<std::byte> bytes(fill.range.end - asked.begin);
    for (std::uint64_t at = 0; at < bytes.size(); at += kPage) {
      bytes[at] = byte_of(asked.file, (asked.begin + at) / kPage);
      pages_.emplace(asked.file, (asked.begin + at) / kPage);
    }
    fill.copy.empty() ? void(fetched_bytes_ += bytes.size())
                      : [&] { ASSERT_EQ(fill.copy, bytes); }();
    cache_.end_fill(fill, bytes);
    shrink_to(kRoomBytes);
  }
  void shrink_to(std::uint64_t bytes) {
    for (const auto [file, begin, end] : cache_.shrink_to(bytes))
      pages_.erase(pages_.lower_bound({file, begin / kPage}),
                   pages_.lower_bound({file, end / kPage}));
    ASSERT_LE(pages_.size() * kPage, cache_.held_bytes());
    ASSERT_LE(cache_.held_bytes(), bytes);
  }

  void read(Range range, std::uint64_t least_bytes = 0) {
    for (auto page = range.begin / kPage; page * kPage < range.end; ++page) {
      if (!pages_.contains({range.file, page}))
        ask({range.file, page * kPage, (page + 1) * kPage}, least_bytes);
    }
  }
  void advise(Range range) {
    for (auto page = range.begin / kPage; page * kPage < range.end; ++page) {
      const std::uint64_t first = page;
      while (page * kPage < range.end && !pages_.contains({range.file, page})) ++page;
      if (page != first) ask({range.file, first * kPage, page * kPage});
    }
  }
  // Returns the bytes that were fetched for it.
  std::uint64_t scan(std::uint64_t first_file, std::uint64_t end_file, std::uint64_t column) {
    const std::uint64_t before = fetched_bytes_;
    for (std::uint64_t file = first_file; file < end_file; ++file) read(chunk(file, column));
    return fetched_bytes_ - before;
  }

  ChunkCache cache_{kRoomBytes, kPage};
  std::map<std::uint64_t, std::uint64_t> sizes_;
  std::set<std::pair<std::uint64_t, std::uint64_t>> pages_;  // The kernel's.
  std::uint64_t fetched_bytes_ = 0;
  std::uint64_t requests_ = 0;
};

TEST_F(ChunkCacheTest, AMissBringsItsChunkAndNoOther) {
  add_even_files(1);
  for (const std::uint64_t number : {2, 6, 3, 5}) read(chunk(0, number));
  EXPECT_EQ(requests_, 4);
  EXPECT_LE(fetched_bytes_, 4 * (kChunkBytes + 2 * kPage));
}

TEST_F(ChunkCacheTest, WhatFitsIsReadAgainWithNoRequest) {
  add_even_files(60);
  scan(0, 60, 1);
  const std::uint64_t before = requests_;
  scan(0, 60, 1);
  EXPECT_EQ(requests_, before);
}

TEST_F(ChunkCacheTest, AChunkThatIsOftenReadOutlastsScansOfOthers) {
  add_even_files(200);
  for (std::uint64_t column = 1; column < kChunks; ++column) {
    const std::uint64_t fetched = scan(0, 40, 0);
    EXPECT_TRUE(column <= 2 || fetched == 0) << fetched;
    scan(0, 200, column);
  }
}

TEST_F(ChunkCacheTest, ARepeatedScanOfMoreThanFitsKeepsAPart) {
  add_even_files(120);
  const std::uint64_t whole = scan(0, 120, 3);
  for (int pass = 0; pass < 4; ++pass) EXPECT_LT(scan(0, 120, 3), whole * 2 / 3);
}

TEST_F(ChunkCacheTest, NewFavoritesTakeThePlaceOfOldOnes) {
  add_even_files(100);
  for (int pass = 0; pass < 50; ++pass) scan(0, 100, 1);
  for (int pass = 0; pass < 100; ++pass) scan(0, 70, 5);
  EXPECT_EQ(scan(0, 70, 5), 0);
}

TEST_F(ChunkCacheTest, AFillThatIsUnderWayIsNeitherDroppedNorBegunAgain) {
  add_even_files(1);
  const auto first = cache_.begin_fill({0, 0, kPage}, 0).value();
  const auto second = cache_.begin_fill({0, 5 * kPage, 6 * kPage}, 0).value();
  EXPECT_EQ(second.range.end, 6 * kPage);
  EXPECT_TRUE(cache_.shrink_to(0).empty());
  cache_.remove_file(0);
  cache_.end_fill(first, std::vector<std::byte>(first.range.end));
  cache_.end_fill(second, {});
  EXPECT_EQ(cache_.held_bytes(), 0);
  EXPECT_FALSE(cache_.begin_fill({0, 0, kPage}, 0));
}

TEST_F(ChunkCacheTest, EveryPageOfAnyReadsIsCountedUntilItIsDropped) {
  std::mt19937_64 random(1);
  const auto length = [&] { return 1 + random() % (std::uint64_t{4} << random() % 19); };
  for (std::uint64_t file = 0; file < 50; ++file) {
    std::vector<std::uint64_t> cuts{4};
    for (auto left = random() % 30; left > 0; --left) cuts.push_back(cuts.back() + length());
    add_file(file, cuts, length());
  }
  for (int step = 0; step < 10'000 && !HasFatalFailure(); ++step) {
    const std::uint64_t file = random() % 50;
    const std::uint64_t begin = random() % sizes_[file];
    const Range range{file, begin, std::min(begin + length(), sizes_[file])};
    step % 3 == 0 ? advise(range) : read(range, step % 2 * length());
    if (step % 1000 == 0) shrink_to(0);
  }
}

}  // namespace
}  // namespace ff::mount
