// The histories of blocks that have left the cache.
#pragma once

#include <array>
#include <optional>

#include "base/expect.h"
#include "base/types.h"
#include "base/zeroed_array.h"
#include "cache/eviction_model.h"

namespace ff {

// A fixed table of sets, in which a new ghost replaces one that was used little and long ago.
class GhostTable {
 public:
  static constexpr std::uint32_t kWays = 8;

  struct Ghost {
    BlockKey key;
    UseHistory history;  // An empty place has no uses.
  };
  struct alignas(128) Set {
    std::array<Ghost, kWays> ghosts;
  };

  explicit GhostTable(std::size_t ghosts) : sets_(ghosts / kWays + 1) {}

  // Starts loading the key's set.
  void expect(BlockKey key) const {
    const Set& set = sets_[index_of(key)];
    expect_write(&set.ghosts.front());
    expect_write(&set.ghosts.back());
  }
  // Null if it has none.
  UseHistory* find(BlockKey key) {
    for (Ghost& ghost : sets_[index_of(key)].ghosts) {
      if (ghost.key == key && ghost.history.uses != 0) return &ghost.history;
    }
    return nullptr;
  }
  // Replaces the ghost of the set for which `promise` is least.
  template <typename Promise>
  void add(const Ghost& ghost, Promise promise) {
    Set& set = sets_[index_of(ghost.key)];
    Ghost* dimmest = set.ghosts.data();
    float least = std::numeric_limits<float>::infinity();
    for (Ghost& other : set.ghosts) {
      const float value = promise(other.history);
      dimmest = value < least ? &other : dimmest;
      least = std::min(least, value);
    }
    *dimmest = ghost;
  }

  // Goes round all places, one for each call.
  Ghost& next(std::size_t& hand) {
    hand = hand + 1 < size() ? hand + 1 : 0;
    return sets_[hand / kWays].ghosts[hand % kWays];
  }
  [[nodiscard]] std::size_t size() const { return sets_.size() * kWays; }

 private:
  [[nodiscard]] std::size_t index_of(BlockKey key) const {
    return (mix(key.bits()) >> 32) * sets_.size() >> 32;
  }

  ZeroedArray<Set> sets_;
};

}  // namespace ff
