#pragma once

#include <algorithm>
#include <utility>
#include <vector>

#include "base/types.h"

namespace ff {

struct Period {
  Nanos from = 0;
  Nanos until = 0;

  [[nodiscard]] Nanos length() const { return until - from; }
};
using Periods = std::vector<Period>;  // In order, and apart.

inline bool contains(const Periods& periods, Nanos at) {
  const auto period = std::ranges::upper_bound(periods, at, {}, &Period::until);
  return period != periods.end() && period->from <= at;
}

inline Periods without(Periods periods, const Periods& holes) {
  for (const Period& hole : holes) {
    for (const Period& period : std::exchange(periods, {})) {
      const Period before{period.from, std::min(period.until, hole.from)};
      const Period after{std::max(period.from, hole.until), period.until};
      if (before.from < before.until) periods.push_back(before);
      if (after.from < after.until) periods.push_back(after);
    }
  }
  return periods;
}

inline Nanos total_length(const Periods& periods) {
  Nanos total = 0;
  for (const Period& period : periods) total += period.length();
  return total;
}

}  // namespace ff
