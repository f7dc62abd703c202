#include "agent_daemon/request_buffer_pool.h"

#include <gtest/gtest.h>

namespace ff {
namespace {

TEST(RequestBufferPool, ChargesForWhatTheRequestBuffersHoldAndEmptiesThoseThatAreNoLongerUsed) {
  constexpr std::uint64_t kRequestBufferBlocks = kRequestRoomBytes / kBlockBytes;
  Allowance buffers(2 * kRequestBufferBlocks, 1);
  Allowance caches(0, 1);
  Charge charge(buffers, caches, 1);
  RequestBufferPool keeper({}, charge, [](std::uint32_t /*io_worker*/) {});
  RequestBuffers& request_buffers = keeper.request_buffers().request_buffers;
  const auto fill_another = [&] {
    request_buffers[request_buffers.take(1)].room.fill(std::byte{1});
  };
  for (int count = 0; count < 4; ++count) fill_another();
  EXPECT_TRUE(keeper.request_buffers().has_room());
  EXPECT_EQ(buffers.held(1), 4 * kRequestBufferBlocks - Charge::kFreeBlocks);
  fill_another();
  EXPECT_FALSE(keeper.request_buffers().has_room());

  for (std::uint32_t request_buffer = 1; request_buffer < 5; ++request_buffer)
    request_buffers.give_back(request_buffer, 1);
  ++request_buffers[1].posts;
  keeper.sweep();
  EXPECT_EQ(buffers.held(1), 0);
  EXPECT_TRUE(keeper.request_buffers().has_room());
  EXPECT_EQ(request_buffers[0].room.back(), std::byte{1}) << "it has an owner";
  EXPECT_EQ(request_buffers[1].room.back(), std::byte{1}) << "it was lately used";
  EXPECT_EQ(request_buffers.take(1, 2), 2);
}

}  // namespace
}  // namespace ff
