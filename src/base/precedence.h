// Lets a thread that works in short bursts run as soon as it is woken, ahead of busy programs.
#pragma once

#include <utility>

#include "base/types.h"

namespace ff {

inline constexpr Nanos kShortestSliceNs = 100 * kMicrosecond;  // That the kernel grants.

// For the thread that made it. It asks for short time slices, which needs Linux 6.12, and for the
// highest ordinary priority, which needs RLIMIT_NICE or root. It does without what it can't have,
// and leaves a thread alone that an operator has given another scheduling policy.
class Precedence {
 public:
  // It may ask for short slices for good: they take no more than its share from anybody. Zero asks
  // for the kernel's default.
  explicit Precedence(Nanos usual_slice_ns = 0);
  Precedence(const Precedence&) = delete;
  Precedence& operator=(const Precedence&) = delete;
  ~Precedence() { want(false); }

  // Cheap if nothing changes.
  void want(bool wanted) {
    if (std::exchange(is_wanted_, wanted) != wanted) wanted ? take() : give_back();
  }

 private:
  void take();
  void give_back() const;

  const Nanos usual_slice_ns_;
  bool is_wanted_ = false;
  int usual_nice_ = 0;
};

// The kernel notices that a time slice is over at its next tick, which may be 4 ms away, and a
// thread that was woken too early to take the core waits until then. A thread that has called the
// first function has the kernel look at once whenever it calls the second, which is cheap. Unlike a
// yield, that gives away no time that it is owed. Call it between pieces of work, with no lock.
void watch_time_slices();
void check_time_slice();

}  // namespace ff
