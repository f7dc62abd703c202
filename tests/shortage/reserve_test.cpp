// A daemon's reserve of memory, while the system maps no more. client/daemon_memory_test.cpp has
// the daemons themselves.
#include <gtest/gtest.h>

#include <cstring>
#include <vector>

#include "net/memory_reserve.h"
#include "shortage/shortage.h"

namespace ff::net {
namespace {

constexpr std::size_t kMiB = 1 << 20;

class ReserveTest : public testing::Test {
 protected:
  ReserveTest() { keep_memory_reserve(); }
  ~ReserveTest() override {
    for (void* each : drawn) EXPECT_TRUE(return_to_reserve(each));
  }

  static void* draw(std::size_t bytes) {
    return Shortage{0, true}.during([&] { return draw_on_reserve(bytes, 64); });
  }
  static bool is_short() { return Shortage{0, true}.during(is_short_of_memory); }
  void draw_until_short() {
    while (!is_short()) ASSERT_NE(drawn.emplace_back(draw(kMiB)), nullptr);
  }

  std::vector<void*> drawn;
};

TEST_F(ReserveTest, ServesOnWhileItIsShortAndRecoversWithWhatComesBack) {
  draw_until_short();
  void* more = draw(32 * kMiB);
  ASSERT_NE(more, nullptr);
  EXPECT_EQ(reinterpret_cast<std::uintptr_t>(more) % 64, 0);
  EXPECT_GE(size_in_reserve(more), 32 * kMiB);
  std::memset(more, 1, 32 * kMiB);
  EXPECT_TRUE(return_to_reserve(more));
  EXPECT_TRUE(is_short());
  EXPECT_TRUE(return_to_reserve(drawn.back()));
  drawn.pop_back();
  EXPECT_FALSE(is_short());
  EXPECT_FALSE(return_to_reserve(&drawn));
}

TEST_F(ReserveTest, IsWholeAgainOnceThereIsMoreThoughNothingComesBack) {
  draw_until_short();
  EXPECT_FALSE(is_short_of_memory());
  EXPECT_FALSE(is_short());
}

TEST_F(ReserveTest, OnlyALargeRefusableAllocationFails) {
  note_serving();
  draw_until_short();
  EXPECT_EQ(draw(60 * kMiB), nullptr);
  EXPECT_TRUE(wait_for_memory(60 * kMiB));
  const Refusable refusable;
  EXPECT_NE(drawn.emplace_back(draw(Refusable::kLargeBytes - 1)), nullptr);
  EXPECT_EQ(draw(Refusable::kLargeBytes), nullptr);
  EXPECT_FALSE(wait_for_memory(Refusable::kLargeBytes));
}

}  // namespace
}  // namespace ff::net
