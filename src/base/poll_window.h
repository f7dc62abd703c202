// How long a thread that has run out of work polls before it sleeps.
//
// Polling spends the wait's CPU time to save a wake-up. The window is whichever would have gained
// most over the latest waits, given what a saved wake-up is worth. So a thread polls for an answer
// that is a moment away, and sleeps at once between rare requests. See journal/one-polling-rule.md.
#pragma once

#include <algorithm>
#include <array>

#include "base/types.h"

namespace ff {

// The polling that a saved wake-up is worth on a core that would be idle, and on one that another
// thread could use. There it is worth only the time that sleeping takes from both threads' cores.
inline constexpr Nanos kIdleCoreWorthNs = 300 * kMicrosecond;
inline constexpr Nanos kBusyCoreWorthNs = 40 * kMicrosecond;
// In a daemon that has brisk work, on a host with cores to spare. A job's misses, prefetches and
// writes pass different threads of several servers, so each may be needed only once a millisecond
// by a job that never stops waiting. And the more of them sleep, the rarer its requests become.
inline constexpr Nanos kSpareCoreWorthNs = 2400 * kMicrosecond;

// For one thread, and one kind of wait.
class PollWindow {
 public:
  // A wait took this long, whether the thread polled or slept.
  void note_wait(Nanos wait_ns) {
    for (std::size_t at = 0; at < kWindows.size(); ++at) {
      auto& [saved, polled_ns] = outcomes_[at];
      saved += (static_cast<float>(wait_ns < kWindows[at]) - saved) * kNewestWeight;
      polled_ns +=
          (static_cast<float>(std::min(wait_ns, kWindows[at])) - polled_ns) * kNewestWeight;
      if (saved < kNegligible) saved = 0;  // Arithmetic on subnormal numbers is slow.
    }
  }

  [[nodiscard]] Nanos length_ns(Nanos worth_ns) const {
    Nanos best = 0;
    float best_gain = 0;
    for (std::size_t at = 0; at < kWindows.size() && kWindows[at] <= 2 * worth_ns; ++at) {
      // Of windows that gain about as much, the longest best survives a wait that is unusual.
      const float gain =
          outcomes_[at].saved * static_cast<float>(worth_ns) - outcomes_[at].polled_ns;
      if (gain > 0 && gain >= best_gain * kAsGood) best = kWindows[at];
      best_gain = std::max(best_gain, gain);
    }
    return best;
  }

 private:
  static constexpr std::array kWindows{
      16 * kMicrosecond,   32 * kMicrosecond,   64 * kMicrosecond,
      128 * kMicrosecond,  256 * kMicrosecond,  512 * kMicrosecond,
      1024 * kMicrosecond, 2048 * kMicrosecond, 4096 * kMicrosecond};
  static constexpr float kNewestWeight = 1.0F / 32;
  static constexpr float kNegligible = 1e-6F;
  static constexpr float kAsGood = 0.95F;

  // What a window would have done, as a mean over waits.
  struct Outcome {
    float saved = 0;  // Wake-ups.
    float polled_ns = 0;
  };
  std::array<Outcome, kWindows.size()> outcomes_{};
};

}  // namespace ff
