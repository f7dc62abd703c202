// Writes at the edges of what a call may ask for.
#include "cluster_fixture.h"
#include "fairfetch/rows.h"

namespace ff {
namespace {

class WriteEdgesTest : public ClusterTest {
 protected:
  fairfetch::Job job = attach(0, {.timeout_ms = 60'000});
};

// Comparing each part with every other would take an hour.
TEST_F(WriteEdgesTest, HalfAMillionPartsAreWrittenInTheirOrder) {
  constexpr std::size_t kRows = 1 << 19;
  const auto table = job.create("table", {.size_bytes = kRows * 8});
  std::vector<std::uint64_t> ids = first_blocks(kRows);
  std::vector<ff_rows> parts;
  parts.reserve(kRows + 1);
  for (std::uint64_t& id : ids) parts.push_back({table.get(), 0, 8, &id, nullptr, 1, &id});
  parts.push_back({table.get(), 0, 8, &ids.back(), nullptr, 1, &ids[5]});
  ASSERT_EQ(ff_write_rows(parts.data(), parts.size()), FF_OK) << ff_last_error();
  std::vector<std::uint64_t> rows(kRows);
  table.read(first_blocks(table.info().blocks), std::as_writable_bytes(std::span(rows)));
  ids.back() = 5;
  EXPECT_EQ(rows, ids);
}

TEST_F(WriteEdgesTest, ARegionsLastBytesCanBeSwapped) {
  const auto table = job.create("table", {.size_bytes = 800});
  const std::uint64_t expected = 0;
  const std::uint64_t desired = 7;
  ASSERT_EQ(ff_compare_swap(table.get(), 792, 8, &expected, &desired), FF_OK) << ff_last_error();
  EXPECT_EQ(ff_compare_swap(table.get(), 793, 8, &expected, &desired), FF_OUT_OF_RANGE);
  Stamped block;
  table.read(0, block.bytes());
  EXPECT_EQ(block.words[99], desired);
  EXPECT_EQ(block.words[100], 0);
}

}  // namespace
}  // namespace ff
