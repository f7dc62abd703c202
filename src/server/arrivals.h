// When writes last arrived for each block, and from which program, in a table of fixed size. It
// forgets the oldest, and then errs only by giving a later time.
#pragma once

#include <algorithm>
#include <array>
#include <bit>
#include <vector>

#include "base/expect.h"
#include "base/random.h"
#include "base/types.h"

namespace ff {

class Arrivals {
 public:
  // Each set has room for four blocks. Their number is rounded down to a power of two.
  explicit Arrivals(std::size_t sets) : sets_(std::bit_floor(sets)) {}

  void expect(BlockKey key) const {
    const Set& set = sets_[set_of(key)];
    expect_write(&set.entries.front());
    expect_write(&set.entries.back());
  }
  void note(BlockKey key, std::uint64_t program, Nanos arrived_at) {
    Set& set = sets_[set_of(key)];
    Entry& entry = set.entries[set.place_of(key)];
    entry = {key, program, std::max(entry.any, arrived_at), entry.last_of_others(key, program)};
  }
  // No write of another program that was noted for the block arrived later than this.
  [[nodiscard]] Nanos last_of_others(BlockKey key, std::uint64_t program) const {
    const Set& set = sets_[set_of(key)];
    return set.entries[set.place_of(key)].last_of_others(key, program);
  }
  // The same for all programs.
  [[nodiscard]] Nanos last(BlockKey key) const {
    const Set& set = sets_[set_of(key)];
    return set.entries[set.place_of(key)].any;
  }

 private:
  struct Entry {
    BlockKey key;
    std::uint64_t program = 0;
    Nanos any = 0;
    Nanos others = 0;  // Than that program's.

    [[nodiscard]] Nanos last_of_others(BlockKey block, std::uint64_t asker) const {
      return key == block && program == asker ? others : any;
    }
  };
  struct alignas(kCacheLine) Set {
    std::array<Entry, 4> entries;

    // The block's own, or else the oldest. No block that was forgotten is newer than that.
    [[nodiscard]] std::size_t place_of(BlockKey key) const {
      std::size_t oldest = 0;
      for (std::size_t place = 0; place < entries.size(); ++place) {
        if (entries[place].key == key) return place;
        oldest = entries[place].any < entries[oldest].any ? place : oldest;
      }
      return oldest;
    }
  };

  [[nodiscard]] std::size_t set_of(BlockKey key) const {
    return (mix(key.region) + key.block) & (sets_.size() - 1);
  }

  std::vector<Set> sets_;
};

}  // namespace ff
