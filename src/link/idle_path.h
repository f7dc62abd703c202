// How much longer a path takes now than when nothing waits on it.
#pragma once

#include <algorithm>
#include <optional>
#include <utility>

#include "base/types.h"

namespace ff {

// The idle path is the least delay of the last second or two. A delay may be taken between two
// clocks, since their offset cancels.
class IdlePath {
 public:
  Nanos lag_of(Nanos delay_ns, Nanos now) {
    if (now - renewed_at_ >= kSecond) {
      least_before_ns_ = std::exchange(least_ns_, kNever);
      renewed_at_ = now;
    }
    least_ns_ = std::min(least_ns_, delay_ns);
    return delay_ns - std::min(least_ns_, least_before_ns_);
  }
  // The idle path is known to take at least so long.
  void raise_to(Nanos delay_ns) {
    least_ns_ = std::max(least_ns_, delay_ns);
    least_before_ns_ = std::max(least_before_ns_, delay_ns);
  }

 private:
  Nanos least_ns_ = kNever;
  Nanos least_before_ns_ = kNever;
  Nanos renewed_at_ = 0;
};

// The same, from the times at which a peer sent its frames: microseconds on its clock, which wrap.
class IdleTransit {
 public:
  Nanos lag_of(std::uint32_t sent_us, Nanos now) {
    const std::uint32_t transit_us = static_cast<std::uint32_t>(now / kMicrosecond) - sent_us;
    if (!first_transit_us_) first_transit_us_ = transit_us;
    const auto change_us = static_cast<std::int32_t>(transit_us - *first_transit_us_);
    return path_.lag_of(change_us * kMicrosecond, now);
  }

 private:
  std::optional<std::uint32_t> first_transit_us_;
  IdlePath path_;
};

}  // namespace ff
