#include <future>

#include "base/random.h"
#include "cluster_fixture.h"
#include "fairfetch/rows.hpp"

namespace ff {
namespace {

// A table of rows of `width` words, and what it should hold.
struct Table {
  static constexpr std::size_t kRows = 5000;

  Table(const fairfetch::Job& job, const std::string& name, std::size_t words)
      : width(words),
        region(job.create(name, {.size_bytes = kRows * width * sizeof(std::uint32_t)})),
        expected(kRows * width) {}

  // It lasts as long as the table.
  ff_rows update(Random& random, std::size_t count, bool adds) {
    auto& [ids, data] = updates.emplace_back();
    while (ids.size() < count) {
      for (std::uint32_t& word :
           std::span(expected).subspan(ids.emplace_back(random.below(kRows)) * width, width)) {
        word = (adds ? word : 0) + data.emplace_back(random());
      }
    }
    return {region.get(), 0,          width * sizeof(std::uint32_t), ids.data(), nullptr,
            count,        data.data()};
  }
  [[nodiscard]] bool is_as_expected() const {
    std::vector<std::uint32_t> words(expected.size());
    const auto out = std::as_writable_bytes(std::span(words));
    region.gather(std::array<std::uint64_t, 1>{}, out.size(), out);
    return words == expected;
  }

  std::size_t width;
  fairfetch::Region region;
  std::vector<std::uint32_t> expected;
  std::deque<std::pair<std::vector<std::uint64_t>, std::vector<std::uint32_t>>> updates;
};

class WriteRowsTest : public ClusterTest {
 protected:
  void make_tables(std::size_t count) {
    while (tables.size() < count) {
      tables.emplace_back(job, fmt::format("table{}", tables.size()), 1 + tables.size() * 7 % 50);
    }
  }
  void update_all(std::size_t rows, bool adds, int times = 1) {
    std::vector<ff_rows> parts;
    while (times-- > 0) {
      for (Table& table : tables) parts.push_back(table.update(random, rows, adds));
    }
    adds ? fairfetch::add_rows(parts, std::vector(parts.size(), FF_UINT32))
         : fairfetch::write_rows(parts);
  }
  [[nodiscard]] bool are_as_expected() const {
    return std::ranges::all_of(tables, &Table::is_as_expected);
  }

  Random random{1};
  fairfetch::Job job = attach(0, {.timeout_ms = 60'000});
  std::deque<Table> tables;
};

TEST_F(WriteRowsTest, WritesAndAddsToMoreTablesThanABatchHasSections) {
  make_tables(130);
  for (const std::size_t rows : {0, 1, 20, 1100}) {
    for (const bool adds : {false, true}) update_all(rows, adds);
  }
  EXPECT_TRUE(are_as_expected());
}

TEST_F(WriteRowsTest, PartsOfOneTableTakeEffectInOrder) {
  make_tables(3);
  update_all(3000, false, 3);
  EXPECT_TRUE(are_as_expected());
}

TEST_F(WriteRowsTest, WritesRangesOfUnequalLength) {
  make_tables(1);
  const std::array<std::uint64_t, 3> starts{1000, 7, 2000};
  const std::array<std::uint64_t, 3> stops{3000, 7, 2001};
  std::vector<std::uint32_t> data(2000, 5);
  data.push_back(6);
  const std::uint64_t skipped_rows = 2;
  fairfetch::write_rows(
      std::array{ff_rows{tables[0].region.get(), skipped_rows * sizeof data[0], sizeof data[0],
                         starts.data(), stops.data(), 3, data.data()}});
  std::fill_n(&tables[0].expected[1000 + skipped_rows], 2000, 5);
  tables[0].expected[2000 + skipped_rows] = 6;
  EXPECT_TRUE(are_as_expected());
}

TEST_F(WriteRowsTest, ABadPartIsNamedAndNoOtherIsWritten) {
  make_tables(2);
  const std::uint64_t first = 0;
  const std::uint64_t beyond = Table::kRows;
  std::array<std::uint32_t, 8> row{1};
  const auto status_with = [&](const std::uint64_t& id, ff_element element) {
    const std::array parts{ff_rows{tables[0].region.get(), 0, 4, &first, nullptr, 1, row.data()},
                           ff_rows{tables[1].region.get(), 0, 32, &id, nullptr, 1, row.data()},
                           ff_rows{tables[0].region.get(), 4, 4, &first, nullptr, 1, row.data()}};
    return ff_add_rows(parts.data(), 3, std::array{FF_UINT32, element, FF_UINT32}.data());
  };
  EXPECT_EQ(status_with(beyond, FF_UINT32), FF_OUT_OF_RANGE);
  EXPECT_THAT(ff_last_error(), testing::HasSubstr("table1"));
  EXPECT_EQ(status_with(first, ff_element{}), FF_INVALID);
  job.remove("table1");
  while (ff_write(tables[1].region.get(), 0, Stamped().bytes().data()) == FF_OK) {
  }
  while (ff_read(tables[1].region.get(), 0, Stamped().bytes().data()) == FF_OK) {
  }
  EXPECT_TRUE(tables[0].is_as_expected());
  EXPECT_EQ(status_with(first, FF_UINT32), FF_NOT_FOUND);
  EXPECT_THAT(ff_last_error(), testing::HasSubstr("table1"));
}

TIMED_TEST_F(WriteRowsTest, NoAddIsLostOrRepeatedWhileAServerIsKilled) {
  make_tables(26);
  auto killing = std::async(std::launch::async, [&] {
    std::this_thread::sleep_for(std::chrono::milliseconds(30));
    cluster.kill(Role::kServer, 1);
  });
  while (killing.wait_for(std::chrono::seconds(0)) != std::future_status::ready)
    update_all(300, true);
  update_all(300, true);
  EXPECT_TRUE(are_as_expected());
}

}  // namespace
}  // namespace ff
