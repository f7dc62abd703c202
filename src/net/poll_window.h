#pragma once

#include <utility>

#include "base/types.h"

namespace ff::net {

// Decides how long a thread that has run out of work keeps polling before it sleeps.
class PollWindow {
 public:
  // `cores` is how many the process may use.
  PollWindow(bool has_own_core, std::size_t cores)
      : has_own_core_(has_own_core), has_one_core_(cores == 1) {}

  void note_work(Nanos now) {
    if (std::exchange(was_idle_, false)) {
      success_ += ((now - worked_at_ < kSharedCoreNs ? 1 : 0) - success_) * kNewestWeight;
    }
    worked_at_ = now;
  }
  void note_idle() { was_idle_ = true; }

  // On a shared core a poll takes time from others, so there it must usually have paid off. A host
  // with one core needs it for the packets themselves, and may be stopped for using all of it.
  [[nodiscard]] bool is_open(Nanos now) const {
    if (has_own_core_) return now - worked_at_ < kOwnCoreNs;
    return !has_one_core_ && success_ > kLeastSuccess && now - worked_at_ < kSharedCoreNs;
  }

  [[nodiscard]] Nanos idle_ns(Nanos now) const { return now - worked_at_; }
  // Whether the answer to its last work, or a reader's next miss, may be a moment away.
  [[nodiscard]] bool is_fresh(Nanos now) const { return now - worked_at_ < kFreshNs; }

  // It keeps its core through short lulls, since claiming one may mean moving to it.
  [[nodiscard]] bool needs_core(Nanos now) const {
    return has_own_core_ && now - worked_at_ < kLullNs;
  }

 private:
  static constexpr Nanos kLullNs = 100 * kMillisecond;
  static constexpr Nanos kOwnCoreNs = 2 * kMillisecond;
  static constexpr Nanos kSharedCoreNs = 300 * kMicrosecond;
  static constexpr Nanos kFreshNs = 50 * kMicrosecond;
  static constexpr double kNewestWeight = 1.0 / 16;
  static constexpr double kLeastSuccess = 0.8;

  bool has_own_core_;
  bool has_one_core_;
  bool was_idle_ = false;
  Nanos worked_at_ = 0;
  double success_ = 0;  // The part of recent idle spells that ended within kSharedCoreNs.
};

}  // namespace ff::net
