// Notices when a thread has not been there to drive its operations: it was stopped, starved or
// doing other work. Neither the agent nor the servers are to blame for that time.
#pragma once

#include <algorithm>
#include <utility>

#include "base/types.h"

namespace ff {

class Stalls {
 public:
  // A thread that waits looks at the clock more often than `least_ns`.
  Stalls(Nanos now, Nanos least_ns, Nanos most_ns)
      : least_ns_(least_ns), most_ns_(most_ns), last_look_(now) {}

  void look(Nanos now) {
    const Nanos gap = now - std::exchange(last_look_, now);
    if (gap >= least_ns_) made_up_at_ = std::max(made_up_at_, now + std::min(gap, most_ns_));
  }
  // When the thread will have been back for as long as it was away, or for `most_ns`.
  [[nodiscard]] Nanos made_up_at() const { return made_up_at_; }

 private:
  Nanos least_ns_;
  Nanos most_ns_;
  Nanos last_look_;
  Nanos made_up_at_ = 0;
};

}  // namespace ff
