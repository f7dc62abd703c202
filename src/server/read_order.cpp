#include "server/read_order.h"

#include "protocol/bag_sums.h"

namespace ff {
namespace {

// Slices of a block keep small shares exact. A long answer has longer ones, since each takes time
// under a lock.
constexpr std::size_t kSlicesOfLongAnswer = 64;
// Finding a piece takes about as long as sending this many bytes at 25 Gb/s, and checking and
// adding one as long as sending this part of it.
constexpr std::uint32_t kLeastWorkBytes = 64;
constexpr std::uint32_t kBytesPerWorkByte = 4;

bool is_within_limits(const Gather& gather) {
  std::uint64_t pieces = 0;
  for (const GatherPart& part : gather.parts) pieces += part.pieces;
  return gather.parts.size() <= kMostGatherParts && pieces != 0 && pieces <= kMostGatherPieces &&
         gather.pieces.size() == pieces * sizeof(RoutedPiece) &&
         gather.answer_bytes <= kMostAnswerBytes;
}

class Slicer {
 public:
  explicit Slicer(ReadOrder& order)
      : order_(order),
        slice_bytes_(std::clamp<std::size_t>(order.head.answer_bytes / kSlicesOfLongAnswer,
                                             kBlockBytes, kSliceBytes)) {}

  // A piece or a sum. A shortened block has the link's bytes of a whole one.
  void add(const ReadOrder::Slice& next) {
    const bool is_full = slice_.link_bytes + next.link_bytes > slice_bytes_ ||
                         (order_.is_of_sums() && slice_.work_bytes + next.work_bytes > kSliceBytes);
    if (is_full && slice_.range.pieces != 0) finish();
    slice_.add(next);
  }
  // Returns the answer's bytes so far.
  std::uint32_t finish() {
    const std::uint32_t before = std::exchange(carried_, carried_ + slice_.link_bytes);
    slice_.link_bytes = wire_answer_bytes(carried_) - wire_answer_bytes(before);
    const AnswerRange last = order_.slices.emplace_back(slice_).range;
    slice_ = {{.first_piece = last.first_piece + last.pieces, .offset = last.offset + last.bytes}};
    return slice_.range.offset;
  }

 private:
  ReadOrder& order_;
  const std::size_t slice_bytes_;
  ReadOrder::Slice slice_;
  std::uint32_t carried_ = 0;  // By the slices before it.
};

// Only a batch may ask for sums, since single reads must not wait behind such work.
bool take_joins(ReadOrder& order) {
  order.is_sealed_blocks = false;
  order.joins_sum.reserve(order.pieces.size());
  for (RoutedPiece& piece : order.pieces) {
    order.joins_sum.push_back((piece.offset & kJoinsSum) != 0 ? 1 : 0);
    piece.offset &= ~kJoinsSum;
  }
  for (GatherPart& part : order.head.parts) part.is_uncached = true;
  return order.head.urgency == Urgency::kBatch &&
         std::ranges::all_of(order.head.parts, is_float, &GatherPart::summed_as);
}

void slice_pieces(ReadOrder& order, const GatherPart& part, std::span<const RoutedPiece> pieces,
                  std::size_t block_bytes, Slicer& slicer) {
  for (const RoutedPiece piece : pieces) {
    const bool is_whole = piece.length == block_bytes;
    order.is_sealed_blocks &= is_whole && part.sealed_epoch != 0;
    slicer.add({{.pieces = 1, .bytes = piece.length},
                is_whole ? static_cast<std::uint32_t>(kBlockBytes) : piece.length,
                is_whole ? 1U : 0U,
                kLeastWorkBytes});
  }
}

bool slice_sums(const ReadOrder& order, const GatherPart& part, std::size_t first, Slicer& slicer) {
  if (part.pieces == 0) return true;
  const auto element = static_cast<ff_element>(part.summed_as);
  const std::uint32_t row_bytes = order.pieces[first].length;
  const std::uint32_t bytes = sum_bytes(element, row_bytes);
  const std::uint32_t work_bytes = std::max(kLeastWorkBytes, row_bytes / kBytesPerWorkByte);
  if (order.joins_sum[first] != 0 || row_bytes % stored_bytes(element) != 0) return false;
  std::uint32_t rows = 0;
  for (std::size_t at = first, end = first + part.pieces; at < end; ++at) {
    if (order.pieces[at].length != row_bytes || ++rows > kMostSummedPieces) return false;
    if (at + 1 != end && order.joins_sum[at + 1] != 0) continue;
    slicer.add({{.pieces = rows, .bytes = bytes}, bytes, 0, rows * work_bytes});
    rows = 0;
  }
  return true;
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

  std::uint32_t end = 0;
  for (const GatherPart& part : gather.parts) order->part_ends.push_back(end += part.pieces);
  if (std::ranges::any_of(gather.parts, &GatherPart::summed_as) && !take_joins(*order)) {
    return nullptr;
  }
  Slicer slicer(*order);
  for (std::size_t next = 0; const GatherPart& part : gather.parts) {
    const std::size_t block_bytes = options.block_bytes_of(part.region);
    const auto pieces = std::span(order->pieces).subspan(next, part.pieces);
    const auto fits = [&](RoutedPiece piece) {
      return piece.piece().fits(block_bytes) && piece.block < part.blocks && piece.shard < shards;
    };
    if (!std::ranges::all_of(pieces, fits)) return nullptr;
    if (!order->is_of_sums()) {
      slice_pieces(*order, part, pieces, block_bytes, slicer);
    } else if (!slice_sums(*order, part, next, slicer)) {
      return nullptr;
    }
    next += part.pieces;
  }
  return slicer.finish() == gather.answer_bytes ? std::move(order) : nullptr;
}

}  // namespace ff
