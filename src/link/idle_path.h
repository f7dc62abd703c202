// How much longer a path takes now than when nothing waits on it.
#pragma once

#include <algorithm>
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

 private:
  Nanos least_ns_ = kNever;
  Nanos least_before_ns_ = kNever;
  Nanos renewed_at_ = 0;
};

}  // namespace ff
