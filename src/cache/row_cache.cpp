#include "cache/row_cache.h"

namespace ff {
namespace {

template <typename T>
std::span<T> array_at(RowState* tables, std::size_t offset, std::size_t count) {
  return {reinterpret_cast<T*>(reinterpret_cast<std::byte*>(tables) + offset), count};
}

}  // namespace

RowCache::RowCache(const CacheLayout& whole, std::byte* memory)
    : layout(whole.rows()),
      stamps(whole.capacity(), memory + whole.stamps_offset()),
      bytes(memory),
      state(reinterpret_cast<RowState*>(memory + whole.rows_offset())),
      segments(array_at<RowSegment>(state, layout.segments_at_, layout.segments_)),
      segment_pages(array_at<std::atomic<Page>>(state, layout.segment_pages_at_,
                                                layout.segments_ * layout.segment_pages_)),
      sets(array_at<std::atomic<std::uint64_t>>(state, layout.sets_at_,
                                                kSegmentKinds * layout.set_words_)),
      pages(array_at<RowPage>(state, layout.pages_at_, layout.page_limit_)),
      homes(array_at<RowBucket>(state, layout.index_at_, layout.homes_)),
      pinned_blocks(array_at<PinnedBlock>(state, layout.pinned_at_, layout.pinned_blocks())),
      seats(array_at<RowSeat>(state, layout.seats_at_, kSeats)) {}

// All start as untouched, so that count runs down from 0.
std::size_t RowCache::count(SegmentKind kind) const {
  const std::int64_t all = layout.segments();
  const auto counted = static_cast<std::int32_t>(state->counts[static_cast<std::size_t>(kind)]);
  return std::clamp<std::int64_t>(counted + (kind == SegmentKind::kUntouched ? all : 0), 0, all);
}

std::size_t RowCache::room_bytes() const {
  using enum SegmentKind;
  return (count(kUntouched) + count(kLasting) + count(kPassing) + count(kFree)) *
         layout.segment_bytes();
}

RowCache::Pin RowCache::pin_of(RegionId region) const {
  const std::size_t reach = std::min<std::size_t>(state->pins[region % kMaxPins].reach, kMaxPins);
  for (std::size_t step = 0; step < reach; ++step) {
    const RowPin& pin = state->pins[(region + step) % kMaxPins];
    if (pin.region != region) continue;
    const auto rest = pinned_blocks.subspan(std::min<std::size_t>(pin.first, pinned_blocks.size()));
    return {rest.first(std::min<std::size_t>(pin.blocks, rest.size())), pin.dropped};
  }
  return {};
}

#if defined(__SANITIZE_THREAD__)
__attribute__((no_sanitize("thread"))) void overwrite(std::byte* to, Bytes from) {
  for (volatile std::byte* next = to; const std::byte each : from) *next++ = each;
}
#else
void overwrite(std::byte* to, Bytes from) { std::memcpy(to, from.data(), from.size()); }
#endif

}  // namespace ff
