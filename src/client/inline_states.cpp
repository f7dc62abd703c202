#include "client/inline_states.h"

#include "client/ranges.h"
#include "client/scatter.h"

namespace ff {
namespace {

// The same bytes as ranges of the table's whole blocks, padding included.
class PaddingRanges {
 public:
  PaddingRanges(const RegionInfo& table, std::span<const Span> spans) : unpadded_(table) {
    const std::size_t block_states = table.inline_states.bytes_per_block(table.block_bytes);
    const auto add = [&](std::uint64_t block, std::size_t offset, std::size_t length) {
      const std::uint64_t start = (block + 1) * kBlockBytes + table.block_bytes + offset;
      if (stops_.empty() || stops_.back() != start) {
        starts_.push_back(start);
        stops_.push_back(start);
      }
      stops_.back() += length;
    };
    for (const auto [begin, end] : spans)
      ByteLayout(block_states, block_states).for_each_part(begin, end - begin, add);
    unpadded_.size_bytes = table.blocks() * kBlockBytes;
    unpadded_.block_bytes = unpadded_.first_block_bytes = kBlockBytes;
  }

  [[nodiscard]] RowPart part(std::uint64_t place = 0) const {
    return {
        .region = &unpadded_, .row_bytes = 1, .ids = starts_, .stops = stops_.data(), .at = place};
  }

 private:
  RegionInfo unpadded_;
  std::vector<std::uint64_t> starts_;
  std::vector<std::uint64_t> stops_;
};

Cursor& cursor_of(const ff_region& table) {
  Cursor& cursor = table.job->client.cursor();
  cursor.follow_if_replaced();
  return cursor;
}

}  // namespace

std::uint64_t inline_state_bytes(const RegionInfo& table, std::uint64_t size_bytes) {
  const auto [row_bytes, state_bytes] = table.inline_states;
  return (size_bytes - std::min<std::uint64_t>(size_bytes, kBlockBytes)) / row_bytes * state_bytes;
}

void read_inline_states(const ff_region& table, std::span<const Span> spans, std::byte* out) {
  const PaddingRanges ranges(table.handle->info(), spans);
  const RowPart part = ranges.part(CopyRows::place_of(out));
  if (part.ids.empty()) return;
  Cursor& cursor = cursor_of(table);
  cursor.rows().parts().clear();
  cursor.rows().parts().add(part, table.handle);
  read_ranges(cursor);
}

void load_inline_states(const ff_region& table, std::uint64_t offset, Bytes states) {
  const Span span{offset, offset + states.size()};
  const PaddingRanges ranges(table.handle->info(), {&span, 1});
  scatter_with_padding(cursor_of(table), {table.handle, ranges.part(), states.data()});
}

}  // namespace ff
