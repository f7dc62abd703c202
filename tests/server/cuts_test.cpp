#include <gtest/gtest.h>

#include "server/lone_server.h"

namespace ff {
namespace {

constexpr RegionId kCutTable = 1;
constexpr RegionId kCutState = 2;
constexpr RegionId kCopy = 3;

class Cutting : public testing::Test, protected LoneServer {
 protected:
  void order(CutStep step) {
    const RegionInfo copy{.id = kCopy, .size_bytes = 2 * kBlockBytes, .hashed_shards = 1};
    tell(kWriter, Cut{.id = 1,
                      .step = step,
                      .turn = ++turn_,
                      .map_epoch = 1,
                      .shards = {0},
                      .marked = {kCutTable, kCutState},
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
  std::uint32_t turn_ = 0;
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
