#include "reading/misses.h"

namespace ff {

void Misses::reset(std::uint32_t most, std::size_t expected) {
  mask_ = most - 1;
  base_ += std::exchange(count_, 0);
  table_mask_ = 2 * std::bit_ceil(std::min(expected, std::size_t{2} * most)) - 1;
  table_shift_ = std::countl_zero(table_mask_);
  repeats_.clear();
  free_repeat_ = kNoRepeat;
  live_repeats_ = 0;
}

void Misses::make_room(std::size_t more) {
  const std::size_t needed = std::min<std::size_t>(count_ + more, mask_ + 1);
  if (misses_.size() < needed) misses_.resize(std::bit_ceil(needed));
  if (table_.size() <= table_mask_ + kMostProbes) table_.resize(table_mask_ + kMostProbes + 1);
}

void Misses::add_repeat(Miss& miss, Excerpt excerpt) {
  if (free_repeat_ == kNoRepeat) {
    repeats_.push_back({.next = kNoRepeat});
    free_repeat_ = repeats_.size() - 1;
  }
  const std::uint32_t taken = std::exchange(free_repeat_, repeats_[free_repeat_].next);
  repeats_[taken] = {excerpt.at, excerpt.skip, excerpt.size, std::exchange(miss.repeats, taken)};
  ++live_repeats_;
}

}  // namespace ff
