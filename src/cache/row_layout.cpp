#include "cache/row_layout.h"

#include <cmath>

namespace ff {
namespace {

// That is 16% more memory, and five of the shortest records to a bucket of seven.
constexpr std::size_t kBytesPerBucket = 5 * row_record_bytes(kLeastPieceBytes);

// Long segments waste less at their ends, and short ones less while they are being filled.
std::size_t pages_per_segment(std::size_t capacity) {
  const auto balanced = static_cast<std::size_t>(std::sqrt(static_cast<double>(capacity)) / 2);
  return std::clamp<std::size_t>(std::bit_floor(balanced), 2, RowLayout::kMostSegmentPages);
}

}  // namespace

RowLayout::RowLayout(std::size_t capacity, std::size_t page_limit, std::size_t page_bytes)
    : capacity_(capacity),
      page_limit_(page_limit),
      page_shift_(std::countr_zero(page_bytes)),
      segment_pages_(pages_per_segment(capacity)),
      segments_(static_cast<SegmentId>((capacity - least_block_pages(capacity)) / segment_pages_)),
      homes_(capacity * page_bytes / std::min(kBytesPerBucket, 2 * page_bytes) + 1),
      set_words_(segments_ / 64 + 1) {
  const auto place = [&](std::size_t size) {
    return std::exchange(bytes_, bytes_ + whole_lines(size));
  };
  segments_at_ = place(segments_ * sizeof(RowSegment));
  segment_pages_at_ = place(segments_ * segment_pages_ * sizeof(Page));
  sets_at_ = place(kSegmentKinds * set_words_ * sizeof(std::uint64_t));
  pages_at_ = place(page_limit * sizeof(RowPage));
  index_at_ = place((homes_ + RowIndex::kReach) * sizeof(RowBucket));
  pinned_at_ = place(pinned_blocks() * sizeof(PinnedBlock));
  seats_at_ = place(kSeats * sizeof(RowSeat));
}

}  // namespace ff
