// Lets a thread that works in short bursts run as soon as it is woken, ahead of busy programs.
#pragma once

#include <cstdint>
#include <utility>

namespace ff {

// For the thread that made it. It asks for short time slices, which needs Linux 6.12, and for the
// highest ordinary priority, which needs RLIMIT_NICE or root. It does without what it can't have,
// and leaves a thread alone that an operator has given another scheduling policy.
class Precedence {
 public:
  // It may ask for the short slices for good: they take no more than its share from anybody.
  explicit Precedence(bool keeps_short_slices = false);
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

  const bool keeps_short_slices_;
  bool is_wanted_ = false;
  int usual_nice_ = 0;
};

}  // namespace ff
