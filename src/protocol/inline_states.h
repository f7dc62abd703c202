// A table that is made for an optimizer keeps its rows' states in the padding of their own blocks,
// after the last row and in the same order. One version of a block then holds a row's step and its
// state's, so a step needs no debt: see server/debts.h.
#pragma once

#include "base/fields.h"
#include "base/types.h"

namespace ff {

// The catalog has it for two regions. The table's says that the padding is in use. That of the one
// state which is made together with the table says that its rows lie there.
struct InlineStates {
  std::uint16_t row_bytes = 0;  // 0 for any other region.
  std::uint16_t state_bytes = 0;

  explicit operator bool() const { return row_bytes != 0; }
  // Both take the number of a block's bytes that rows fill.
  [[nodiscard]] std::uint32_t bytes_per_block(std::uint32_t block_bytes) const {
    return block_bytes / row_bytes * state_bytes;
  }
  [[nodiscard]] std::uint32_t offset_for(std::uint32_t row_offset,
                                         std::uint32_t block_bytes) const {
    return block_bytes + bytes_per_block(row_offset);
  }

  FF_FIELDS(row_bytes, state_bytes)
  bool operator==(const InlineStates&) const = default;
};

}  // namespace ff
