#include "link/rate_control.h"

#include <algorithm>
#include <cmath>
#include <span>

#include "base/invariant.h"

namespace ff {
namespace {

constexpr double kLeastToleranceNs = 6 * kMicrosecond;
constexpr double kSpreadsTolerated = 2.5;
constexpr double kNoiseSamples = 64;
constexpr Nanos kLongestSampleNs = 10 * kMillisecond;  // A longer gap between two was idle.
constexpr Nanos kCalmGapNs = 250 * kMicrosecond;

// A queue is believed from this many late samples if it grows, and from the most if it stands. One
// at a new rate must also be twice as long, and show on the demand lane.
constexpr std::size_t kLateSamples = 4;
constexpr std::size_t kMostLateSamples = 12;
constexpr Nanos kLeastQueueNs = 18 * kMicrosecond;
constexpr Nanos kLeastNewQueueNs = 200 * kMicrosecond;
constexpr double kAlike = 1.3;  // Two rates within this factor are taken for one.
// A stall can pass for a very slow path. These bound what that mistake costs.
constexpr double kDeepestCut = 0.25;
constexpr double kStallMemoryNs = kSecond;
constexpr double kLeastBytesPerNs = 1e-3;

constexpr double kHeldPart = 0.965;
// Where one block outlasts two round trips, any queue at all makes a read late.
constexpr double kNarrowHeldPart = 0.95;
constexpr double kNarrowFirstGain = 0.4;  // So the try had best be brief.
constexpr double kFirstGain = 0.15;
constexpr double kFalseProof = 1.06;
constexpr double kLargestBurstBytes = 512 << 10;
constexpr double kMostGain = 0.5;
// In tolerances. A try queues for about five, and each that does makes the next hold longer.
constexpr Nanos kFirstHold = 40;
constexpr Nanos kLongestHold = 1600;
constexpr Nanos kHoldGrowth = 10;
constexpr Nanos kLongestHoldNs = 800 * kMillisecond;
constexpr Nanos kHoldsToForget = 8;
constexpr Nanos kLongestPauseNs = 100 * kMillisecond;

bool are_alike(double rate, double other) { return rate < kAlike * other && other < kAlike * rate; }

const PathSample& least_late(std::span<const PathSample> samples) {
  return *std::ranges::min_element(samples, {}, &PathSample::lag_ns);
}

}  // namespace

RateControl::RateControl(double ceiling_bytes_per_ns, bool starts_slowly)
    : ceiling_(ceiling_bytes_per_ns), limit_(ceiling_), starts_slowly_(starts_slowly) {}

// On a short and fast path, too high a start is mended within milliseconds.
void RateControl::start(const PathSample& first) {
  round_trip_ns_ = static_cast<double>(first.idle_round_trip_ns);
  if (!starts_slowly_ || tolerance_ns() <= 2 * kLeastQueueNs) return;
  found_queue(ceiling_ * kDeepestCut);
  calm_ns_ = hold_ns_;
}

// Blocks themselves make a sample wait, whatever the load.
Nanos RateControl::tolerance_ns() const {
  const double spreads_ns = kSpreadsTolerated * spread_ns_;
  return static_cast<Nanos>(
      std::max({kLeastToleranceNs, spreads_ns + std::min(usual_lag_ns_, spreads_ns),
                round_trip_ns_ / 8, kWireBlockBytes / limit_}));
}

Nanos RateControl::sample_gap_ns() const {
  const Nanos gap_ns = tolerance_ns() / 3;
  return is_limiting() && calm_ns_ + 2 * kCalmGapNs >= hold_ns_ ? gap_ns
                                                                : std::max(gap_ns, kCalmGapNs);
}

void RateControl::add(const PathSample& sample, double sent_bytes, Nanos now) {
  // One that was overtaken tells only of its own peer.
  if (sample.sent_at <= last_.sent_at || sample.sent_at < paused_until_) return;
  if (round_trip_ns_ == 0) {
    start(sample);
  } else if (last_.sent_at >= paused_until_) {
    learn_noise(sample);
    const Nanos busy_ns = std::min(sample.sent_at - last_.sent_at, kLongestSampleNs);
    calm_ns_ += busy_ns;
    stall_ns_ *= 1 - static_cast<double>(busy_ns) / kStallMemoryNs;
  }
  last_ = sample;
  floor_ns_ = std::min(floor_ns_, sample.lag_ns);
  if (sample.lag_ns - floor_ns_ <= tolerance_ns()) {
    on_prompt(sample);
  } else {
    on_late(sample, sent_bytes, now);
  }
  set_limit();
  FF_ASSERT(limit_ > 0 && limit_ <= ceiling_);
}

// Noise makes the lag fall as much as it rises. A growing queue makes it only rise, so only the
// falls count.
void RateControl::learn_noise(const PathSample& sample) {
  samples_ = std::min(samples_ + 1, kNoiseSamples);
  const auto follow = [&](double& mean_ns, Nanos ns) {
    mean_ns += (static_cast<double>(ns) - mean_ns) / samples_;
  };
  const Nanos most_ns = tolerance_ns();
  follow(round_trip_ns_, sample.idle_round_trip_ns);
  follow(usual_lag_ns_, std::min(sample.lag_ns, most_ns));
  follow(spread_ns_, 2 * std::clamp<Nanos>(last_.lag_ns - sample.lag_ns, 0, most_ns));
}

void RateControl::on_prompt(const PathSample& sample) {
  late_.clear();
  if (!has_paused_) stall_ns_ = std::max(stall_ns_, static_cast<double>(peak_ns_));
  peak_ns_ = witnessed_ns_ = 0;
  has_paused_ = false;
  if (found_ == 0) return;
  const double bytes = sample.bytes - exceeds_from_.bytes;
  const auto period_ns = static_cast<double>(sample.sent_at - exceeds_from_.sent_at);
  const double excess_bytes = bytes - carried_ * period_ns;
  if (!is_trying() || excess_bytes < -0.5 * kWireBurstBytes) {
    exceeds_from_ = sample;
  } else if (excess_bytes > burst_bytes_ + 4 * carried_ * static_cast<double>(tolerance_ns())) {
    // That is more than a burst or the noise could hide.
    carried_ = std::min(bytes / period_ns, limit_);
    gain_ = std::min(2 * gain_, kMostGain);
    exceeds_from_ = sample;
  }
  if (calm_ns_ > kHoldsToForget * hold_ns_) {
    found_ = 0;
    burst_bytes_ = kWireBurstBytes;
  }
}

void RateControl::on_late(const PathSample& sample, double sent_bytes, Nanos now) {
  if (late_.size() == kMostLateSamples) late_.erase(late_.begin());
  late_.push_back(sample);
  peak_ns_ = std::max(peak_ns_, sample.lag_ns);
  const Nanos long_ns = std::max(2 * tolerance_ns(), kLeastNewQueueNs);
  const auto is_short = [&](const PathSample& each) { return each.lag_ns - floor_ns_ <= long_ns; };
  const std::span long_run(std::find_if(late_.rbegin(), late_.rend(), is_short).base(),
                           late_.end());
  const bool is_long = long_run.size() >= kLateSamples && 2 * witnessed_ns_ > long_ns;
  const std::span run = is_long ? long_run : std::span(late_);
  if (run.size() < kLateSamples) return;

  // The lesser of two at each end, in case one was held up on its own.
  const PathSample& from = least_late(run.first(2));
  const PathSample& to = least_late(run.last(2));
  const Nanos apart_ns = to.sent_at + to.lag_ns - from.sent_at - from.lag_ns;
  const double served = (to.bytes - from.bytes) / static_cast<double>(std::max<Nanos>(apart_ns, 1));
  if (served <= 0 || served > kAlike * limit_) {  // A stall, which is clearing by itself.
    late_.erase(late_.begin());
    return;
  }
  const bool has_grown = 2 * (to.lag_ns - from.lag_ns) > tolerance_ns();
  const bool has_stood = run.size() == kMostLateSamples;
  const bool holds_own_bytes = served * static_cast<double>(to.lag_ns) >= 2 * kWireBlockBytes;
  const bool is_new = is_long && holds_own_bytes && (has_grown || has_stood);
  const bool is_expected = found_ > 0 && ((has_grown && is_trying()) || has_stood) &&
                           served * kAlike > found_ &&
                           (is_limiting() || are_alike(ceiling_, found_));
  if (!is_expected && !is_new) return;
  // On starved hosts, stalls pass for queues often enough to wear any limit down. But they also
  // clear by themselves, while the queue of a path that is far too slow outgrows them.
  const bool is_deep =
      std::min(served, limit_) < kDeepestCut * ceiling_ && limit_ < 2 * kDeepestCut * ceiling_;
  if (is_deep && !(is_expected && is_trying()) && static_cast<double>(to.lag_ns) < stall_ns_)
    return;

  const double rate = std::max(served, kLeastBytesPerNs);
  const auto drained_at =
      to.sent_at + to.lag_ns + static_cast<Nanos>((sent_bytes - to.bytes) / rate);
  // A wrong rate must not make a pause much longer than the queue that was seen. The burst then
  // fills again, for demand.
  const Nanos pause_ns = std::clamp<Nanos>(drained_at - now, 0, 2 * sample.lag_ns) +
                         static_cast<Nanos>(kWireBurstBytes / std::max(rate, kDeepestCut * limit_));
  paused_until_ = now + std::min(pause_ns, kLongestPauseNs);
  pause_ends_by_ = std::min(now + 3 * (paused_until_ - now), now + kLongestPauseNs);
  // Lag that two pauses have not removed is not its own.
  if (std::exchange(has_paused_, true)) floor_ns_ = kNever;
  witnessed_ns_ = 0;
  late_.clear();
  found_queue(std::min(ceiling_, std::max(rate, kDeepestCut * limit_)));
}

void RateControl::found_queue(double served) {
  if (found_ == 0 || !are_alike(served, found_)) {
    found_ = limit_ = served;
    hold_ns_ = kFirstHold * tolerance_ns();
    calm_ns_ = 0;
  } else if (is_trying()) {
    // If the path carried more only for a while, its burst is larger than was thought.
    if (carried_ > kFalseProof * std::max(served, found_)) {
      burst_bytes_ = std::min(2 * burst_bytes_, kLargestBurstBytes);
    }
    // Too high a rate keeps a queue through the hold, so it rises fast only with proof.
    // A narrow path's wider margin covers that.
    const bool is_risky = served > found_ && !is_narrow();
    found_ += (served - found_) * (carried_ > found_ ? 0.5 : is_risky ? 0.125 : 0.25);
    hold_ns_ = std::min(kHoldGrowth * hold_ns_, longest_hold_ns());
    calm_ns_ = 0;
  } else if (served > limit_) {
    found_ += (served - found_) / 4;  // What a stall left behind, and a good measure.
  } else {
    // The hold was too fast. It still ends on time, so that noise can't wear it down for good.
    found_ = (limit_ + served) / 2;
  }
  carried_ = found_;
  gain_ = is_narrow() ? kNarrowFirstGain : kFirstGain;
}

// The longer a try's queue is beside the round trip, the more reads it makes late.
Nanos RateControl::longest_hold_ns() const {
  const auto queue_ns = static_cast<double>(std::max(tolerance_ns(), kLeastQueueNs));
  const double hold_ns = kLongestHold * (queue_ns + round_trip_ns_ / 8) *
                         std::max(1.0, queue_ns / (round_trip_ns_ + 1));
  return static_cast<Nanos>(std::min<double>(hold_ns, kLongestHoldNs));
}

void RateControl::set_limit() {
  const double wanted =
      is_trying() ? carried_ * (1 + gain_) : (is_narrow() ? kNarrowHeldPart : kHeldPart) * found_;
  limit_ = found_ == 0 ? ceiling_ : std::min(ceiling_, wanted);
}

}  // namespace ff
