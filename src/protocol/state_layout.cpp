#include "protocol/state_layout.h"

namespace ff {

// The states of a prime number of columns that don't fit in a block could be cut only into tiny
// blocks. One more column makes the number even.
std::size_t state_stride(const StepTerms& terms) {
  const std::size_t bytes = terms.state_bytes();
  if (bytes <= kBlockBytes || terms.columns * terms.real_bytes() <= kBlockBytes) return bytes;
  for (std::size_t factor = 2; factor * factor <= terms.columns; ++factor) {
    if (terms.columns % factor == 0) return bytes;
  }
  return bytes + bytes / terms.columns;
}

InlineStates inline_states_for(const StepTerms& terms) {
  const std::size_t row_bytes = terms.row_bytes();
  const std::size_t state_bytes = terms.state_bytes();
  const std::size_t rows = kBlockBytes / (row_bytes + state_bytes);
  const std::size_t bytes_apart = kBlockBytes / (kBlockBytes / row_bytes) + state_bytes;
  if (state_bytes == 0 || 3 * kBlockBytes > 4 * rows * bytes_apart) return {};
  return {static_cast<std::uint16_t>(row_bytes), static_cast<std::uint16_t>(state_bytes)};
}

ByteLayout table_layout_for(const InlineStates& states) {
  return {kBlockBytes / (states.row_bytes + states.state_bytes) * states.row_bytes, kBlockBytes};
}

// Ends are evenly spaced, so the first two tell.
bool rows_span_blocks(const RegionInfo& table, std::uint64_t first_byte, std::size_t row_bytes) {
  const ByteLayout layout = table.layout();
  const auto splits = [&](std::uint64_t end) {
    return end < table.size_bytes && (end - first_byte) % row_bytes != 0;
  };
  const std::uint64_t end = layout.start_of(layout.block_of(first_byte) + 1);
  return splits(end) || splits(end + layout.block_bytes());
}

std::optional<StateLayout> StateLayout::of(const RegionInfo& table, std::uint64_t first_byte,
                                           const StepTerms& terms) {
  const std::size_t row_bytes = terms.row_bytes();
  const std::size_t state_bytes = state_stride(terms);
  const std::uint64_t first_block = table.layout().block_of(first_byte);
  if (row_bytes > table.block_bytes || first_block >= kExtentBlocks ||
      first_byte > table.size_bytes || rows_span_blocks(table, first_byte, row_bytes)) {
    return std::nullopt;
  }
  // The fullest blocks that divide an extent's states. One that fits in a block spans none.
  const std::size_t extent_bytes = kExtentBlocks * (table.block_bytes / row_bytes) * state_bytes;
  const std::size_t unit = state_bytes <= kBlockBytes ? state_bytes : terms.real_bytes();
  std::size_t block_bytes = kBlockBytes - kBlockBytes % unit;
  while (extent_bytes % block_bytes != 0) block_bytes -= unit;

  const std::size_t first_rows =
      (table.layout().start_of(first_block + 1) - first_byte) / row_bytes +
      (kExtentBlocks - 1 - first_block) * (table.block_bytes / row_bytes);
  const std::size_t first_bytes = first_rows * state_bytes;
  StateLayout layout;
  layout.bytes_ = {block_bytes, kBlockBytes};
  layout.extents_ = {
      static_cast<std::uint32_t>(extent_bytes / block_bytes),
      static_cast<std::uint32_t>(layout.bytes_.blocks_for(kBlockBytes + first_bytes))};
  layout.first_byte_ = layout.bytes_.start_of(layout.extents_.first_blocks) - first_bytes;
  layout.size_bytes_ =
      layout.first_byte_ + (table.size_bytes - first_byte) / row_bytes * state_bytes;
  return layout;
}

// It counts from the ends of the extents, which need no knowledge of a table's header.
BlockStates::BlockStates(const RegionShape& table, const Stepping& stepping, std::uint32_t block)
    : block_bytes_(block == 0 ? table.first_block_bytes : table.block_bytes),
      row_bytes_(static_cast<std::uint32_t>(stepping.terms.row_bytes())),
      stride_(static_cast<std::int64_t>(state_stride(stepping.terms))) {
  const RegionShape& shape = stepping.state_shape;
  const auto start_of = [&](std::uint64_t extent) {
    const std::uint64_t first = std::max<std::uint64_t>(stepping.state_extents.start_of(extent), 1);
    return static_cast<std::int64_t>(
        ByteLayout(shape.block_bytes, shape.first_block_bytes).start_of(first));
  };
  const std::uint32_t extent = block / kExtentBlocks;
  const std::int64_t blocks_after = kExtentBlocks - 1 - block % kExtentBlocks;
  end_ = start_of(extent + 1) - blocks_after * (table.block_bytes / row_bytes_) * stride_;
  least_ = start_of(extent);
  most_ = std::min(start_of(extent + 1), static_cast<std::int64_t>(shape.size_bytes)) - stride_;
}

}  // namespace ff
