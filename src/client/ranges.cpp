#include "client/ranges.h"

#include <absl/cleanup/cleanup.h>

#include "client/block_reads.h"
#include "client/piece_reads.h"

namespace ff {
namespace {

// A smaller cache has no pages to spare for pieces.
constexpr std::size_t kLeastCacheBlocks = 8;
// So few ranges wait for a round trip, not for their bytes, so a block that saves a later miss
// pays. A longer batch gets a row for a sixteenth of a block's cost, and is judged by itself alone.
constexpr std::size_t kFewRanges = 64;

// Whether the ranges, in their order, use most of each block that they visit.
bool is_dense(Numbers offsets, std::size_t length) {
  std::uint64_t visits = 0;
  std::uint64_t bytes = 0;
  Span before{kBlockBytes * kMaxRegionBlocks, kBlockBytes * kMaxRegionBlocks + 1};
  for (const std::uint64_t offset : offsets) {
    const Span span = covering(offset, length);
    const std::uint64_t last_block = (span.end - 1) / kBlockBytes;
    visits += last_block - span.begin / kBlockBytes;
    visits += span.begin / kBlockBytes != (before.end - 1) / kBlockBytes ? 1 : 0;
    bytes += span.begin != before.begin ? span.end - span.begin
                                        : span.end - std::min(span.end, before.end);
    before = span;
  }
  return bytes * 16 >= visits * kBlockBytes * kDenseSixteenths;
}

bool needs_blocks(const Cursor& cursor, Numbers offsets, std::size_t length) {
  return length >= kBlockBytes || cursor.agent().cache_blocks() < kLeastCacheBlocks ||
         is_dense(offsets, length);
}

bool has_been_dense(Cursor& cursor, const RegionHandle& region, Numbers offsets) {
  return offsets.size() <= kFewRanges && cursor.density().is_dense(region.id);
}

// The offsets with the padding before them counted in, as the readers below take them. Nothing if a
// range has padding within it.
std::optional<std::vector<std::uint64_t>> with_padding(ByteLayout layout, Numbers offsets,
                                                       std::size_t length) {
  std::vector<std::uint64_t> placed;
  placed.reserve(offsets.size());
  for (const std::uint64_t offset : offsets) {
    const std::uint64_t block = layout.block_of(offset);
    if (offset + length > layout.start_of(block + 1)) return std::nullopt;
    placed.push_back(block * kBlockBytes + offset - layout.start_of(block));
  }
  return placed;
}

void gather_placed(Cursor& cursor, const std::shared_ptr<RegionHandle>& region, Numbers offsets,
                   std::size_t length, std::byte* out) {
  if (offsets.size() <= kFewRanges && length < kBlockBytes) {
    for (const std::uint64_t offset : offsets) {
      for_each_piece({offset, offset + length},
                     [&](Piece piece) { cursor.density().note(region->id, piece); });
    }
  }
  if (needs_blocks(cursor, offsets, length)) {
    return gather_blocks(cursor, region, offsets, length, out);
  }
  const Fetching fetching =
      has_been_dense(cursor, *region, offsets) ? Fetching::kNone : Fetching::kPieces;
  const auto [left, deadline] = gather_pieces(cursor, region, offsets, length, out, fetching);
  if (left.empty()) return;
  if (left.size() == offsets.size()) {
    return gather_blocks(cursor, region, offsets, length, out, deadline);
  }
  std::vector<std::uint64_t> starts(left.size());
  std::ranges::transform(left, starts.begin(), [&](std::size_t at) { return offsets[at]; });
  const auto bytes = std::make_unique_for_overwrite<std::byte[]>(left.size() * length);
  gather_blocks(cursor, region, starts, length, bytes.get(), deadline);
  for (std::size_t i = 0; i < left.size(); ++i) {
    std::memcpy(out + left[i] * length, &bytes[i * length], length);
  }
}

bool hints_as_pieces(Cursor& cursor, const std::shared_ptr<RegionHandle>& region, Numbers placed,
                     std::size_t length) {
  if (needs_blocks(cursor, placed, length) || has_been_dense(cursor, *region, placed)) return false;
  hint_pieces(cursor, region, placed, length);
  return true;
}

}  // namespace

void gather(Cursor& cursor, const std::shared_ptr<RegionHandle>& region, Numbers offsets,
            std::size_t length, std::byte* out) {
  if (offsets.empty()) return;
  region->check(offsets, length);
  cursor.begin_gather();
  const absl::Cleanup count = [&] { cursor.end_gather(offsets.size()); };
  const ByteLayout layout = region->layout;
  if (!layout.is_padded()) return gather_placed(cursor, region, offsets, length, out);
  if (const auto placed = with_padding(layout, offsets, length)) {
    return gather_placed(cursor, region, *placed, length, out);
  }
  BlockReads reads(cursor, region);
  for (const std::uint64_t offset : offsets) {
    layout.for_each_part(offset, length, [&](auto block, auto within, auto size) {
      reads.add(block, within, size, std::exchange(out, out + size));
    });
  }
  reads.finish();
}

void hint_ranges(Cursor& cursor, const std::shared_ptr<RegionHandle>& region, Numbers offsets,
                 std::size_t length) {
  if (offsets.empty()) return cursor.hint(*region, {});
  region->check(offsets, length);
  const ByteLayout layout = region->layout;
  if (!layout.is_padded()) {
    if (hints_as_pieces(cursor, region, offsets, length)) return;
  } else if (const auto placed = with_padding(layout, offsets, length)) {
    if (hints_as_pieces(cursor, region, *placed, length)) return;
  }
  std::vector<std::uint64_t> blocks;
  for (const std::uint64_t offset : offsets) {
    layout.for_each_part(offset, length, [&](auto block, auto /*within*/, auto /*size*/) {
      if (blocks.empty() || blocks.back() != block) blocks.push_back(block);
    });
  }
  cursor.hint(*region, blocks);
}

}  // namespace ff
