#include "fairfetch/keyed.h"

#include <future>

#include "cluster_fixture.h"

namespace ff {
namespace {

using KeyedTest = ClusterTest;
using Keys = std::vector<std::uint64_t>;

TEST_F(KeyedTest, TwoNodesAddToTheSameNewKeys) {
  const std::array jobs{attach(0), attach(1)};
  std::array<ff_region*, 2> tables{};
  const ff_keyed_options options{.rows = {.columns = 3}};
  ff_keyed_rows rows{};
  ASSERT_EQ(ff_open_keyed(jobs[0].get(), "keyed", &options, tables.data()), FF_OK);
  ASSERT_EQ(ff_open(jobs[1].get(), "keyed", &tables[1]), FF_OK);
  ASSERT_EQ(ff_use_keys(tables[1], &rows), FF_OK);

  Keys keys{UINT64_MAX};
  for (std::uint64_t each = 0; each < 2000; ++each) keys.push_back(each << 40);
  std::vector<float> values(3 * keys.size(), 1);
  const auto part = [&](ff_region* table) {
    return ff_rows{table, 0, 3 * sizeof(float), keys.data(), nullptr, keys.size(), values.data()};
  };
  const auto add = [](ff_rows own) {
    const ff_element element = FF_FLOAT32;
    return ff_add_rows(&own, 1, &element);
  };
  std::vector<std::future<ff_status>> adds;
  for (ff_region* table : {tables[0], tables[0], tables[1]}) {
    adds.push_back(std::async(std::launch::async, add, part(table)));
  }
  for (auto& each : adds) EXPECT_EQ(each.get(), FF_OK);

  ff_rows all = part(tables[1]);
  ASSERT_EQ(ff_read_rows(&all, 1), FF_OK);
  EXPECT_EQ(values, std::vector<float>(values.size(), 3));
  std::uint64_t* listed = nullptr;
  std::size_t count = 0;
  ASSERT_EQ(ff_list_keys(tables[0], &listed, &count), FF_OK);
  EXPECT_TRUE(std::ranges::is_permutation(std::span(listed, count), keys));
  ff_free_keys(listed);

  all.row_bytes = sizeof(float);
  EXPECT_EQ(ff_write_rows(&all, 1), FF_INVALID);
  EXPECT_EQ(ff_use_keys(create(jobs[0], "plain", 3).get(), &rows), FF_INVALID);
}

TEST_F(KeyedTest, AReadMayOverwriteItsKeysAndAStartedOneCopiesThem) {
  const auto job = attach(0);
  const ff_keyed_options options{.rows = {.columns = 2, .scale = 1}};
  ff_region* table = nullptr;
  ASSERT_EQ(ff_open_keyed(job.get(), "keyed", &options, &table), FF_OK);
  const Keys keys{5, UINT64_MAX, 7};
  Keys expected{1, 2, 3};
  ff_rows part{table, 0, sizeof(std::uint64_t), keys.data(), nullptr, 1, expected.data()};
  ASSERT_EQ(ff_write_rows(&part, 1), FF_OK);
  part.count = keys.size();
  ASSERT_EQ(ff_read_rows(&part, 1), FF_OK);

  Keys both = keys;
  part.data = both.data();
  part.ids = both.data();
  ASSERT_EQ(ff_read_rows(&part, 1), FF_OK);
  EXPECT_EQ(both, expected);

  std::ranges::copy(keys, both.begin());
  ff_reading* reading = nullptr;
  ASSERT_EQ(ff_read_rows_start(&part, 1, &reading), FF_OK);
  EXPECT_EQ(ff_reading_wait(reading), FF_OK);
  ff_reading_free(reading);
  EXPECT_EQ(both, expected);

  std::array<std::uint8_t, 3> found{};
  ASSERT_EQ(ff_has_keys(table, keys.data(), keys.size(), found.data()), FF_OK);
  EXPECT_EQ(found, (std::array<std::uint8_t, 3>{1, 0, 0}));
}

}  // namespace
}  // namespace ff
