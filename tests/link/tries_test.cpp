// How RateControl tries for more on a hop that it has found to be slow.
#include <gtest/gtest.h>

#include <algorithm>

#include "link/rate_control.h"

namespace ff {
namespace {

class Tries : public testing::Test {
 protected:
  static constexpr double kSlow = 0.4;
  static constexpr Nanos kStepNs = 100 * kMicrosecond;

  Tries() {
    run_for(10 * kMillisecond, 1);
    while (control_.limit() == 0) step(kSlow);
  }

  // Sends at the limit, through a hop with the usual burst. The sample comes `noise_ns` late.
  void step(double served, Nanos noise_ns = 0) {
    const double sent = now_ < control_.paused_until() ? 0 : control_.bytes_per_ns() * kStepNs;
    now_ += kStepNs;
    bytes_ += sent;
    level_ = std::max(level_ + sent - served * kStepNs, 0.0);
    if (sent == 0) return;
    const auto lag_ns = static_cast<Nanos>(std::max(level_ - kWireBurstBytes, 0.0) / served);
    control_.witness(lag_ns);
    control_.add({now_, bytes_, lag_ns + noise_ns, 50 * kMicrosecond}, bytes_, now_);
  }
  // Returns how many tries began.
  int run_for(Nanos period, double served) {
    int tries = 0;
    for (const Nanos end = now_ + period; now_ < end;) {
      const bool was_trying = control_.is_trying();
      step(served);
      tries += control_.is_trying() && !was_trying ? 1 : 0;
    }
    return tries;
  }

  RateControl control_{1};
  Nanos now_ = kSecond;
  double bytes_ = 0;
  double level_ = 0;
};

TEST_F(Tries, GrowRarerWhileTheHopLastsAndStillFindItGone) {
  EXPECT_GE(run_for(kSecond, kSlow), 2);
  run_for(5 * kSecond, kSlow);
  EXPECT_LE(run_for(4 * kSecond, kSlow), 6);
  run_for(kSecond, 1);
  EXPECT_EQ(control_.limit(), 0);
}

// Lag that grows slowly suggests a hop nearly as fast as the try.
TEST_F(Tries, ThatNoiseEndsEarlyLeaveTheLimitUnderTheHopsRate) {
  while (!control_.is_trying()) step(kSlow);
  for (const Nanos noise_us : {20, 23, 26}) step(kSlow, noise_us * kMicrosecond);
  ASSERT_FALSE(control_.is_trying());
  EXPECT_LT(control_.limit(), kSlow);
}

}  // namespace
}  // namespace ff
