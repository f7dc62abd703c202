#include <bit>
#include <future>

#include "base/random.h"
#include "cluster_fixture.h"
#include "fairfetch/rows.h"

namespace ff {
namespace {

using Offsets = std::vector<std::uint64_t>;

template <typename T>
std::vector<T> read_all(const fairfetch::Region& region) {
  std::vector<T> values(region.info().size_bytes / sizeof(T));
  const auto out = std::as_writable_bytes(std::span(values));
  region.gather(Offsets{0}, out.size(), out);
  return values;
}

template <typename T>
void add(const fairfetch::Region& region, const Offsets& offsets, const std::vector<T>& values,
         ff_element element) {
  const Bytes data = std::as_bytes(std::span(values));
  region.scatter_add(offsets, data.size() / offsets.size(), data, element);
}

class ScatterTest : public ClusterTest {
 protected:
  // Random ranges, which overlap and repeat. Returns what the region should then hold.
  std::vector<std::uint8_t> scatter_some(const fairfetch::Region& region,
                                         std::vector<std::uint8_t> expected, std::size_t count,
                                         std::size_t length) {
    Offsets offsets;
    std::vector<std::uint8_t> data(count * length);
    for (std::uint8_t& byte : data) byte = random();
    for (std::size_t range = 0; range < count; ++range) {
      const bool repeats = range > 0 && random.below(4) == 0;
      offsets.push_back(repeats ? offsets[random.below(range)]
                                : random.below(expected.size() - length + 1));
      std::copy_n(&data[range * length], length, &expected[offsets.back()]);
    }
    region.scatter(offsets, length, std::as_bytes(std::span(data)));
    return expected;
  }

  Random random{1};
};

TEST_F(ScatterTest, RangesOfAnySizeChangeOnlyTheirBytesAndTheLaterWins) {
  const auto job = attach(0);
  const auto region = job.create("table", {.size_bytes = 300 * kBlockBytes + 17});
  const auto elsewhere = attach(1).open("table");
  std::vector<std::uint8_t> expected(region.info().size_bytes);
  for (const auto& [count, length] : {std::pair(1, 1),
                                      {40, 3},
                                      {5000, 64},
                                      {140'000, 7},
                                      {900, 1000},
                                      {200, 4096},
                                      {9, 100'001}}) {
    expected = scatter_some(region, expected, count, length);
    // Both have the blocks cached from the round before.
    ASSERT_TRUE(read_all<std::uint8_t>(region) == expected) << length;
    ASSERT_TRUE(read_all<std::uint8_t>(elsewhere) == expected) << length;
  }
}

TEST_F(ScatterTest, ASwapReplacesOnlyWhatItExpects) {
  const auto region = create(attach(0), "turns", 2);
  const auto elsewhere = attach(1).open("turns");
  const auto swap = [&](std::uint64_t offset, std::uint64_t expected, std::uint64_t desired) {
    return ff_compare_swap(region.get(), offset, sizeof desired, &expected, &desired);
  };
  std::vector<std::uint64_t> wanted(2 * kBlockBytes / 8);
  for (const auto& [expected, desired, left] : {std::tuple(0, 5, 5), {0, 6, 5}, {5, 7, 7}}) {
    ASSERT_EQ(swap(8, expected, desired), FF_OK);
    wanted[1] = left;
    EXPECT_EQ(read_all<std::uint64_t>(elsewhere), wanted);
  }
  EXPECT_EQ(swap(kBlockBytes - 15, 0, 1), FF_INVALID);
  EXPECT_EQ(swap(2 * kBlockBytes, 0, 1), FF_OUT_OF_RANGE);
  EXPECT_EQ(read_all<std::uint64_t>(region), wanted);
}

TEST_F(ScatterTest, WorksOnPrivateRegionsAndOnThoseThatAreLoading) {
  const auto job = attach(0);
  const std::vector<std::uint8_t> zeros(8 * kBlockBytes);
  const auto scratch = create(job, "scratch", 8, FF_REGION_PRIVATE);
  const auto in_scratch = scatter_some(scratch, zeros, 20, 100);
  EXPECT_EQ(read_all<std::uint8_t>(scratch), in_scratch);

  const auto loading = create(job, "loading", 8, FF_REGION_SEALED);
  const auto loaded = scatter_some(loading, zeros, 20, 100);
  loading.seal();
  EXPECT_EQ(read_all<std::uint8_t>(attach(1).open("loading")), loaded);
  EXPECT_THAT([&] { scatter_some(loading, zeros, 1, 1); }, Fails(FF_READ_ONLY, "sealed"));
}

TEST_F(ScatterTest, AWritersOwnCachedRowsAreDropped) {
  const auto job = attach(0);
  const auto region = create(job, "table", 4096);
  Offsets offsets;
  for (std::uint64_t row = 0; row < 1000; ++row) offsets.push_back(row * 4 * kBlockBytes + 64);
  for (std::uint64_t round = 1; round <= 5; ++round) {
    add(region, offsets, std::vector<std::uint64_t>(offsets.size(), 1), FF_UINT64);
    std::vector<std::uint64_t> rows(offsets.size());
    region.gather(offsets, 8, std::as_writable_bytes(std::span(rows)));
    ASSERT_THAT(rows, testing::Each(round));
  }
}

// More than one message holds, so the adds take several rounds. Any other order rounds otherwise.
TEST_F(ScatterTest, AddsToOneRowHappenInTheOrderGiven) {
  const auto region = create(attach(0), "table", 2);
  constexpr std::size_t kAdds = 30'000;
  std::vector<float> addends(kAdds);
  float sum = 0;
  for (float& addend : addends) sum += addend = static_cast<float>(random.unit() * 1000 - 500);
  add(region, Offsets(kAdds, kBlockBytes + 8), addends, FF_FLOAT32);
  EXPECT_EQ(read_all<float>(region)[kBlockBytes / 4 + 2], sum);
}

TIMED_TEST_F(ScatterTest, WritersOfOneBlockLoseNothingWhileItsServersAreKilled) {
  constexpr std::uint64_t kBlocks = 256;
  const auto region = create(attach(0), "table", kBlocks);
  std::atomic<bool> is_over = false;
  const auto keep_adding = [&](std::uint32_t node) {
    const auto own = attach(node).open("table");
    Offsets offsets;
    for (std::uint64_t block = 0; block < kBlocks; ++block) offsets.push_back(block * kBlockBytes);
    std::uint64_t calls = 0;
    for (; !is_over; ++calls) add(own, offsets, std::vector<std::uint64_t>(kBlocks, 1), FF_UINT64);
    return calls;
  };
  std::vector<std::future<std::uint64_t>> writers(3);
  for (std::uint32_t node = 0; node < 3; ++node) {
    writers[node] = std::async(std::launch::async, keep_adding, node);
  }
  for (std::uint64_t seen = 0, server = 0; server < 2; ++server) {
    while (read_all<std::uint64_t>(region)[0] <= seen + 20) continue;
    server == 0 ? cluster.kill(Role::kServer, server) : cluster.stop(Role::kServer, server);
    cluster.revive();
    seen = read_all<std::uint64_t>(region)[0];
  }
  is_over = true;
  std::vector<std::uint64_t> expected(kBlocks * kBlockBytes / 8);
  for (auto& writer : writers) {
    const std::uint64_t calls = writer.get();
    for (std::uint64_t block = 0; block < kBlocks; ++block)
      expected[block * kBlockBytes / 8] += calls;
  }
  EXPECT_TRUE(read_all<std::uint64_t>(region) == expected);
}

TEST_F(ScatterTest, BadArgumentsWriteNothing) {
  const auto region = create(attach(0), "table", 2);
  const std::vector<std::uint32_t> ones(4, 1);
  EXPECT_THAT(
      [&] {
        add(region, {0, 2 * kBlockBytes - 4}, ones, FF_INT32);
      },
      Fails(FF_OUT_OF_RANGE, "out of range"));
  EXPECT_THAT(
      [&] {
        add(region, {0, ~std::uint64_t{0}}, ones, FF_INT32);
      },
      Fails(FF_OUT_OF_RANGE, "out of range"));
  EXPECT_THAT(
      [&] {
        add(region, {0, kBlockBytes - 6}, ones, FF_INT32);
      },
      Fails(FF_INVALID, "two blocks"));
  EXPECT_THAT(
      [&] {
        add(region, {0, 8, 16, 24}, ones, FF_INT64);
      },
      Fails(FF_INVALID, "whole number"));
  EXPECT_THAT([&] { add(region, {0}, ones, ff_element{}); }, Fails(FF_INVALID, "element type"));
  EXPECT_EQ(ff_scatter(region.get(), nullptr, 1, 1, ones.data()), FF_INVALID);
  EXPECT_EQ(ff_scatter(region.get(), nullptr, 0, 8, nullptr), FF_OK);
  EXPECT_THAT(read_all<std::uint32_t>(region), testing::Each(0));

  add(region, {1, kBlockBytes - 4}, ones, FF_INT32);  // Unaligned, and across blocks.
  const auto words = read_all<std::uint32_t>(region);
  EXPECT_THAT(std::vector(words.data(), &words[3]), testing::ElementsAre(256, 256, 0));
  EXPECT_THAT(std::vector(&words[1022], &words[1026]), testing::ElementsAre(0, 1, 1, 0));
}

}  // namespace
}  // namespace ff
