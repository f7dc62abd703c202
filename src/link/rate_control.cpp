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
constexpr Nanos kHiccupNs = kMillisecond;  // A thread's.

// A queue is believed from this many late samples if it grows, and from the most if it stands.
// One at a new rate must also be twice as long, and show on the demand lane.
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
constexpr double kLeastGain = 0.15;
constexpr double kMostGain = 0.4;
constexpr double kTrialWeight = 0.25;  // Of one try's measure of a rate that is known.
constexpr double kTrialCut = 0.88;
constexpr Nanos kLongestTrialQueue = 8;  // In tolerances.
constexpr double kLargestBurstBytes = 512 << 10;
constexpr double kHopGoneBytes = 4 * kLargestBurstBytes;  // Beyond its rate.
constexpr double kCheapRefillNs = 100 * kMicrosecond;
// In tolerances. A try queues for about three. A new rate may be a mistake, so it is soon tried.
constexpr Nanos kFirstHold = 40;
constexpr Nanos kLaterHold = 1600;
// Each try makes reads late, and a hop that has lasted will probably last.
constexpr Nanos kHoldsPerAge = 8;
constexpr double kUsualHoldNs = 800 * kMillisecond;
constexpr double kNarrowHoldNs = 1100 * kMillisecond;  // There a try makes reads late for longest.
constexpr double kLongestHoldNs = 3 * kSecond;
constexpr Nanos kHoldsToForget = 8;
constexpr Nanos kWaryNs = 10 * kSecond;
constexpr Nanos kWarySlackNs = 200 * kMicrosecond;
constexpr Nanos kLongestPauseNs = 100 * kMillisecond;

bool are_alike(double rate, double other) { return rate < kAlike * other && other < kAlike * rate; }

// A run of samples that crossed one queue. Noise only ever delays them, so the truest are the
// earliest for their bytes, one near each end.
struct Train {
  explicit Train(std::span<const PathSample> run) : from(run.front()), to(run.back()) {
    const std::size_t ends = (run.size() + 2) / 3;
    for (int pass = 0; pass < 2; ++pass) {
      const auto delay_ns = [ns_per_byte = 1 / served()](const PathSample& each) {
        return static_cast<double>(each.sent_at + each.lag_ns) - each.bytes * ns_per_byte;
      };
      from = std::ranges::min(run.first(ends), {}, delay_ns);
      to = std::ranges::min(run.last(ends), {}, delay_ns);
    }
  }
  // As they left the queue.
  [[nodiscard]] Nanos apart_ns() const {
    return to.sent_at + to.lag_ns - from.sent_at - from.lag_ns;
  }
  [[nodiscard]] double served() const {
    return std::max((to.bytes - from.bytes) / std::max(static_cast<double>(apart_ns()), 1.0),
                    kLeastBytesPerNs);
  }

  // Faster than it was filled, as after a stall.
  [[nodiscard]] bool is_clearing() const {
    return kAlike * static_cast<double>(apart_ns()) <
           static_cast<double>(to.sent_at - from.sent_at);
  }

  PathSample from;
  PathSample to;
};

}  // namespace

// Blocks themselves make a sample wait, whatever the load.
Nanos RateControl::tolerance_ns() const {
  const double spreads_ns = kSpreadsTolerated * spread_ns_;
  return static_cast<Nanos>(
      std::max({kLeastToleranceNs, spreads_ns + std::min(usual_lag_ns_, spreads_ns),
                round_trip_ns_ / 8, kWireBlockBytes / limit_}));
}

Nanos RateControl::long_lag_ns() const { return std::max(2 * tolerance_ns(), kLeastNewQueueNs); }

// If a path drops to a third, three times this stands in its queue. So much noise earns little
// more.
Nanos RateControl::slack_ns() const {
  const Nanos noise_ns = tolerance_ns();
  return std::clamp(noise_ns * 5 / 2, is_wary() ? kWarySlackNs : kHiccupNs,
                    3 * kHiccupNs + noise_ns / 2);
}

bool RateControl::is_wary() const { return former_.rate > 0 && limit_ > 2 * former_.rate; }

Nanos RateControl::sample_gap_ns() const {
  const Nanos tried_ns = hop_.calm_ns - hop_.hold_ns;
  const bool is_watching = hop_.rate > 0 && tried_ns >= -2 * kCalmGapNs &&
                           (is_limiting() || tried_ns < kFirstHold * tolerance_ns());
  return std::max(tolerance_ns() / 3, is_watching ? 0 : is_wary() ? kWarySlackNs / 4 : kCalmGapNs);
}

void RateControl::add(const PathSample& sample, double sent_bytes, Nanos now) {
  if (sample.sent_at <= last_.sent_at) return;  // Overtaken, so it tells only of its own peer.
  const bool is_in_queue = sample.sent_at <= queue_.believed_at;
  if (!is_in_queue && sample.sent_at < paused_until_) return;
  if (round_trip_ns_ == 0) {
    round_trip_ns_ = static_cast<double>(sample.idle_round_trip_ns);
  } else if (last_.sent_at >= paused_until_) {
    learn_noise(sample);
    pass_time(sample);
  }
  if (!is_in_queue && last_.sent_at <= queue_.believed_at) late_.clear();
  late_.push_back(sample);
  if (!is_in_queue) judge(now);
  if (sample.sent_at <= queue_.believed_at) measure_queue(sent_bytes, now);
  last_ = sample;
  limit_ = limit_of(hop_);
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
  // The first answers come from cold threads, and would be long remembered.
  round_trip_ns_ = std::min(round_trip_ns_, 4 * static_cast<double>(sample.idle_round_trip_ns));
  follow(usual_lag_ns_, std::min(sample.lag_ns, most_ns));
  follow(spread_ns_, 2 * std::clamp<Nanos>(last_.lag_ns - sample.lag_ns, 0, most_ns));
}

void RateControl::pass_time(const PathSample& sample) {
  const Nanos busy_ns = std::min(sample.sent_at - last_.sent_at, kLongestSampleNs);
  hop_.calm_ns += busy_ns;
  hop_.age_ns += busy_ns;
  if ((former_.calm_ns += busy_ns) > kWaryNs) former_ = {};
  stall_ns_ *= 1 - static_cast<double>(busy_ns) / kStallMemoryNs;
  if (!hop_.is_tried()) return;
  const auto gap_ns = static_cast<double>(sample.sent_at - last_.sent_at);
  hop_.excess_bytes =
      std::max(hop_.excess_bytes + sample.bytes - last_.bytes - hop_.rate * gap_ns, 0.0);
  hop_.excess_ns = hop_.excess_bytes > 0 ? hop_.excess_ns + sample.sent_at - last_.sent_at : 0;
}

void RateControl::judge(Nanos now) {
  const Nanos lag_ns = late_.back().lag_ns;
  if (floor_ns_ == kNever && lag_ns > 2 * tolerance_ns()) hop_ = {};  // It was measured from that.
  floor_ns_ = std::min(floor_ns_, lag_ns);
  if (late_.back().is_excused || own_part(lag_ns) <= tolerance_ns()) {
    late_.clear();
    if (!has_paused_) stall_ns_ = std::max(stall_ns_, static_cast<double>(peak_ns_));
    peak_ns_ = witnessed_ns_ = 0;
    has_paused_ = false;
    if (hop_.calm_ns > kHoldsToForget * std::max(hop_.hold_ns, hop_.last_hold_ns)) hop_ = {};
    return;
  }
  peak_ns_ = std::max(peak_ns_, lag_ns);
  if (late_.size() > kMostLateSamples) late_.erase(late_.begin());
  if (!is_queue()) return;
  // Lag that two pauses have not removed is not its own.
  if (std::exchange(has_paused_, true)) floor_ns_ = kNever;
  witnessed_ns_ = 0;
  queue_ = {now, hop_};
}

// A try expects its queue. On a narrow path each further sample adds a whole block to it.
std::size_t RateControl::least_late_samples() const {
  if (!hop_.is_tried()) return kLateSamples;
  return kLateSamples - (is_limiting() && is_narrow(hop_.rate) ? 2 : 1);
}

bool RateControl::is_queue() {
  if (late_.size() < least_late_samples()) return false;
  const Nanos long_ns = long_lag_ns();
  const auto is_short = [&](const PathSample& each) { return own_part(each.lag_ns) <= long_ns; };
  const std::span long_run(std::find_if(late_.rbegin(), late_.rend(), is_short).base(),
                           late_.end());
  const bool is_long = long_run.size() >= kLateSamples && 2 * witnessed_ns_ > long_ns;
  const std::span run = is_long ? long_run : std::span(late_);
  const Train train(run);
  const double served = train.served();
  if (train.is_clearing() || served > kAlike * limit_) {
    late_.erase(late_.begin());
    return false;
  }
  const bool has_grown = 2 * (train.to.lag_ns - train.from.lag_ns) > tolerance_ns();
  const bool has_stood = run.size() == kMostLateSamples;
  const bool holds_own_bytes = served * static_cast<double>(train.to.lag_ns) >= 2 * kWireBlockBytes;
  const bool is_back = is_wary() && are_alike(served, former_.rate);
  const bool is_new = (is_long || is_back) && holds_own_bytes && (has_grown || has_stood);
  const bool is_expected = hop_.rate > 0 && ((has_grown && hop_.is_tried()) || has_stood) &&
                           served * kAlike > hop_.rate &&
                           (is_limiting() || are_alike(ceiling_, hop_.rate));
  // On starved hosts, stalls pass for queues often enough to wear any limit down. But they also
  // clear by themselves, while the queue of a path that is far too slow outgrows them.
  const bool is_deep =
      std::min(served, limit_) < kDeepestCut * ceiling_ && limit_ < 2 * kDeepestCut * ceiling_;
  const bool may_be_stall = is_deep && !(is_expected && hop_.is_tried()) &&
                            static_cast<double>(train.to.lag_ns) < stall_ns_;
  return (is_expected || is_new) && !may_be_stall;
}

// A few samples are enough to stop for, and too few for a rate. So each further one that crossed
// the same queue replaces the verdict, or shows that it was a stall.
void RateControl::measure_queue(double sent_bytes, Nanos now) {
  const Train train(late_);
  hop_ = queue_.before;
  paused_until_ = pause_ends_by_ = now;
  // A try's queue is short, and is believed when noise steepens it. A long one means that the hop
  // has slowed meanwhile.
  const bool is_of_try =
      hop_.is_tried() && train.to.lag_ns - train.from.lag_ns <= kLongestTrialQueue * tolerance_ns();
  const double least = is_of_try ? hop_.rate * kTrialCut : kDeepestCut * limit_of(hop_);
  double served = std::max(train.served(), least);
  if (train.is_clearing() || served > kAlike * limit_of(hop_)) return;
  if (hop_.is_tried() && limit_of(hop_) < ceiling_ && train.apart_ns() < kHiccupNs) {
    served = borne_out(served);
  }
  // The try got through long ago, so this queue is the hop's return, and no measure of a try's
  // cost.
  const bool was_gone = hop_.excess_bytes > kHopGoneBytes && limit_of(hop_) > 2 * former_.rate;
  if (was_gone && are_alike(served, former_.rate)) hop_ = {.burst_bytes = hop_.burst_bytes};
  const bool is_same = hop_.rate > 0 && are_alike(served, hop_.rate);
  const bool confirms = is_same && hop_.is_tried();
  hop_ = revised(hop_, std::min(served, ceiling_));
  if (is_same) hop_.age_ns = queue_.before.age_ns;
  if (confirms && hop_.last_hold_ns == 0) {
    const Nanos lasted_ns = are_alike(hop_.rate, former_.rate) ? former_.age_ns : 0;
    former_ = hop_;
    former_.age_ns = std::max(former_.age_ns, lasted_ns);
  }
  if (are_alike(served, former_.rate)) former_.calm_ns = 0;

  // The limit falls only so far at once, but the queue drains no faster for that. Nor does it show
  // that a queue is another's if it comes back under such a limit.
  const double draining = is_of_try ? served : std::min(served, train.served());
  if (!are_alike(served, draining) && floor_ns_ != kNever) has_paused_ = false;
  const auto drained_at = train.to.sent_at + train.to.lag_ns +
                          static_cast<Nanos>((sent_bytes - train.to.bytes) / draining);
  // A wrong rate must not make a pause much longer than the queue that was seen.
  const Nanos pause_ns =
      std::clamp<Nanos>(drained_at - now, 0, 2 * late_.back().lag_ns) + refill_ns(served);
  const Nanos longest_ns = queue_.believed_at + kLongestPauseNs - now;
  paused_until_ += std::min(pause_ns, longest_ns);
  pause_ends_by_ += std::min(3 * pause_ns, longest_ns);
}

// Late threads can put the rate of a brief queue a third off, and a hold at too high a rate is a
// standing queue. The whole try is many times as long, so the rate moves only as far as that
// agrees. What is still in the hop's queue has not got through, and the hop may or may not absorb a
// burst.
double RateControl::borne_out(double served) const {
  const auto queue_ns = static_cast<double>(own_part(peak_ns_));
  const auto carried = [&](double burst_bytes) {
    return hop_.rate + (hop_.excess_bytes - burst_bytes - hop_.rate * queue_ns) /
                           (static_cast<double>(hop_.excess_ns + 1) + queue_ns);
  };
  return std::clamp(served, std::min(hop_.rate, carried(0)),
                    std::max(hop_.rate, carried(kWireBurstBytes)));
}

// Until a hop's burst has filled again, each read waits a block's time. Where noise hides that, a
// little of it will do.
Nanos RateControl::refill_ns(double rate) const {
  const bool shows =
      is_narrow(rate) || kAlike * kWireBlockBytes > rate * static_cast<double>(tolerance_ns());
  const double cheap_bytes = std::max(2.0 * kWireBlockBytes, kCheapRefillNs * rate);
  return static_cast<Nanos>(std::min<double>(kWireBurstBytes, shows ? INFINITY : cheap_bytes) /
                            rate);
}

RateControl::Hop RateControl::revised(Hop hop, double served) const {
  const double limit = limit_of(hop);
  if (hop.rate == 0 || !are_alike(served, hop.rate)) {
    // One that is back is no mistake, and a try would only queue again while it lasts as before.
    if (are_alike(served, former_.rate)) {
      const Nanos lasted_ns = std::min(former_.age_ns, static_cast<Nanos>(kUsualHoldNs));
      return {std::min(served, former_.rate), hop.burst_bytes,
              std::max(former_.hold_ns, lasted_ns)};
    }
    return {served, hop.burst_bytes, first_hold_ns()};
  }
  // It nearly got through. If it got little more than a burst through, that is only noise.
  if (hop.is_tried() && 2 * served > hop.rate + limit && hop.excess_bytes > 2 * kWireBurstBytes) {
    return {.rate = (hop.rate + served) / 2,
            .burst_bytes = hop.burst_bytes,
            .hold_ns = first_hold_ns(),
            .last_hold_ns = hop.hold_ns};
  }
  if (hop.is_tried()) {
    return {hop.rate + kTrialWeight * (served - hop.rate),
            std::clamp<double>(hop.excess_bytes, kWireBurstBytes, kLargestBurstBytes),
            std::max(hold_after_try_ns(),
                     std::min(hop.age_ns / kHoldsPerAge, static_cast<Nanos>(kUsualHoldNs)))};
  }
  // Either a stall left the queue behind, or the hold was too fast. It still ends on time, so that
  // noise can't wear it down for good.
  hop.rate = served > limit ? hop.rate + (served - hop.rate) / 4 : (limit + served) / 2;
  return hop;
}

Nanos RateControl::first_hold_ns() const {
  return kFirstHold * std::min(tolerance_ns(), kHiccupNs);
}

// The longer a try's queue is beside the round trip, the more reads it makes late. One that is also
// longer than the path's own stalls stands out, and is worth a slower recovery.
Nanos RateControl::hold_after_try_ns() const {
  const auto queue_ns = static_cast<double>(std::max(tolerance_ns(), kLeastQueueNs));
  const double hold_ns =
      kLaterHold * (queue_ns + round_trip_ns_ / 8) * std::max(1.0, queue_ns / (round_trip_ns_ + 1));
  const double usual_ns = std::max({stall_ns_, 3 * stall_ns_ - 2 * queue_ns, round_trip_ns_ / 2});
  const double over_ns = static_cast<double>(own_part(Train(late_).to.lag_ns)) - usual_ns;
  const double most_ns = is_narrow(hop_.rate) ? kNarrowHoldNs : kUsualHoldNs;
  return static_cast<Nanos>(
      std::max(std::min(hold_ns, most_ns), std::min(2 * kLaterHold * over_ns, kLongestHoldNs)));
}

// A try is as steep as the round trip allows, since its queue grows until that is seen. It speeds
// up once it has got more through than a burst or the noise could hide.
double RateControl::limit_of(const Hop& hop) const {
  if (hop.rate == 0) return ceiling_;
  if (!hop.is_tried()) return hop.rate * (is_narrow(hop.rate) ? kNarrowHeldPart : kHeldPart);
  const auto tolerated_ns = static_cast<double>(tolerance_ns());
  const double gain = std::clamp(tolerated_ns / (4 * round_trip_ns_ + 1), kLeastGain, kMostGain);
  const double hidden_bytes = hop.burst_bytes + 4 * hop.rate * tolerated_ns;
  return std::min(ceiling_, hop.rate * (1 + gain * std::max(hop.excess_bytes / hidden_bytes, 1.0)));
}

}  // namespace ff
