// How far a job's hints may run ahead of its reads, and which of them it has abandoned.
#pragma once

#include <algorithm>

#include "link/link.h"

namespace ff {

// Hints are numbered from 1 as they are queued, and again as they are asked for. A program that
// stops reading some, as a scan that ends early does, must not leave them in front of its next.
class HintWindow {
 public:
  std::uint64_t note_queued() { return ++queued_; }
  std::uint64_t note_asked() { return ++asked_; }
  [[nodiscard]] bool is_full(std::uint64_t room) const { return asked_ - passed_ >= room; }
  // Whether the program has yet to come to this asked hint, or to any.
  [[nodiscard]] bool is_ahead(std::uint64_t asked) const { return asked > passed_; }
  [[nodiscard]] bool has_any_ahead() const { return is_ahead(asked_); }
  // An asked hint has been read or given up on. True if that lets later ones go ahead.
  bool pass(std::uint64_t asked) {
    return std::exchange(passed_, std::max(passed_, asked)) < asked;
  }
  // The program has read or passed a hinted block, or begins a new list.
  void note_heeded(Nanos now) {
    heeded_at_ = now;
    overtakes_ = 0;
  }
  [[nodiscard]] bool is_heeded(Nanos now) const { return now - heeded_at_ < kUseWindow; }

  // The program read a hint that waits behind a full window. One such read may be another thread's.
  void note_overtaken(std::uint64_t queued, Nanos now) {
    if (++overtakes_ >= 2) abandon_below(queued, now);
  }
  // More hints come. `is_stuck` says that the window is full, and all of it has arrived.
  void note_more(bool is_stuck, Nanos now) {
    if (is_stuck && !is_heeded(now)) abandon_below(queued_ + 1, now);
  }
  [[nodiscard]] bool is_abandoned(std::uint64_t queued) const {
    return queued != 0 && queued < abandoned_below_;
  }

 private:
  void abandon_below(std::uint64_t queued, Nanos now) {
    abandoned_below_ = std::max(abandoned_below_, queued);
    passed_ = asked_;
    note_heeded(now);
  }

  std::uint64_t queued_ = 0;
  std::uint64_t abandoned_below_ = 0;
  std::uint64_t asked_ = 0;
  std::uint64_t passed_ = 0;
  std::uint32_t overtakes_ = 0;
  Nanos heeded_at_ = 0;
};

}  // namespace ff
