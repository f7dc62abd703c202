#include "link/emulator/jitter.h"

#include <algorithm>
#include <numbers>

#include "base/random.h"

namespace ff {
namespace {

// In units of the median jitter.
constexpr Nanos kSlot = 2;  // Frames in one slot are equally late.
constexpr Nanos kStallPeriod = 400;
constexpr Nanos kMedianStall = 6;
constexpr double kSigma = 0.65;

Nanos log_normal(Random& random, Nanos median_ns) {
  const double radius = std::sqrt(-2 * std::log1p(-random.unit()));
  const double normal = radius * std::cos(2 * std::numbers::pi * random.unit());
  return static_cast<Nanos>(static_cast<double>(median_ns) * std::exp(kSigma * normal));
}

// Each period has one stall, somewhere in it.
Nanos rest_of_stall(Nanos due, Nanos jitter_ns, std::uint64_t seed) {
  const Nanos period_ns = kStallPeriod * jitter_ns;
  Random random(seed + due / period_ns);
  const Nanos length_ns = std::min(log_normal(random, kMedianStall * jitter_ns), period_ns - 1);
  const Nanos into_ns = due % period_ns - static_cast<Nanos>(random.below(period_ns - length_ns));
  return into_ns >= 0 && into_ns < length_ns ? length_ns - into_ns : 0;
}

}  // namespace

Nanos jitter_at(Nanos due, Nanos jitter_ns, std::uint64_t path) {
  if (jitter_ns == 0) return 0;
  Random random(mix(2 * path + 1) + due / (kSlot * jitter_ns));
  return log_normal(random, jitter_ns) + std::max(rest_of_stall(due, jitter_ns, 0),
                                                  rest_of_stall(due, jitter_ns, mix(2 * path + 2)));
}

}  // namespace ff
