// Finds where in the history an address was read before, and whether after the same one.
#pragma once

#include <algorithm>
#include <array>

#include "predict/hashed_table.h"
#include "predict/history.h"

#include "base/knobs.h"
namespace ff {

// Keeps the last two positions of each address, so that one lookup serves for the address alone
// and for the pair that it ends. Tags are short: the caller checks a position against the history.
class HistoryIndex {
 public:
  struct Found {
    History::Position position = 0;  // After the same address if there is one, or else the latest.
    bool is_pair = false;
    std::uint32_t places = 0;  // How many the address has.
    std::array<History::Position, 4> all{};
  };

  HistoryIndex(std::size_t max_bytes, History::Position end)
      : sets_(max_bytes),
        position_mask_(std::bit_ceil(end) - 1),
        address_mask_(~0U << (32 - (std::countl_zero(position_mask_) + 1) / 2)) {}

  void expect(Address address) { sets_.expect(hash_of(address)); }

  // Files the position, and returns what was on file before.
  Found exchange(Address before, Address address, History::Position position) {
    const std::uint64_t hash = hash_of(address);
    const auto own_tag = static_cast<std::uint32_t>(hash) & address_mask_;
    const auto pair_tag = own_tag | (static_cast<std::uint32_t>(hash_of(before) >> 24) &
                                     ~address_mask_ & ~position_mask_);
    std::array<std::uint32_t, kWays>& entries = sets_[hash].entries;
    Found found;
    std::size_t replaced = kWays - 1;
    for (std::size_t way = 0; way < kWays && entries[way] != 0; ++way) {
      if ((entries[way] & address_mask_) != own_tag) continue;
      if (found.places < 4) found.all[found.places] = entries[way] & position_mask_;
      ++found.places;
      if (found.is_pair) continue;
      found.is_pair = (entries[way] & ~position_mask_) == pair_tag;
      if (found.is_pair || found.places == 1) found.position = entries[way] & position_mask_;
      if (found.is_pair || found.places == KN("MP",2)) replaced = way;
    }
    // A pair that was seen twice outlasts those that were seen once.
    std::size_t at = found.is_pair ? 0 : std::min(kWays / 2, replaced);
    while (at > 0 && entries[at - 1] == 0) --at;
    std::shift_right(entries.begin() + at, entries.begin() + replaced + 1, 1);
    entries[at] = pair_tag | position;
    return found;
  }

  [[nodiscard]] std::size_t memory_bytes() const { return sets_.memory_bytes(); }

 private:
  static constexpr std::size_t kWays = 8;
  static constexpr std::uint32_t kMaxPlaces = 2;  // Or a popular address would fill its set.

  // The newest first. The bits that a position leaves free hold the two addresses' tags.
  struct alignas(32) Set {
    std::array<std::uint32_t, kWays> entries{};
  };

  HashedTable<Set> sets_;
  std::uint32_t position_mask_;
  std::uint32_t address_mask_;
};

}  // namespace ff
