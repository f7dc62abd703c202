#include <gtest/gtest.h>

#include "server/lone_server.h"

namespace ff {
namespace {

constexpr RegionId kTable = 1;
constexpr RegionId kState = 2;

class SavedDebt : public testing::Test, protected LoneServer {
 protected:
  // The state's blocks are short, so only their length shows that the debt is for the third.
  static constexpr std::uint16_t kStateBlockBytes = 1000;
  static constexpr BlockKey kOwed{kState, 2};

  // That block begins with a 1, and is owed a 7.
  void load(std::uint16_t state_block_bytes) {
    write(kOwed, 1);
    DebtHead head{.sequence = 1,
                  .state = kState,
                  .length = 4,
                  .state_block_bytes = state_block_bytes,
                  .offset = kBlockBytes + kStateBlockBytes};
    std::vector<std::uint8_t> debt(sizeof head + head.length, 7);
    std::memcpy(debt.data(), &head, sizeof head);
    head.crc = Debt{head, std::as_bytes(std::span(debt))}.checksum();
    std::memcpy(debt.data(), &head, sizeof head);
    const std::array<std::byte, kBlockBytes> rows{};
    EXPECT_TRUE(server.restore(0, {.key = {kTable, 0},
                                   .version = {1, 1},
                                   .crc = checksum({kTable, 0}, rows),
                                   .data = rows,
                                   .debts = debt}));
    tell(kWriter, update_to(lone_map(2, 2)));
    run_for(2 * kSecond);
    tell(kSharer, Renew{.map_epoch = 2, .node = 2});
  }
  std::optional<int> first_byte_read(BlockKey key) {
    const Answer& answer = read(gather_of(key.region, std::array{piece_at(key.block)}, session, 2));
    return answer.has(0) ? std::optional(std::to_integer<int>(answer.bytes[0])) : std::nullopt;
  }
};

TEST_F(SavedDebt, IsPaidWithoutAStep) {
  load(kStateBlockBytes);
  EXPECT_EQ(first_byte_read(kOwed), 7);
  EXPECT_TRUE(shapes_wanted.empty());
}

// That release didn't record the length of the state's blocks.
TEST_F(SavedDebt, OfRelease030WithholdsItsStateUntilItIsPaid) {
  load(0);
  EXPECT_EQ(first_byte_read(kOwed), std::nullopt);
  EXPECT_EQ(first_byte_read({kTable, 0}), 0);
  ASSERT_EQ(shapes_wanted, std::vector{kState});
  tell(kSharer, StateShape{kState, kBlockBytes + 1});
  run_for(kSecond / 4);
  EXPECT_EQ(first_byte_read(kOwed), std::nullopt);
  tell(kSharer, StateShape{kState, kStateBlockBytes});
  run_for();
  EXPECT_EQ(first_byte_read(kOwed), 7);
  EXPECT_EQ(first_byte_read({kState, 1}), 0);
}

}  // namespace
}  // namespace ff
