// A batch foretells its own blocks, so the guesses that are made on its way are held until it ends.
// By then those that lay within it have been read, and the rest lie beyond its end.
#pragma once

#include <algorithm>
#include <array>
#include <deque>

#include "predict/predictor.h"

namespace ff {

class HeldGuesses {
 public:
  // Call before the predictor sees the access. It is told that a held guess came late, and not
  // that it was lost.
  Outcome on_access(const Access& access) {
    ++accesses_;
    while (!held_.empty() && accesses_ - held_.front().made_at > kLifeAccesses) drop(held_.begin());
    if (count_of(access.key) == 0) return access.outcome;
    const auto guess = std::ranges::find(held_, access.key, &Guess::key);
    if (guess == held_.end()) return access.outcome;
    drop(guess);
    return access.outcome == Outcome::kMiss ? Outcome::kPrefetchLate : access.outcome;
  }

  // The proposals from `first` on were made for this access. Takes them, or adds the held ones.
  void on_proposals(const Access& access, std::vector<BlockKey>& proposals, std::size_t first) {
    if (held_.empty() && !access.more_follow) return;
    for (const BlockKey key : std::span(proposals).subspan(first)) {
      if (held_.size() == kLifeAccesses) drop(held_.begin());
      held_.push_back({key, accesses_});
      ++count_of(key);
    }
    proposals.resize(first);
    if (access.more_follow) return;
    for (const Guess& guess : held_) {
      proposals.push_back(guess.key);
      count_of(guess.key) = 0;
    }
    held_.clear();
  }

 private:
  static constexpr std::size_t kLifeAccesses = 1088;  // No predictor looks further ahead.

  struct Guess {
    BlockKey key;
    std::uint64_t made_at;
  };

  std::uint16_t& count_of(BlockKey key) {
    return counts_[(mix(key.region) + key.block) % counts_.size()];
  }
  void drop(const std::deque<Guess>::iterator& guess) {
    --count_of(guess->key);
    held_.erase(guess);
  }

  std::deque<Guess> held_;
  // Of those, by a hash of their keys. It spares most accesses a search through all of them.
  std::array<std::uint16_t, 2048> counts_{};
  std::uint64_t accesses_ = 0;
};

}  // namespace ff
