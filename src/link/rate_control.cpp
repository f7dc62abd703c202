#include "link/rate_control.h"

#include <algorithm>
#include <utility>

namespace ff {
namespace {

constexpr double kSpreadsTolerated = 4;
constexpr double kGrowth = 0.01;  // Of the window, in each round trip.
constexpr double kSlackTargets = 2;
constexpr double kLeastTargetNs = 6 * kMicrosecond;
constexpr double kBeta = 0.8;
constexpr double kDeepestCut = 0.5;
constexpr double kLeastPart = 0.01;
constexpr double kNoiseSamples = 64;

}  // namespace

Nanos RateControl::tolerance_ns() const {
  return static_cast<Nanos>(std::max({kLeastTargetNs, kSpreadsTolerated * spread_ns_,
                                      round_trip_ns_ / 8, kWireBlockBytes / limit_}));
}

Nanos RateControl::slack_ns() const {
  return static_cast<Nanos>(kSlackTargets * static_cast<double>(tolerance_ns()));
}

void RateControl::add(const PathSample& sample, double /*sent_bytes*/, Nanos now) {
  if (sample.sent_at <= last_.sent_at) return;
  samples_ = std::min(samples_ + 1, kNoiseSamples);
  const auto follow = [&](double& mean_ns, Nanos ns) {
    mean_ns += (static_cast<double>(ns) - mean_ns) / samples_;
  };
  follow(round_trip_ns_, sample.idle_round_trip_ns);
  follow(spread_ns_, 2 * std::clamp<Nanos>(last_.lag_ns - sample.lag_ns, 0, tolerance_ns()));
  last_ = sample;

  // Noise delays some samples of a round, and a queue delays all.
  least_lag_ns_ = std::min(least_lag_ns_, sample.is_excused ? 0 : sample.lag_ns);
  if (sample.sent_at < round_from_) return;
  round_from_ = now;
  const auto lag_ns = static_cast<double>(std::exchange(least_lag_ns_, kNever));
  const double excess_ns = lag_ns - static_cast<double>(tolerance_ns());
  const double factor =
      excess_ns <= 0 ? 1 + kGrowth
                     : std::max(1 - kBeta * excess_ns / (round_trip_ns_ + lag_ns), kDeepestCut);
  limit_ = std::clamp(limit_ * factor, kLeastPart * ceiling_, ceiling_);
}

}  // namespace ff
