#include "server/read_order.h"

namespace ff {
namespace {

// Slices of a block keep small shares exact. A long answer has longer ones, since each takes time
// under a lock.
constexpr std::size_t kSlicesOfLongAnswer = 64;

bool is_within_limits(const Gather& gather) {
  std::uint64_t pieces = 0;
  for (const GatherPart& part : gather.parts) pieces += part.pieces;
  return gather.parts.size() <= kMostGatherParts && pieces != 0 && pieces <= kMostGatherPieces &&
         gather.pieces.size() == pieces * sizeof(RoutedPiece) &&
         gather.answer_bytes <= kMostAnswerBytes;
}

}  // namespace

AnswerRange whole_range(const Gather& gather) {
  return {0, static_cast<std::uint32_t>(pieces_in(gather.pieces).size()), 0, gather.answer_bytes};
}

OrderPtr ReadOrder::from(const Gather& gather, Asker asker, const ServerOptions& options,
                         std::size_t shards, Nanos now) {
  if (!is_within_limits(gather)) return nullptr;
  auto order = std::make_shared<ReadOrder>();
  order->head = gather;
  order->head.pieces = {};
  order->asker = asker;
  order->came_at = now;
  order->pieces.assign(pieces_in(gather.pieces).begin(), pieces_in(gather.pieces).end());

  const std::size_t slice_bytes =
      std::clamp<std::size_t>(gather.answer_bytes / kSlicesOfLongAnswer, kBlockBytes, kSliceBytes);
  Slice slice;
  std::uint32_t carried = 0;  // By the slices before it. A shortened block counts as a whole one.
  const auto end_slice = [&] {
    const std::uint32_t before = std::exchange(carried, carried + slice.link_bytes);
    slice.link_bytes = wire_answer_bytes(carried) - wire_answer_bytes(before);
    const AnswerRange last = order->slices.emplace_back(slice).range;
    slice = {{.first_piece = last.first_piece + last.pieces, .offset = last.offset + last.bytes}};
  };
  std::uint32_t end = 0;
  for (const GatherPart& part : gather.parts) {
    const std::size_t block_bytes = options.block_bytes_of(part.region);
    for (const RoutedPiece piece : std::span(order->pieces).subspan(end, part.pieces)) {
      if (!piece.piece().fits(block_bytes) || piece.block >= part.blocks || piece.shard >= shards) {
        return nullptr;
      }
      const bool is_whole = piece.length == block_bytes;
      const std::uint32_t bytes = is_whole ? kBlockBytes : piece.length;
      if (slice.link_bytes + bytes > slice_bytes) end_slice();
      ++slice.range.pieces;
      slice.range.bytes += piece.length;
      slice.link_bytes += bytes;
      slice.whole_blocks += is_whole ? 1 : 0;
      order->is_sealed_blocks &= is_whole && part.sealed_epoch != 0;
    }
    order->part_ends.push_back(end += part.pieces);
  }
  end_slice();
  return slice.range.offset == gather.answer_bytes ? std::move(order) : nullptr;
}

}  // namespace ff
