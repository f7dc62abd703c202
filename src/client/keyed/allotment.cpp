#include "client/keyed/allotment.h"

#include <algorithm>

namespace ff::keyed {
namespace {

// What is taken ahead saves three round trips, and is lost when its process ends.
constexpr std::uint64_t kMadePerRowAhead = 32;
constexpr std::uint64_t kMostRowsAhead = 4096;
constexpr std::uint64_t kRowsPerBucketAhead = 12;

}  // namespace

void Spares::add(const Spares& more) {
  rows.insert(rows.end(), more.rows.begin(), more.rows.end());
  buckets.insert(buckets.end(), more.buckets.begin(), more.buckets.end());
  made += more.made;
}

Accesses Allotment::advance() {
  switch (next_) {
    case Next::kBegin:
      if (has_enough()) return {};
      [[fallthrough]];
    case Next::kRead:
      next_ = Next::kPlan;
      return {reading_of(swap_.seen)};
    case Next::kPlan:
      layout_.learn(swap_.seen);
      // A winner whose mark has been overwritten leaves its room unused, which is safe.
      if (std::ranges::count(swap_.seen.marks, mark_) != 0) spares_.add(std::exchange(hoped_, {}));
      if (has_enough()) return {};
      plan();
      next_ = Next::kSwap;
      return {{.kind = Access::kGrow, .length = layout_.offset_of_block(swap_.desired.blocks)}};
    case Next::kSwap:
      next_ = Next::kRead;
      return {{Access::kSwap, {kHeaderBytes}, sizeof swap_, &swap_}};
  }
  return {};
}

bool Allotment::has_enough() const {
  return spares_.rows.size() >= needs_.rows && spares_.buckets.size() >= needs_.buckets &&
         needs_.last_number >> layout_.directory_bits() == 0;
}

void Allotment::plan() {
  Space& space = swap_.desired = swap_.seen;
  space.marks[space.turn++ % space.marks.size()] = mark_;
  hoped_ = {};
  const std::size_t ahead = std::min(spares_.made / kMadePerRowAhead, kMostRowsAhead);
  const auto lacking = [](std::size_t wanted, const std::vector<Place>& held) {
    return wanted - std::min(wanted, held.size());
  };
  take(lacking(needs_.rows + ahead, spares_.rows), space.next_row, layout_.rows_per_block(),
       hoped_.rows);
  take(lacking(needs_.buckets + ahead / kRowsPerBucketAhead, spares_.buckets), space.next_bucket,
       layout_.buckets_per_block(), hoped_.buckets);
  for (std::size_t segment = 1; segment <= Layout::segment_of(needs_.last_number); ++segment) {
    if (space.segments[segment] != 0) continue;
    const std::uint64_t bytes = sizeof(Place) << (kFirstSegmentBits + segment - 1);
    space.segments[segment] = take_blocks((bytes - 1) / layout_.block_bytes() + 1);
  }
}

std::uint32_t Allotment::take_blocks(std::uint64_t count) {
  const std::uint32_t most =
      UINT32_MAX / std::max(layout_.rows_per_block(), layout_.buckets_per_block());
  const std::uint64_t end = swap_.desired.blocks + count;
  if (end > most) {
    fail(FF_LIMIT, "keyed table '{}' is full: it may have {} blocks", layout_.name(), most);
  }
  return std::exchange(swap_.desired.blocks, static_cast<std::uint32_t>(end));
}

void Allotment::take(std::size_t count, Place& next, std::uint32_t per_block,
                     std::vector<Place>& out) {
  while (out.size() < count) {
    if (next % per_block == 0) next = take_blocks(1) * per_block;
    out.push_back(next++);
  }
}

}  // namespace ff::keyed
