#include "agent_daemon/desk_keeper.h"

#include <gtest/gtest.h>

namespace ff {
namespace {

TEST(DeskKeeper, ChargesForWhatTheDesksHoldAndEmptiesThoseThatAreNoLongerUsed) {
  constexpr std::uint64_t kDeskBlocks = kDeskRoomBytes / kBlockBytes;
  Allowance buffers(2 * kDeskBlocks, 1);
  Allowance caches(0, 1);
  Charge charge(buffers, caches, 1);
  DeskKeeper keeper({}, charge, [](std::uint32_t /*courier*/) {});
  Desks& desks = keeper.desks().desks;
  const auto fill_another = [&] { desks[desks.take(1)].room.fill(std::byte{1}); };
  for (int count = 0; count < 4; ++count) fill_another();
  EXPECT_TRUE(keeper.desks().has_room());
  EXPECT_EQ(buffers.held(1), 4 * kDeskBlocks - Charge::kFreeBlocks);
  fill_another();
  EXPECT_FALSE(keeper.desks().has_room());

  for (std::uint32_t desk = 1; desk < 5; ++desk) desks.give_back(desk, 1);
  ++desks[1].posts;
  keeper.sweep();
  EXPECT_EQ(buffers.held(1), 0);
  EXPECT_TRUE(keeper.desks().has_room());
  EXPECT_EQ(desks[0].room.back(), std::byte{1}) << "it has an owner";
  EXPECT_EQ(desks[1].room.back(), std::byte{1}) << "it was lately used";
  EXPECT_EQ(desks.take(1, 2), 2);
}

}  // namespace
}  // namespace ff
