#include <gtest/gtest.h>

#include "server/lone_server.h"

namespace ff {
namespace {

constexpr RegionId kCutTable = 1;
constexpr RegionId kCutState = 2;
constexpr RegionId kCopy = 3;

class Cutting : public testing::Test, protected LoneServer {
 protected:
  void order(CutStep step, CutId id = 1, TenantId tenant = 0) {
    const RegionInfo copy{.id = kCopy, .size_bytes = 2 * kBlockBytes, .hashed_shards = 1};
    tell(kWriter, Cut{.id = id,
                      .step = step,
                      .turn = ++turns_[id],
                      .map_epoch = 1,
                      .shards = {0},
                      .marked = {kCutTable, kCutState},
                      .tenant = tenant,
                      .copies = {{kCutState, copy}}});
    run_for();
  }
  Bytes copied(std::uint32_t number) {
    const BlockKey key{kCopy, number};
    const BlockCopy block = server.store().copy_of(key, *server.store().find(0, key));
    EXPECT_EQ(block.crc, checksum(key, block.data));
    return block.data;
  }

 private:
  std::map<CutId, std::uint32_t> turns_;
};

TEST_F(Cutting, CopiesABlockAsItWasAtTheLastMark) {
  write({kCutState, 0}, 1);
  order(CutStep::kMark);
  write({kCutState, 0}, 2);
  order(CutStep::kMark);
  write({kCutState, 0}, 3);
  write({kCutState, 1}, 3);
  order(CutStep::kCopy);
  EXPECT_EQ(copied(0)[0], std::byte{2});
  EXPECT_EQ(copied(1)[0], std::byte{0});
}

TEST_F(Cutting, ManyMarksKeepNoMoreThanTheFreeRoomAndTheirTenantAloneLosesSome) {
  constexpr std::uint32_t kBlocks = 64;
  for (std::uint32_t block = 0; block < kBlocks; ++block) write({kCutState, block}, 1);
  order(CutStep::kMark, 1, /*tenant=*/1);
  for (CutId cut = 2; cut < 20; ++cut) order(CutStep::kMark, cut, /*tenant=*/2);
  for (std::uint32_t block = 0; block < kBlocks; ++block) write({kCutState, block}, 2);
  std::uint64_t kept = 0;
  auto& marks = const_cast<BlockStore&>(server.store()).marks();
  for (CutId cut = 1; cut < 20; ++cut) kept += marks.at(kCutState, cut).undos.size();
  EXPECT_LE(kept, server.store().room());
  order(CutStep::kCopy, 1, /*tenant=*/1);
  EXPECT_EQ(copied(1)[0], std::byte{1});
}

class Sharing : public Cutting {
 protected:
  Sharing() {
    write({kCutState, 0}, 1);
    read_row(kCutState);
    order(CutStep::kMark);
    order(CutStep::kCopy);
  }
  const Block& block_of(RegionId region) { return *server.store().find(0, {region, 0}); }
  void read_row(RegionId region) {
    const Answer& answer = read(gather_of(region, std::array{piece_at(0, 0, 256)}, /*session=*/0));
    EXPECT_TRUE(answer.has(0) && answer.are_sums_right);
  }
};

TEST_F(Sharing, EndsWithAWriteOfTheSourceWhichKeepsItsSums) {
  EXPECT_EQ(block_of(kCopy).frame, block_of(kCutState).frame);
  write({kCutState, 0}, 2, 128, 8);
  EXPECT_EQ(copied(0)[128], std::byte{1});
  EXPECT_TRUE(block_of(kCutState).has_sums());
  read_row(kCutState);
  EXPECT_EQ(server.store().frames().used(), server.store().size());
}

TEST_F(Sharing, EndsWithAWriteOfTheCopy) {
  write({kCopy, 0}, 2, 0, 8);
  EXPECT_EQ(copied(0)[8], std::byte{1});
  EXPECT_EQ(server.store().frames().at(block_of(kCutState).frame)[0], std::byte{1});
}

TEST_F(Sharing, EndsOnceRowsOfTheCopyAreRead) {
  read_row(kCopy);
  read_row(kCutState);
  run_for(100 * kMillisecond);
  EXPECT_NE(block_of(kCopy).frame, block_of(kCutState).frame);
  EXPECT_TRUE(block_of(kCopy).has_sums());
  read_row(kCopy);
}

TEST_F(Sharing, OutlastsTheSource) {
  tell(kWriter, Deletions{.runs = {kCutState, kCutState + 1}});
  run_for();
  ASSERT_EQ(server.store().find(0, {kCutState, 0}), nullptr);
  for (int round = 0; round < 600; ++round) {  // Each takes a frame, so all that are free are used.
    write({kCutTable, 0}, 2);
    block_of(kCutTable).is_lent = true;
  }
  EXPECT_EQ(copied(0)[0], std::byte{1});
}

TEST_F(Sharing, IsRefusedToAProgram) {
  const FrameShare share{.source = kCutState, .frame = block_of(kCutState).frame};
  std::vector<std::byte> buffer;
  tell(kWriter, write_of(9, {kCutTable, 0}, FrameShare::kOffset,
                         std::as_bytes(std::span(&share, 1)), 1, buffer));
  run_for();
  EXPECT_FALSE(block_of(kCutTable).written());
}

TEST_F(Cutting, GivesTheCopyOfAStateWhatAFailedStepOwedIt) {
  write({kCutState, 0}, 1);
  DebtHead head{.sequence = 1, .state = kCutState, .length = 4, .offset = kBlockBytes - 2};
  std::vector<std::uint8_t> debt(sizeof head + head.length, 7);
  std::memcpy(debt.data(), &head, sizeof head);
  head.crc = Debt{head, std::as_bytes(std::span(debt))}.checksum();
  std::memcpy(debt.data(), &head, sizeof head);
  const std::array<std::byte, kBlockBytes> rows{};
  ASSERT_TRUE(server.restore(0, {.key = {kCutTable, 0},
                                 .version = {1, 1},
                                 .crc = checksum({kCutTable, 0}, rows),
                                 .data = rows,
                                 .debts = debt}));
  order(CutStep::kMark);
  order(CutStep::kCopy);
  EXPECT_EQ(std::ranges::count(copied(0).first(kBlockBytes - 2), std::byte{1}), kBlockBytes - 2);
  EXPECT_EQ(std::ranges::count(copied(0).last(2), std::byte{7}), 2);
  EXPECT_EQ(std::ranges::count(copied(1).first(2), std::byte{7}), 2);
  EXPECT_EQ(std::ranges::count(copied(1), std::byte{0}), kBlockBytes - 2);
}

}  // namespace
}  // namespace ff
