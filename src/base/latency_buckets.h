#pragma once

#include <algorithm>
#include <array>
#include <bit>
#include <functional>

#include "base/types.h"

namespace ff {

// Counts durations for a daemon's metrics, in buckets that double from a microsecond. Unlike a
// Histogram it is small and of one size, so it can be copied under a lock.
struct LatencyBuckets {
  static constexpr std::size_t kBounds = 25;  // The last is 17 s.
  static constexpr Nanos bound_ns(std::size_t bucket) { return kMicrosecond << bucket; }

  void record(Nanos value) {
    const auto steps = static_cast<std::uint64_t>(std::max<Nanos>(value - 1, 0) / kMicrosecond);
    ++counts[std::min<std::size_t>(std::bit_width(steps), kBounds)];
    sum_ns += static_cast<double>(value);
  }
  void merge(const LatencyBuckets& other) {
    std::ranges::transform(counts, other.counts, counts.begin(), std::plus());
    sum_ns += other.sum_ns;
  }

  std::array<std::uint64_t, kBounds + 1> counts{};  // The last has no bound.
  double sum_ns = 0;
};

}  // namespace ff
