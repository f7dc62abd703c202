#include <gtest/gtest.h>

#include "known_issue.h"
#include "server/lone_server.h"

namespace ff {
namespace {

constexpr RegionId kTable = 1;
constexpr RegionId kState = 2;

class SavedDebt : public testing::Test, protected LoneServer {
 protected:
  // Gives the state's first byte, which is 1 and is owed a 7, once the server has had its time.
  int state_after_loading(std::uint16_t state_block_bytes) {
    write({kState, 0}, 1);
    DebtHead head{
        .sequence = 1, .state = kState, .length = 4, .state_block_bytes = state_block_bytes};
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
    const BlockKey key{kState, 0};
    return std::to_integer<int>(server.store().copy_of(key, *server.store().find(0, key)).data[0]);
  }
};

TEST_F(SavedDebt, IsPaidWithoutAStep) { EXPECT_EQ(state_after_loading(kBlockBytes), 7); }

// That release didn't record the length of the state's blocks.
TEST_F(SavedDebt, SoIsOneOfRelease030) {
  const int state = state_after_loading(0);
  expect_known_issue([&] { EXPECT_EQ(state, 7); });
}

}  // namespace
}  // namespace ff
