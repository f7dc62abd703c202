// What a call asks for, and how that is cut into pieces.
#pragma once

#include <memory>

#include "protocol/pieces.h"
#include "protocol/region.h"

namespace ff {

// Ranges of one region's bytes, all of which lie in it. Each starts at first_byte + id * stride.
struct RowPart {
  const RegionInfo* region = nullptr;
  std::uint64_t first_byte = 0;
  std::uint64_t stride = 1;
  std::uint64_t row_bytes = 0;
  std::span<const std::uint64_t> ids;
  const std::uint64_t* stops = nullptr;  // The id after each range's last row. Null: one row each.
  std::uint64_t at = 0;                  // Where they go, back to back, as the sink counts places.
  // The program is about to change these rows, which would end any copy of them.
  bool is_uncached = false;

  [[nodiscard]] std::uint64_t offset(std::size_t index) const {
    return first_byte + ids[index] * stride;
  }
  [[nodiscard]] std::uint64_t length(std::size_t index) const {
    return stops == nullptr ? row_bytes : (stops[index] - ids[index]) * row_bytes;
  }
  [[nodiscard]] std::uint64_t bytes() const;
  // The same with only these of its ranges. They have no place.
  [[nodiscard]] RowPart slice(std::size_t first, std::size_t count) const {
    return {region,
            first_byte,
            stride,
            row_bytes,
            ids.subspan(first, count),
            stops == nullptr ? nullptr : stops + first};
  }
};

// Of bytes that lie within one block.
inline Piece piece_at(ByteLayout layout, std::uint64_t offset, std::uint64_t length) {
  const std::uint64_t block = layout.block_of(offset);
  // Put together in a register, since reading narrow stores back as one word is slow.
  return std::bit_cast<Piece>(block | (offset - layout.start_of(block)) << 32 | length << 48);
}

// A part with a copy of its ids. `owner` keeps its region alive.
class OwnedPart {
 public:
  OwnedPart(const RowPart& part, std::shared_ptr<const void> owner);

  [[nodiscard]] const RowPart& part() const { return part_; }
  [[nodiscard]] const std::shared_ptr<const void>& owner() const { return owner_; }

 private:
  RowPart part_;
  std::shared_ptr<const void> owner_;
  std::unique_ptr<std::uint64_t[]> numbers_;
};

// The bytes of a piece that a range wants, and their place.
struct Excerpt {
  std::uint64_t at;
  std::uint16_t skip;
  std::uint16_t size;
};

// Cuts a part's ranges at the ends of blocks, a few at a time. A range that is shorter than a 64th
// of a block gets the aligned 64ths that cover it, so that it brings its neighbours.
class Cutter {
 public:
  Cutter() = default;
  Cutter(const RowPart& part, std::size_t block_bytes)
      : part_(part), least_bytes_(std::max<std::size_t>(block_bytes / kLeastPieceBytes, 1)) {}

  [[nodiscard]] bool is_done() const { return range_ == part_.ids.size(); }
  [[nodiscard]] std::size_t ranges_done() const { return range_; }
  void skip_to(std::size_t range);
  // Up to so many of the next ranges, with their place. None while one is partly cut.
  [[nodiscard]] RowPart next(std::size_t most) const {
    RowPart ranges =
        part_.slice(range_, cut_bytes_ == 0 ? std::min(most, part_.ids.size() - range_) : 0);
    ranges.at = part_.at;
    return ranges;
  }
  // Some of those have been read without being cut.
  void pass(std::size_t ranges, std::size_t bytes) {
    range_ += ranges;
    part_.at += bytes;
  }
  // Returns how many it has filled in, which is 0 only if it is done. There is room for two or
  // more.
  std::size_t cut(std::span<Piece> pieces, Excerpt* excerpts);

  // The first piece of one range that is not empty.
  static Piece first_of(const RowPart& part, std::size_t index, std::size_t block_bytes);

 private:
  template <bool kIsPadded>
  std::size_t cut_short_rows(std::span<Piece> pieces, Excerpt* excerpts);

  RowPart part_;
  std::size_t least_bytes_ = 1;
  std::size_t range_ = 0;
  std::uint64_t cut_bytes_ = 0;  // Of that range.
};

}  // namespace ff
