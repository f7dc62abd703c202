// Which delays a node takes for a slow hop. A mistake costs its tenants their shares.
#include "link/admission/arrivals.h"

#include <gtest/gtest.h>

namespace ff {
namespace {

// Several jobs' prefetches come at 4 Gb/s, first promptly and then up to 8 ms late.
double limit_after_growing_lag(Nanos waited_ns, bool is_on_the_path) {
  constexpr Nanos kGapNs = 2 * kWireBlockBytes;
  Pacer pacer(25);
  Arrivals arrivals;
  for (Nanos now = kSecond - 10 * kMillisecond; now < kSecond + 20 * kMillisecond; now += kGapNs) {
    const Nanos lag_ns = std::max<Nanos>(now - kSecond, 0) * 2 / 5;
    arrivals.add({.round_trip_ns = 50 * kMicrosecond + waited_ns + lag_ns,
                  .waited_ns = waited_ns,
                  .server = 0,
                  .path_lag_ns = is_on_the_path ? lag_ns : 0},
                 /*is_shared=*/true, pacer, now);
    if (pacer.control().limit() > 0) break;
  }
  return pacer.control().limit();
}

TEST(Arrivals, ShowAQueueOnThePath) { EXPECT_GT(limit_after_growing_lag(0, true), 0); }

TEST(Arrivals, ThatWaitedForAThreadSetNoLimit) { EXPECT_EQ(limit_after_growing_lag(0, false), 0); }

TEST(Arrivals, ThatWaitedLongerAtTheirServerSetNoLimit) {
  EXPECT_EQ(limit_after_growing_lag(30 * kMillisecond, true), 0);
}

}  // namespace
}  // namespace ff
