// Notices when a job goes over its data in passes, reading each block once in each, in any order.
#pragma once

#include <algorithm>
#include <cstdint>
#include <optional>
#include <utility>

#include "base/types.h"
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

// The first pass over a region has no earlier one to go by. It shows in that reads which jump about
// repeat far less often than chance would have it.
class FirstPass {
 public:
  // A region of over `most_blocks` is not worth following.
  void note_use(BlockKey key, bool is_repeat, std::size_t most_blocks) {
    if (key.region != last_.region) {
      if (last_.region != 0 && !is_over_) return;
      *this = {};
    }
    const std::uint32_t jump = key.block - std::exchange(last_, key).block;
    end_ = std::max(end_, key.block + 1);
    if (jump + kLeastJump > 2 * kLeastJump) {
      expected_repeats_ += static_cast<float>(read_) / static_cast<float>(end_);
      repeats_ += is_repeat ? 1 : 0;
    }
    read_ += is_repeat ? 0 : 1;
    recent_repeats_ += ((is_repeat ? 1.0F : 0.0F) - recent_repeats_) / 64;
    is_over_ = is_over_ || end_ > most_blocks || recent_repeats_ > kMaxRecentRepeats;
  }

  [[nodiscard]] bool holds() const {
    return !is_over_ && expected_repeats_ > kLeastExpected + kRarity * repeats_;
  }
  // Goes once through the region, as far as it is known to reach.
  std::optional<BlockKey> next_block() {
    if (!holds() || hand_ == end_) return std::nullopt;
    return BlockKey{last_.region, hand_++};
  }
  [[nodiscard]] bool has_named(BlockKey key) const {
    return holds() && key.region == last_.region && key.block < hand_;
  }
  [[nodiscard]] std::uint32_t blocks_read() const { return read_; }

 private:
  static constexpr std::uint32_t kLeastJump = 64;
  static constexpr float kLeastExpected = 16;
  static constexpr float kRarity = 5;
  static constexpr float kMaxRecentRepeats = 0.3F;

  BlockKey last_;
  std::uint32_t end_ = 0;
  std::uint32_t read_ = 0;
  std::uint32_t hand_ = 0;
  // Among the jumps.
  float expected_repeats_ = 0;
  float repeats_ = 0;
  float recent_repeats_ = 0;  // Their part of all uses.
  bool is_over_ = false;
};

}  // namespace ff
