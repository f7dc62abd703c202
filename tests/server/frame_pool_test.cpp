#include "server/frame_pool.h"

#include <gtest/gtest.h>

#include <algorithm>

namespace ff {
namespace {

constexpr FramePool::Id kFrames = 8192;

TEST(FramePool, GivesBackTheMemoryThatStaysUnused) {
  FramePool pool(kFrames, kBlockBytes, [] {});
  const auto take_all = [&] {
    while (pool.used() < kFrames) pool.writable(pool.take().value())[0] = std::byte{1};
  };
  // A page that the system has taken back reads as zeros.
  const auto count_kept = [&] {
    FramePool::Id kept = 0;
    for (FramePool::Id frame = 1; frame <= kFrames; ++frame) {
      kept += std::to_integer<FramePool::Id>(pool.at(frame)[0]);
    }
    return kept;
  };
  Nanos now = 0;
  const auto run_until = [&](Nanos end) {
    for (; now < end; now += kMillisecond) pool.give_back(now);
  };
  take_all();
  for (FramePool::Id frame = 2; frame <= kFrames; ++frame) pool.release(frame);
  run_until(5 * kSecond);
  EXPECT_EQ(count_kept(), kFrames);
  run_until(30 * kSecond);
  EXPECT_LT(count_kept(), kFrames / 4);
  EXPECT_EQ(pool.at(1)[0], std::byte{1});
  EXPECT_EQ(pool.next_due(), kNever);
  take_all();
  EXPECT_EQ(count_kept(), kFrames);
}

}  // namespace
}  // namespace ff
