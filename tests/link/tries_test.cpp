// How RateControl tries for more on a hop that it has found to be slow.
#include <gtest/gtest.h>

#include <algorithm>
#include <deque>
#include <random>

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

TEST_F(Tries, ThatMeetASharpDropFollowItAtOnce) {
  while (!control_.is_trying()) step(kSlow);
  // These are all on their way before the first is answered. Three show the try's own queue.
  constexpr Nanos kSamples = 10;
  const double sent = control_.bytes_per_ns() * kStepNs;
  for (Nanos sample = 1; sample <= kSamples; ++sample) {
    const Nanos lag_ns = sample * kStepNs / 7 + 2 * std::max<Nanos>(sample - 3, 0) * kStepNs;
    control_.add({now_ + sample * kStepNs, bytes_ + static_cast<double>(sample) * sent, lag_ns,
                  50 * kMicrosecond},
                 bytes_ + kSamples * sent, now_ + (kSamples + 3 * sample) * kStepNs);
  }
  EXPECT_LT(control_.limit(), sent / kStepNs / 2);
}

// A third of 25 Gb/s. Late threads add to a sample's lag, and what is taken off for them may be too
// much. Returns the part of the time, after the first queue, in which a read would wait 100 us.
double queued_part(std::uint64_t seed) {
  constexpr double kServed = 1.04;
  constexpr Nanos kTickNs = 10 * kMicrosecond;
  RateControl control(3 * kServed);
  std::mt19937_64 random(seed);
  const auto noise_ns = [&] { return std::exponential_distribution<>(1 / 12e3)(random); };
  std::deque<PathSample> asked;
  double level = 0;
  double bytes = 0;
  Nanos queued_ns = 0;
  for (Nanos now = kSecond, next_at = 0; now < 8 * kSecond; now += kTickNs) {
    for (; !asked.empty() && asked[0].sent_at + asked[0].lag_ns + 80 * kMicrosecond <= now;
         asked.pop_front()) {
      control.witness(asked[0].lag_ns);
      control.add(asked[0], bytes, now);
    }
    level = std::max(level - kServed * kTickNs, 0.0);
    const double lag_ns = std::max(level - kWireBurstBytes, 0.0) / kServed;
    if (now > 2 * kSecond && lag_ns > 100 * kMicrosecond) queued_ns += kTickNs;
    if (now < control.paused_until()) continue;
    if (now >= next_at) {
      next_at = now + control.sample_gap_ns();
      const double excused_ns = random() % 3 == 0 ? 3 * noise_ns() : 0;
      const auto seen_ns = static_cast<Nanos>(std::max(lag_ns + noise_ns() - excused_ns, 0.0));
      asked.push_back({now, bytes, seen_ns, 40 * kMicrosecond});
    }
    level += control.bytes_per_ns() * kTickNs;
    bytes += control.bytes_per_ns() * kTickNs;
  }
  EXPECT_GT(bytes, 0.9 * kServed * 7 * kSecond);
  return static_cast<double>(queued_ns) / (6 * kSecond);
}

TEST(NoisyTries, LeaveNoQueueStanding) {
  for (std::uint64_t seed = 1; seed <= 20; ++seed) EXPECT_LT(queued_part(seed), 0.005) << seed;
}

}  // namespace
}  // namespace ff
