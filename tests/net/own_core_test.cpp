#include "base/own_core.h"

#include <gtest/gtest.h>

#include <thread>

#include "base/parallel.h"

namespace ff {
namespace {

TEST(OwnCore, IsNotGivenToASecondThreadUntilItIsReleased) {
  const std::size_t cores = usable_cores();
  OwnCore first;
  first.want(true);
  if (!first.is_held()) GTEST_SKIP() << "other programs hold every core";
  EXPECT_EQ(usable_cores(), 1);
  std::jthread([] {  // It inherits that one core.
    OwnCore second;
    second.want(true);
    EXPECT_FALSE(second.is_held());
  })
      .join();
  first.want(false);
  EXPECT_EQ(usable_cores(), cores);
}

}  // namespace
}  // namespace ff
