// Notices when a job goes over its data in passes, reading each block once in each, in any order.
#pragma once

#include <algorithm>
#include <cstdint>
#include <utility>

#include "cache/eviction_model.h"

namespace ff {

// Reshuffled epochs and traversals do so. No block is read twice for long, and then all at once
// every block is, which marks the start of the next pass. Random reads repeat more and more often
// instead. Times are those of UseHistory, and may wrap.
class Passes {
 public:
  // Takes the block's history before this use. A pass must have `least_uses` to count. Says whether
  // a new one began.
  bool note_use(UseHistory history, std::uint32_t now, std::uint32_t least_uses) {
    if (surplus_ == 0) {
      surplus_start_ = now;
      was_regular_ = repeats_ < kMaxRepeats;
      holds_ = holds_ && was_regular_;
    }
    ++uses_;
    const bool is_repeat = history.uses != 0 && is_in_this_pass(history.last_use);
    repeats_ += ((is_repeat ? 1.0F : 0.0F) - repeats_) / 256;
    const bool was_due = history.uses != 0 && is_in_last_pass(history.last_use);
    dues_ += ((was_due ? 1.0F : 0.0F) - dues_) / 256;
    surplus_ = std::max(surplus_ + (is_repeat ? 1 : -1), 0);
    if (surplus_ < kSurplusOfNewPass) return false;
    holds_ = was_regular_ && uses_ >= least_uses;
    previous_start_ = std::exchange(start_, surplus_start_);
    repeats_ = 0;
    surplus_ = 0;
    uses_ = 0;
    return true;
  }

  [[nodiscard]] bool holds() const { return holds_ && dues_ > kLeastDues; }
  [[nodiscard]] bool is_in_this_pass(std::uint32_t time) const {
    return static_cast<std::int32_t>(time - start_) > 0;
  }
  // Whether a block that was last used then is yet to be read in this pass.
  [[nodiscard]] bool is_due(std::uint32_t time) const { return holds() && is_in_last_pass(time); }

 private:
  static constexpr float kMaxRepeats = 0.2F;
  static constexpr float kLeastDues = 0.6F;
  static constexpr int kSurplusOfNewPass = 12;

  [[nodiscard]] bool is_in_last_pass(std::uint32_t time) const {
    return time - previous_start_ - 1 < start_ - previous_start_;
  }

  std::uint32_t start_ = 0;
  std::uint32_t previous_start_ = 0;
  std::uint32_t uses_ = 0;
  // The parts of recent uses that were of blocks last used in this pass, and in the last.
  float repeats_ = 0;
  float dues_ = 0;
  int surplus_ = 0;  // Of repeats over other uses, since `surplus_start_`.
  std::uint32_t surplus_start_ = 0;
  bool was_regular_ = false;  // Repeats were rare until then.
  bool holds_ = false;
};

}  // namespace ff
