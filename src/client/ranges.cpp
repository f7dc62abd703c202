#include "client/ranges.h"

#include <absl/cleanup/cleanup.h>

#include "client/block_reads.h"
#include "client/row_prefetcher.h"

namespace ff {
namespace {

// A smaller cache has no pages to spare for pieces.
constexpr std::size_t kLeastCacheBlocks = 8;
// So few ranges wait for a round trip, not for their bytes, so a block that saves a later miss
// pays. A longer batch gets a row for a sixteenth of a block's cost, and is judged by itself alone.
constexpr std::size_t kFewRanges = 64;

// Whether the ranges, in their order, use so much of each block that they visit. Padding is too
// little to matter.
bool is_dense(const RowPart& part, int sixteenths) {
  std::uint64_t visits = 0;
  std::uint64_t bytes = 0;
  Span before{kBlockBytes * kMaxRegionBlocks, kBlockBytes * kMaxRegionBlocks + 1};
  const std::uint64_t most_bytes =
      part.stops == nullptr ? part.ids.size() * std::max(part.row_bytes, 2 * kLeastPieceBytes)
                            : ~std::uint64_t{0};
  for (std::size_t index = 0; index < part.ids.size(); ++index) {
    if (visits * (kBlockBytes / 16) * sixteenths > most_bytes) return false;
    if (part.length(index) == 0) continue;
    const Span span = covering(part.offset(index), part.length(index));
    const std::uint64_t last_block = (span.end - 1) / kBlockBytes;
    visits += last_block - span.begin / kBlockBytes;
    visits += span.begin / kBlockBytes != (before.end - 1) / kBlockBytes ? 1 : 0;
    bytes += span.begin != before.begin ? span.end - span.begin
                                        : span.end - std::min(span.end, before.end);
    before = span;
  }
  return bytes * 16 >= visits * kBlockBytes * sixteenths;
}

bool may_use_blocks(const Cursor& cursor, const RowParts& rows) {
  if (rows.parts.size() != 1 || rows.parts.front().is_uncached) return false;
  return !begins_in_pin(cursor, rows.parts.front());
}

// The first few of scattered rows are enough to show that they are.
bool needs_blocks(const Cursor& cursor, const RowPart& part) {
  return part.row_bytes >= kBlockBytes || cursor.agent().cache_blocks() < kLeastCacheBlocks ||
         ((part.ids.size() <= kFewRanges ||
           is_dense(part.slice(0, kFewRanges), kDenseSixteenths / 4)) &&
          is_dense(part, kDenseSixteenths));
}

bool has_been_dense(Cursor& cursor, const RowPart& part) {
  return part.ids.size() <= kFewRanges && cursor.density().is_dense(part.region->id);
}

// Calls use(block, offset within it, size), in the order of the ranges.
void for_each_block_part(const RowPart& part, const auto& use) {
  const ByteLayout layout = part.region->layout();
  for (std::size_t index = 0; index < part.ids.size();) {
    const std::uint64_t start = part.offset(index);
    std::uint64_t end = start;
    while (index < part.ids.size() && part.offset(index) == end) end += part.length(index++);
    layout.for_each_part(start, end - start, use);
  }
}

// The offsets with the padding before them counted in, as gather_blocks takes them. Nothing if a
// range has padding within it.
std::optional<std::vector<std::uint64_t>> with_padding(const RowPart& part) {
  const ByteLayout layout = part.region->layout();
  std::vector<std::uint64_t> placed(part.ids.size());
  for (std::size_t index = 0; index < placed.size(); ++index) {
    const std::uint64_t offset = part.offset(index);
    const std::uint64_t block = layout.block_of(offset);
    if (layout.is_padded() && offset + part.row_bytes > layout.start_of(block + 1)) {
      return std::nullopt;
    }
    placed[index] = block * kBlockBytes + offset - layout.start_of(block);
  }
  return placed;
}

void read_from_blocks(Cursor& cursor, const std::shared_ptr<RegionHandle>& region,
                      const RowPart& part) {
  std::byte* out = CopyRows::address_of(part.at);
  if (const auto placed = part.stops == nullptr ? with_padding(part) : std::nullopt) {
    return gather_blocks(cursor, region, *placed, part.row_bytes, out);
  }
  BlockReads reads(cursor, region);
  for_each_block_part(part, [&](auto block, auto within, auto size) {
    reads.add(block, within, size, std::exchange(out, out + size));
  });
  reads.finish();
}

void hint_blocks(Cursor& cursor, const RegionHandle& region, const RowPart& part) {
  std::vector<std::uint64_t> blocks;
  for_each_block_part(part, [&](auto block, auto /*within*/, auto /*size*/) {
    if (blocks.empty() || blocks.back() != block) blocks.push_back(block);
  });
  cursor.hint(region, blocks);
}

}  // namespace

void read_ranges(Cursor& cursor) {
  const RowParts& rows = cursor.rows().parts();
  cursor.begin_gather();
  const absl::Cleanup count = [&] { cursor.end_gather(rows.ranges); };
  if (!may_use_blocks(cursor, rows)) return cursor.rows().read(RowReads::Fetching::kPieces);
  const RowPart& part = rows.parts.front();
  const bool is_few = part.ids.size() <= kFewRanges && part.row_bytes < kBlockBytes;
  if (!needs_blocks(cursor, part)) {
    return cursor.rows().read(is_few ? RowReads::Fetching::kByDensity
                                     : RowReads::Fetching::kPieces);
  }
  if (is_few && part.stops == nullptr) {
    for_each_block_part(part, [&](std::uint32_t block, std::uint16_t within, std::uint16_t size) {
      cursor.density().note(part.region->id, {block, within, size});
    });
  }
  read_from_blocks(cursor, *rows.regions.front(), part);
}

std::shared_ptr<StartedReading> start_ranges(Cursor& cursor) {
  const RowParts& rows = cursor.rows().parts();
  if (rows.parts.empty()) return nullptr;
  RowPrefetcher& prefetcher = cursor.prefetcher();
  auto reading =
      std::make_shared<StartedReading>(cursor.link(), cursor.attachment(), prefetcher.tally());
  for (std::size_t part = 0; part < rows.parts.size(); ++part) {
    reading->add(rows.parts[part], *rows.regions[part]);
  }
  prefetcher.start(reading);
  prefetcher.wake();
  cursor.end_gather(rows.ranges);
  return reading;
}

void hint_ranges(Cursor& cursor) {
  const RowParts& rows = cursor.rows().parts();
  if (may_use_blocks(cursor, rows) &&
      (needs_blocks(cursor, rows.parts.front()) || has_been_dense(cursor, rows.parts.front()))) {
    return hint_blocks(cursor, *rows.handles.front(), rows.parts.front());
  }
  if (!cursor.has_agent(clock_now())) {
    for (const RowPart& part : rows.parts) cursor.count_dropped_hints(part.bytes());
    return;
  }
  for (std::size_t part = 0; part < rows.parts.size(); ++part) {
    cursor.call_counts().enter(*rows.handles[part]);
    cursor.prefetcher().hint(cursor.attachment(), rows.parts[part], *rows.regions[part]);
  }
  if (!rows.parts.empty()) cursor.prefetcher().wake();
}

}  // namespace ff
