// The pieces that one call has missed, each once, with every place that wants it.
//
// Pieces are numbered as they come. Only the latest are remembered, so a call of any length needs
// little memory, and a piece that comes again after so many others is fetched again.
#pragma once

#include <vector>

#include "base/expect.h"
#include "reading/row_parts.h"

namespace ff {

class Misses {
 public:
  struct Miss {
    Piece piece;
    std::uint64_t at;  // These three are its first Excerpt.
    std::uint16_t skip;
    std::uint16_t size;
    std::uint32_t repeats;  // The first of a list, or one of the two below.
    RegionId region;
    std::uint32_t part;
  };
  static constexpr std::uint32_t kNoRepeat = ~0U;
  static constexpr std::uint32_t kDelivered = kNoRepeat - 1;

  // `most`, a power of two, are remembered. Seldom more than half of `expected` come.
  void reset(std::uint32_t most, std::size_t expected);
  [[nodiscard]] std::uint32_t count() const { return count_; }
  // Whether so many more can be added while this one, and those after it, are undelivered.
  [[nodiscard]] bool has_room(std::size_t more, std::uint32_t oldest) const {
    return count_ - oldest + live_repeats_ + more <= mask_ + 1;
  }
  // Comes before so many are added.
  void make_room(std::size_t more);

  // Returns the earlier miss of the same piece, or else null, and then `add` must follow.
  Miss* find(RegionId region, Piece piece) {
    std::size_t at = home_of(region, piece);
    for (int probes = 0; probes < kMostProbes; ++probes, ++at) {
      const std::uint32_t number = table_[at] - base_;
      if (count_ - 1 - number >= std::min(count_, mask_ + 1)) break;
      if (Miss& miss = (*this)[number];
          miss.piece.bits() == piece.bits() && miss.region == region) {
        free_cell_ = at;
        return &miss;
      }
    }
    free_cell_ = at;
    return nullptr;
  }
  // The piece that was last looked for.
  void add(RegionId region, Piece piece, Excerpt excerpt, std::uint32_t part) {
    table_[free_cell_] = base_ + count_;
    (*this)[count_++] = {piece, excerpt.at, excerpt.skip, excerpt.size, kNoRepeat, region, part};
  }
  // It has not been delivered.
  void add_repeat(Miss& miss, Excerpt excerpt);
  void expect(RegionId region, Piece piece) const { expect_read(&table_[home_of(region, piece)]); }

  Miss& operator[](std::uint32_t number) { return misses_[number & mask_]; }

  // Calls put(place, bytes, size) for each place that wants it.
  template <typename Put>
  void deliver(std::uint32_t number, const std::byte* bytes, Put& put) {
    Miss& miss = (*this)[number];
    std::uint32_t next = std::exchange(miss.repeats, kDelivered);
    put(miss.at, bytes + miss.skip, miss.size);
    for (; next != kNoRepeat; --live_repeats_) {
      Repeat& repeat = repeats_[next];
      put(repeat.at, bytes + repeat.skip, repeat.size);
      next = std::exchange(repeat.next, std::exchange(free_repeat_, next));
    }
  }

 private:
  static constexpr int kMostProbes = 32;

  struct Repeat {
    std::uint64_t at;
    std::uint16_t skip;
    std::uint16_t size;
    std::uint32_t next;
  };

  [[nodiscard]] std::size_t home_of(RegionId region, Piece piece) const {
    return (piece.bits() + std::rotl(std::uint64_t{region}, 44)) * 0x9e3779b97f4a7c15 >>
           table_shift_;
  }

  std::vector<Miss> misses_;
  std::uint32_t mask_ = 0;
  std::uint32_t count_ = 0;
  // A cell holds a number plus the base, which rises from call to call, so none need be cleared.
  std::vector<std::uint32_t> table_;
  std::size_t table_mask_ = 0;
  int table_shift_ = 0;
  std::uint32_t base_ = 1;
  std::size_t free_cell_ = 0;
  std::vector<Repeat> repeats_;
  std::uint32_t free_repeat_ = kNoRepeat;
  std::size_t live_repeats_ = 0;
};

}  // namespace ff
