// Sums of rows, and steps whose rows share their gradients.
#include <gmock/gmock.h>

#include "server/lone_server.h"

namespace ff {
namespace {

using testing::Each;
using testing::ElementsAre;
using testing::IsEmpty;
using testing::Key;
using testing::Pair;

class Sums : public testing::Test, protected LoneServer {
 protected:
  using Row = std::array<float, 32>;
  static constexpr RegionId kRegion = 1;

  Sums() {
    for (std::uint32_t block = 0; block < 4; ++block) set(block, 1 << block);
  }

  void set(std::uint32_t block, float value) {
    Row row;
    row.fill(value);
    std::vector<std::byte> buffer;
    tell(kWriter,
         write_of(++last_write, {kRegion, block}, 0, std::as_bytes(std::span(row)), 1, buffer));
    run_for();
  }
  // Each list of blocks is a sum of their first rows.
  Gather sums_of(const std::vector<std::vector<std::uint32_t>>& sums) {
    pieces.clear();
    for (const auto& blocks : sums) {
      for (bool joins = false; const std::uint32_t block : blocks) {
        pieces.push_back(piece_at(block, std::exchange(joins, true) ? kJoinsSum : 0, sizeof(Row)));
      }
    }
    Gather gather = gather_of(kRegion, pieces, session);
    gather.urgency = Urgency::kBatch;
    gather.parts[0].summed_as = FF_FLOAT32;
    gather.answer_bytes = sums.size() * sizeof(Row);
    return gather;
  }
  static Row row_in(const Answer& answer, std::size_t number) {
    return read_head<Row>(Bytes(answer.bytes).subspan(number * sizeof(Row)));
  }

  void send_vectors(std::uint32_t id, const std::vector<float>& values, std::uint32_t damage = 0) {
    std::vector<std::byte> bytes;
    for (const float value : values) {
      Row row;
      row.fill(value);
      append_head(bytes, row);
    }
    append_head(bytes, vectors_checksum(bytes) ^ damage);
    tell(kWriter, BagGradients{id, 0, {bytes}}, Lane::kBulk);
  }
  // Of the first row of each of so many blocks. Returns why it was refused.
  std::optional<Reason> step(std::uint32_t id, std::vector<VectorNumber> list,
                             std::uint32_t blocks = 1) {
    const Bytes bytes = std::as_bytes(std::span(list));
    std::vector<std::byte> buffer;
    Write write = write_of(++last_write, {kRegion, 0}, 0, bytes, 1, buffer);
    buffer.clear();
    for (std::uint32_t block = 0; block < blocks; ++block) {
      append_patch(buffer, block, 0, bytes,
                   patch_checksum({kRegion, block}, PatchOp::kStep, 0, bytes));
      write.heads.push_back({block, 1, shard_of(block),
                             static_cast<std::uint16_t>(sizeof(PatchHead) + bytes.size())});
    }
    write.op = PatchOp::kStep;
    write.stepping = {{.terms = {.columns = Row().size(), .rate = 1}, .bags = id}};
    write.patches = {buffer};
    refusal.reset();
    tell(kWriter, write, Lane::kBulk);
    run_for();
    return refusal;
  }

  std::vector<RoutedPiece> pieces;
  std::uint64_t last_write = 100;
};

TEST_F(Sums, EachRunOfPiecesIsOneVectorAndMakesNoSharer) {
  const Answer& answer = read(sums_of({{0, 1, 1}, {3}, {2, 900}}));
  EXPECT_THAT(answer.gaps, IsEmpty());
  EXPECT_TRUE(answer.is_complete() && answer.are_sums_right);
  EXPECT_THAT(row_in(answer, 0), Each(5));
  EXPECT_THAT(row_in(answer, 1), Each(8));
  EXPECT_THAT(row_in(answer, 2), Each(4));
  set(1, 0);
  set(900, 0);
  EXPECT_THAT(invalidations, IsEmpty());
}

TEST_F(Sums, ARowThatIsBeingWrittenIsLeftOut) {
  const RoutedPiece shared = piece_at(1);
  read(gather_of(kRegion, {&shared, 1}, session));
  set(1, 100);
  const Answer& answer = read(sums_of({{0, 1, 2}, {1}}));
  EXPECT_THAT(answer.gaps, ElementsAre(Key(1), Key(3)));
  EXPECT_TRUE(answer.is_complete() && answer.are_sums_right);
  EXPECT_THAT(row_in(answer, 0), Each(5));
}

TEST_F(Sums, ADamagedRowIsLeftOut) {
  for (const std::uint32_t block : {1U, 2U}) {  // The second has its sectors' sums.
    const BlockStore& store = server.store();
    store.frames().writable(store.find(shard_of(block), {kRegion, block})->frame)[5] ^=
        std::byte{1};
    const Answer& answer = read(sums_of({{0, 1, 2}}));
    EXPECT_EQ(answer.gaps.size(), block);
    EXPECT_THAT(row_in(answer, 0), Each(block == 1 ? 5 : 1));
  }
}

TEST_F(Sums, LongOnesComeInFragmentsOfLittleWork) {
  const std::vector sums(100, std::vector<std::uint32_t>(kMostSummedPieces, 1));
  const Answer& answer = read(sums_of(sums));
  EXPECT_TRUE(answer.is_complete() && answer.are_sums_right);
  EXPECT_GE(answer.fragments, pieces.size() / 1024);
}

TEST_F(Sums, AMalformedOneVoidsTheMessage) {
  const std::vector<std::function<void(Gather&)>> flaws{
      [&](Gather&) { pieces[0].offset = kJoinsSum; },
      [&](Gather&) { pieces[1].length += 4; },
      [&](Gather&) { pieces[1].offset += kBlockBytes; },
      [](Gather& gather) { gather.urgency = Urgency::kSingle; },
      [](Gather& gather) { gather.parts[0].summed_as = FF_INT32; },
      [](Gather& gather) { gather.parts[0].summed_as = 0; },
      [](Gather& gather) { gather.answer_bytes *= 2; },
      [&](Gather& gather) { gather = sums_of({std::vector(kMostSummedPieces + 1, 0U)}); }};
  for (const auto& flaw : flaws) {
    Gather gather = sums_of({{0, 1}});
    flaw(gather);
    const Answer& answer = read(gather);
    EXPECT_EQ(answer.gaps.size(), pieces.size());
    EXPECT_THAT(answer.gaps, Each(Pair(testing::_, Reason::kInvalid)));
  }
}

TEST_F(Sums, AStepsGradientIsTheSumOfItsVectors) {
  send_vectors(1, {1, 10, 100});
  EXPECT_EQ(step(1, {2, 0, 2}), std::nullopt);
  EXPECT_THAT(row_in(read(sums_of({{0}})), 0), Each(1 - 201));
}

TEST_F(Sums, AStepNeedsTheVeryVectorsThatItNames) {
  EXPECT_EQ(step(1, {0}), Reason::kRetry);
  send_vectors(1, {1});
  send_vectors(2, {1});
  EXPECT_EQ(step(1, {0}), Reason::kRetry);
  run_for(2 * Timing().lease_ns);
  EXPECT_EQ(step(2, {0}), Reason::kRetry);
  send_vectors(3, {1}, /*damage=*/1);
  EXPECT_EQ(step(3, {0}), Reason::kCorrupt);
}

TEST_F(Sums, AStepMayNotGrowWithoutBound) {
  send_vectors(1, {1, 2});
  EXPECT_EQ(step(1, {2}), Reason::kInvalid);
  EXPECT_EQ(step(1, std::vector<VectorNumber>(kMostRowVectors + 1)), Reason::kInvalid);
  EXPECT_EQ(step(1, {0}, kMaxWriteBytes / sizeof(Row)), Reason::kInvalid);
  EXPECT_THAT(row_in(read(sums_of({{0}})), 0), Each(1));
}

}  // namespace
}  // namespace ff
