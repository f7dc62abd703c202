#include "runtime/net/right_of_way.h"

#include <gtest/gtest.h>

namespace ff::net {
namespace {

TEST(RightOfWay, LastsForOneReadAndLeavesBulkWorkHalfTheTime) {
  constexpr Nanos kReadNs = 50 * kMicrosecond;
  RightOfWay way;
  EXPECT_FALSE(way.is_expected(kSecond));
  way.give(kReadNs, kSecond);
  EXPECT_TRUE(way.is_given(kSecond + kReadNs - 1));
  EXPECT_FALSE(way.is_given(kSecond + kReadNs));
  EXPECT_TRUE(way.is_expected(kSecond + kMillisecond));

  Nanos given_ns = 0;
  for (Nanos now = 2 * kSecond; now < 3 * kSecond; now += kMicrosecond) {
    if (now % (10 * kMicrosecond) == 0) way.give(kReadNs, now);
    given_ns += way.is_given(now) ? kMicrosecond : 0;
  }
  EXPECT_NEAR(static_cast<double>(given_ns) / kSecond, 0.5, 0.002);
}

}  // namespace
}  // namespace ff::net
