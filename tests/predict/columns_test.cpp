// Streams that each read some columns of one row group, as DuckDB's open files do.
#include <gtest/gtest.h>

#include <random>
#include <set>

#include "predict/ensemble.h"

namespace ff {
namespace {

class ColumnsTest : public testing::Test, private Residency {
 protected:
  // Returns the part of the group's blocks that were proposed at its first read, and the part of
  // those proposals that were read.
  std::pair<double, double> read_group(const std::set<int>& columns) {
    const RegionId file = ++stream_ / 2 + 1;
    std::vector<std::uint32_t> blocks;
    std::uint32_t next = stream_ % 2 * 1000 + random_() % 300;
    for (int column = 0; column < 7; ++column) {
      for (const std::uint32_t end = next + 60 + random_() % 4; next < end; ++next) {
        if (columns.contains(column)) blocks.push_back(next);
      }
    }
    read({file, kFileBlocks - 1}, 2 * stream_);  // The footer has a stream of its own.
    const std::vector<BlockKey> proposed = read({file, blocks[0]}, 2 * stream_ + 1);
    for (const std::uint32_t block : blocks) read({file, block}, 2 * stream_ + 1);
    const auto used = static_cast<double>(std::ranges::count_if(proposed, [&](BlockKey key) {
      return key.region == file && std::ranges::binary_search(blocks, key.block);
    }));
    return {used / static_cast<double>(blocks.size()), used / static_cast<double>(proposed.size())};
  }

  std::vector<BlockKey> read(BlockKey key, std::uint32_t stream) {
    std::vector<BlockKey> proposals;
    predictor_.observe({key, kFileBlocks, stream, now_ += 50 * kMicrosecond, Outcome::kMiss}, {},
                       *this, proposals);
    return proposals;
  }

  std::minstd_rand random_{1};  // NOLINT(*-random-generator-seed,cert-*): it must repeat.

 private:
  static constexpr std::uint32_t kFileBlocks = 2000;

  [[nodiscard]] bool contains(BlockKey /*key*/) const override { return false; }

  Ensemble predictor_{16384};
  std::uint32_t stream_ = 0;
  Nanos now_ = 0;
};

TEST_F(ColumnsTest, EachQuerysColumnsAreLearnedAcrossFiles) {
  for (const std::set<int>& query : {std::set{1, 4, 5}, {0, 2}}) {
    for (int group = 0; group < 16; ++group) read_group(query);
    for (int group = 0; group < 20; ++group) {
      const auto [coverage, accuracy] = read_group(query);
      EXPECT_GT(coverage, 0.85);
      EXPECT_GT(accuracy, 0.8);
    }
  }
}

TEST_F(ColumnsTest, StreamsThatHaveNothingInCommonGetNoGuesses) {
  Columns columns(16384);
  std::vector<BlockKey> proposals;
  for (std::uint32_t stream = 1; stream < 200; ++stream) {
    for (std::uint32_t step = 0, block = 0; step < 100; ++step, ++block) {
      if (step % 10 == 0) block = random_() % 1'000'000;
      columns.observe({{stream, block}, 2'000'000, stream}, 0.3F, proposals);
    }
  }
  EXPECT_TRUE(proposals.empty());
}

}  // namespace
}  // namespace ff
