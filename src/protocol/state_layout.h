// Where an optimizer keeps its state for each row of a table.
//
// The state is a region of bare rows, and each of its extents holds the state of the rows in that
// extent of the table. Its first block holds none, and is the program's to use.
#pragma once

#include "protocol/region.h"
#include "protocol/write_messages.h"

namespace ff {

// From one row's state to the next. A few widths have a column of padding.
std::size_t state_stride(const StepTerms& terms);

class StateLayout {
 public:
  // For a table whose rows begin at `first_byte`. Empty if a row spans blocks, or if the first
  // begins past the first extent.
  static std::optional<StateLayout> of(const RegionInfo& table, std::uint64_t first_byte,
                                       const StepTerms& terms);

  [[nodiscard]] ByteLayout bytes() const { return bytes_; }
  [[nodiscard]] Extents extents() const { return extents_; }
  [[nodiscard]] std::uint64_t first_byte() const { return first_byte_; }
  [[nodiscard]] std::uint64_t size_bytes() const { return size_bytes_; }
  // Whether the region is laid out so, whatever its size.
  [[nodiscard]] bool describes(const RegionInfo& state) const {
    return state.extents == extents_ && state.block_bytes == bytes_.block_bytes() &&
           state.first_block_bytes == bytes_.first_block_bytes();
  }

 private:
  ByteLayout bytes_;
  Extents extents_;
  std::uint64_t first_byte_ = 0;
  std::uint64_t size_bytes_ = 0;
};

// How a new table for this rule keeps its states. It is false if the rule has none, or if that
// would take over a third more memory than a table and a state that lie apart.
InlineStates inline_states_for(const StepTerms& terms);
// The first block is the header's.
ByteLayout table_layout_for(const InlineStates& states);

// Whether a block ends inside one of the region's rows, which begin at `first_byte`.
bool rows_span_blocks(const RegionInfo& table, std::uint64_t first_byte, std::size_t row_bytes);

// The same rule as a server needs it, for the rows of one block.
class BlockStates {
 public:
  BlockStates(const RegionShape& table, const Stepping& stepping, std::uint32_t block);

  // All of their states lie from `begin` to `end`, which may reach out of the region.
  [[nodiscard]] std::int64_t begin() const { return offset_from_end(block_bytes_); }
  [[nodiscard]] std::int64_t end() const { return end_; }
  // The state of the row at this offset of the block. Empty unless it is in the block's shard and
  // in the region, whatever a program has claimed.
  [[nodiscard]] std::optional<std::int64_t> find(std::size_t offset) const {
    if (offset + row_bytes_ > block_bytes_) return std::nullopt;
    const std::int64_t state = offset_from_end(block_bytes_ - static_cast<std::uint32_t>(offset));
    return state >= least_ && state <= most_ ? std::optional(state) : std::nullopt;
  }

 private:
  [[nodiscard]] std::int64_t offset_from_end(std::uint32_t bytes) const {
    return end_ - bytes / row_bytes_ * stride_;
  }

  std::uint32_t block_bytes_;
  std::uint32_t row_bytes_;
  std::int64_t stride_;
  std::int64_t end_;
  std::int64_t least_;
  std::int64_t most_;
};

}  // namespace ff
