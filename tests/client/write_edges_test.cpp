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

TEST_F(WriteEdgesTest, AFewPendingReadsLeaveRoomForAScatter) {
  const auto table = create(job, "table", FF_MAX_PENDING * kExtentBlocks);
  const auto other = attach(0, {.prefetch = FF_PREFETCH_OFF, .timeout_ms = 60'000});
  const auto data = other.open("table");
  std::vector<Stamped> blocks(FF_MAX_PENDING);
  std::array<ff_ticket, FF_MAX_PENDING> tickets{};
  for (std::size_t at = 0; at < tickets.size(); ++at) {
    ASSERT_EQ(ff_read_start(data.get(), at * kExtentBlocks, &blocks[at], &tickets[at]), FF_PENDING);
  }
  const auto collect = [&](std::span<const ff_ticket> some) {
    for (const ff_ticket ticket : some) EXPECT_EQ(ff_wait(other.get(), ticket), FF_OK);
  };
  collect(std::span(tickets).first(40));
  const std::uint64_t zero = 0;
  EXPECT_EQ(ff_scatter(data.get(), &zero, 1, 8, &zero), FF_OK);
  collect(std::span(tickets).subspan(40));
}

TEST_F(WriteEdgesTest, AnyOneFreeTicketServesAScatterOfManyMessages) {
  constexpr std::size_t kWords = 4 * kMaxWriteBytes / 8;
  const auto words = create(job, "words", kWords * 8 / kBlockBytes);
  const auto blocks = create(job, "blocks", FF_MAX_PENDING);
  const Stamped block{};
  std::array<ff_ticket, FF_MAX_PENDING> tickets{};
  const auto start = [&](std::size_t at) {
    ASSERT_EQ(ff_write_start(blocks.get(), at, &block, &tickets[at]), FF_PENDING);
  };
  for (std::size_t at = 0; at < tickets.size(); ++at) start(at);
  std::vector<std::uint64_t> offsets(kWords);
  std::ranges::generate(offsets, [next = std::uint64_t{0}]() mutable { return 8 * next++; });
  for (const std::size_t at : {0, 39, 40, 63}) {
    ASSERT_EQ(ff_wait(job.get(), tickets[at]), FF_OK);
    std::vector<std::uint64_t> values(kWords);
    std::iota(values.begin(), values.end(), at);
    ASSERT_EQ(ff_scatter(words.get(), offsets.data(), kWords, 8, values.data()), FF_OK);
    std::vector<std::uint64_t> read(kWords);
    ASSERT_EQ(ff_gather(words.get(), offsets.data(), kWords, 8, read.data()), FF_OK);
    EXPECT_EQ(read, values);
    start(at);
  }
  for (const ff_ticket ticket : tickets) EXPECT_EQ(ff_wait(job.get(), ticket), FF_OK);
}

}  // namespace
}  // namespace ff
