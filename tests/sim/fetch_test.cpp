// What the library makes of answers that are damaged or have gaps. The test plays the I/O worker.
#include <gtest/gtest.h>

#include "sim/library.h"
#include "sim/scripted_job.h"

namespace ff::sim {
namespace {

class Answers : public testing::Test {
 protected:
  static constexpr std::array<std::uint64_t, 3> kBlocks{1, 2, 3};

  Answers() {
    cluster.nodes[0].host().set_paused(true);
    library.read({{{&region, 0, kBlockBytes, 8, kBlocks, nullptr, CopyRows::place_of(out.data())}},
                  kSecond,
                  [this](ff_status ended, const RowReading& /*reading*/) { status = ended; }});
  }

  // Each piece holds its block's number.
  void answer(std::uint32_t refused_block, std::uint64_t damage) {
    RequestBuffer& request_buffer = (*library.request_buffers)[0];
    Request& request = request_buffer.requests[0];
    ASSERT_FALSE(request.has_ended());
    const RequestHead head = request.head;
    request.end = {.has_gaps = true};
    const auto pieces = pieces_in(std::span(request_buffer.room).subspan(head.pieces_at));
    for (std::size_t at = 0; at < head.pieces; ++at) {
      const BlockKey key{region.id, pieces[at].block};
      const bool is_refused = key.block == refused_block;
      request_buffer.room[head.gaps_at + at] = is_refused ? gap_code(Reason::kRetry) : std::byte{0};
      if (is_refused) continue;
      std::uint64_t word = key.block;
      request.end.sum += answer_sum(key, 0, std::as_bytes(std::span(&word, 1)));
      word ^= damage;
      std::memcpy(&request_buffer.room[head.answer_at + at * sizeof word], &word, sizeof word);
    }
    request.state = kRequestEnded;
    request_buffer.endings += RequestBuffer::kEnding;
    cluster.wait(10 * kMillisecond);
  }

  ScriptedCluster cluster{{.servers = 2, .shards = 1}};
  RegionInfo region = ScriptedJob::shared_region(cluster, 4);
  ScriptedJob program{cluster, 0, region};
  Library library{cluster.nodes[0], program.attachment()};
  std::array<std::uint64_t, 3> out{};
  ff_status status = FF_PENDING;
};

TEST_F(Answers, ThePieceOfAGapIsAskedForAgain) {
  answer(2, 0);
  EXPECT_EQ(status, FF_PENDING);
  RequestBuffer& request_buffer = (*library.request_buffers)[0];
  const RequestHead again = request_buffer.requests[0].head;
  ASSERT_EQ(again.pieces, 1);
  ASSERT_EQ(pieces_in(std::span(request_buffer.room).subspan(again.pieces_at))[0].block, 2);
  answer(0, 0);
  EXPECT_EQ(status, FF_OK);
  EXPECT_EQ(out, kBlocks);
}

TEST_F(Answers, ADamagedOneIsAskedForAgain) {
  answer(0, 0x100);
  ASSERT_EQ(status, FF_PENDING);
  answer(0, 0);
  EXPECT_EQ(status, FF_OK);
  EXPECT_EQ(out, kBlocks);
}

TEST_F(Answers, EightDamagedOnesEndTheRead) {
  for (int count = 0; count < 8; ++count) answer(0, 0x100);
  EXPECT_EQ(status, FF_CORRUPT);
}

// One bag of four rows, which one server is asked to add up.
class SummedAnswers : public testing::Test {
 protected:
  using Row = std::array<float, 2>;
  static constexpr std::array<std::uint64_t, 4> kBlocks{0, 1, 2, 3};

  SummedAnswers() {
    cluster.wait(100 * kMillisecond);
    cluster.nodes[0].host().set_paused(true);
    const BagPart bag{
        {.region = &region,
         .stride = kBlockBytes,
         .row_bytes = 8,
         .ids = kBlocks,
         .is_uncached = true},
        {.places = places.data(), .starts = starts.data(), .bags = 1, .width = out.size()},
        FF_FLOAT32,
        {std::as_writable_bytes(std::span(out)).data()}};
    library.read(
        {.timeout_ns = 60 * kSecond,
         .bags = {bag},
         .on_sums = [this](ff_status ended, const BagReading& /*reading*/) { status = ended; }});
  }

  // Its checksum is of the first so many rows.
  void answer(std::size_t checked_rows) {
    RequestBuffer& request_buffer = (*library.request_buffers)[0];
    Request& request = request_buffer.requests[0];
    ASSERT_EQ(request.head.answer_bytes, sizeof(Row));
    const Row sum{1, 2};
    std::memcpy(&request_buffer.room[request.head.answer_at], &sum, sizeof sum);
    SumCheck check(region.id);
    for (std::uint32_t block = 0; block < checked_rows; ++block) check.add({block, 0, sizeof(Row)});
    request.end = {.sum = check.of(std::as_bytes(std::span(sum)))};
    request.state = kRequestEnded;
    request_buffer.endings += RequestBuffer::kEnding;
    cluster.wait(10 * kMillisecond);
  }

  ScriptedCluster cluster{{.servers = 2, .shards = 1}};
  RegionInfo region = ScriptedJob::shared_region(cluster, 4);
  ScriptedJob program{cluster, 0, region};
  Library library{cluster.nodes[0], program.attachment()};
  std::array<std::uint32_t, 4 + kRowsAhead> places{0, 1, 2, 3};
  std::array<std::uint32_t, 2> starts{0, 4};
  Row out{};
  ff_status status = FF_PENDING;
};

TEST_F(SummedAnswers, AGoodOneEndsTheRead) {
  answer(kBlocks.size());
  EXPECT_EQ(status, FF_OK);
  EXPECT_EQ(out, (Row{1, 2}));
}

TEST_F(SummedAnswers, OneThatLacksARowIsNotUsed) {
  answer(kBlocks.size() - 1);
  EXPECT_EQ(status, FF_PENDING);
  EXPECT_EQ((*library.request_buffers)[0].requests[0].head.answer_bytes,
            kBlocks.size() * sizeof(Row));
}

TEST_F(SummedAnswers, OneThatComesAfterItsLeasesIsNotUsed) {
  cluster.wait(2 * Timing().lease_ns);
  answer(kBlocks.size());
  EXPECT_EQ(status, FF_PENDING);
}

}  // namespace
}  // namespace ff::sim
