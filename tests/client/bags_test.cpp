#include "fairfetch/bags.h"

#include <numeric>
#include <random>

#include "cluster_fixture.h"
#include "fairfetch/rows.hpp"

namespace ff {
namespace {

class BagsTest : public ClusterTest {
 protected:
  static constexpr std::size_t kWidth = 32;
  static constexpr std::size_t kRows = 4000;
  static constexpr std::size_t kBags = 50;
  using Row = std::array<float, kWidth>;

  // Places come in no order, and the last id is in no bag.
  BagsTest() {
    std::iota(ids.begin(), ids.end(), 0);
    std::mt19937 random(1);
    std::ranges::shuffle(ids, random);
    for (std::size_t bag = 0; bag < kBags; ++bag) {
      vectors[bag].fill(static_cast<float>(bag));
      for (std::size_t left = bag * 5; left > 0; --left) places.push_back(random() % (kRows - 1));
      starts.push_back(places.size());
    }
  }
  ff_rows rows(void* data = nullptr) {
    return {table.get(), 0, sizeof(Row), ids.data(), nullptr, ids.size(), data};
  }
  ff_bags bags() { return {places.data(), starts.data(), kBags, vectors.data(), sizeof(Row)}; }
  ff_status step(ff_bags given) {
    const ff_step sgd{.rows = rows(), .element = FF_FLOAT32, .rule = FF_SGD, .learning_rate = 1};
    return ff_step_bags(&sgd, &given, 1);
  }
  ff_status pool(ff_bags given, int element = FF_FLOAT32) {
    const ff_pooling part{rows(), given, element, 1};
    return ff_pool_rows(&part, 1);
  }
  template <typename Visit>
  void for_each_use(Visit visit) {
    for (std::size_t bag = 0; bag < kBags; ++bag) {
      for (std::size_t at = starts[bag]; at < starts[bag + 1]; ++at) visit(bag, places[at]);
    }
  }

  fairfetch::Job job = attach(0, {.timeout_ms = 60'000});
  fairfetch::Region table = job.create("table", {.size_bytes = kRows * sizeof(Row)});
  std::vector<std::uint64_t> ids = std::vector<std::uint64_t>(kRows);
  std::vector<std::uint32_t> places;
  std::vector<std::uint32_t> starts{0};
  std::array<Row, kBags> vectors{};
};

TEST_F(BagsTest, RowsGetTheirBagsGradientsAndBagsTheirRowsSums) {
  ASSERT_EQ(step(bags()), FF_OK);
  std::vector<float> weights(kRows);
  for_each_use([&](std::size_t bag, std::size_t place) { weights[place] -= vectors[bag][0]; });
  std::vector<Row> found(kRows);
  const ff_rows all = rows(found.data());
  fairfetch::read_rows({&all, 1});
  for (std::size_t at = 0; at < kRows; ++at) ASSERT_EQ(found[at].back(), weights[at]) << at;

  ASSERT_EQ(pool(bags()), FF_OK);
  std::array<float, kBags> sums{};
  for_each_use([&](std::size_t bag, std::size_t place) { sums[bag] += weights[place]; });
  for (std::size_t bag = 0; bag < kBags; ++bag) ASSERT_EQ(vectors[bag].back(), sums[bag]) << bag;
}

TEST_F(BagsTest, MalformedBagsAreRefused) {
  const auto expect_refusals = [&](ff_bags given, ff_status status = FF_INVALID) {
    EXPECT_EQ(step(given), status);
    EXPECT_EQ(pool(given), status);
  };
  EXPECT_EQ(pool(bags(), FF_INT32), FF_INVALID);
  expect_refusals({places.data(), starts.data(), kBags, nullptr, sizeof(Row)});
  expect_refusals({nullptr, starts.data(), kBags, vectors.data(), sizeof(Row)});
  expect_refusals({places.data(), starts.data(), kBags, vectors.data(), sizeof(Row) - 1});
  expect_refusals({places.data(), &starts[2], kBags - 2, vectors.data(), sizeof(Row)});
  ids[0] = kRows;
  expect_refusals(bags(), FF_OUT_OF_RANGE);
  ids.erase(ids.begin());
  places[0] = ids.size();
  expect_refusals(bags());
}

}  // namespace
}  // namespace ff
