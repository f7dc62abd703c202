#include "agent/job_pages.h"

#include "base/error.h"

namespace ff {

using enum SegmentKind;

constexpr std::size_t kPagesPerStep = 64;

// Blocks need twice their probation, so that prefetched ones don't push each other out.
PageShare::Sides JobPages::sides() const {
  return {.rows = loans_.pages(),
          .blocks = rows_.layout.capacity() - blocks_.lent_pages(),
          .blocks_need = 2 * blocks_.probation_blocks()};
}

bool JobPages::take_from_rows() {
  return std::ranges::any_of(std::array{kUntouched, kFree, kLasting, kPassing},
                             [&](SegmentKind kind) { return loans_.take_back(kind); });
}

Page JobPages::take_from_blocks(MakeRoom make_room) {
  make_room();
  return blocks_.lend_page();
}

void JobPages::before_block(BlockKey key) {
  loans_.claim_untouched();
  if (blocks_.lent_pages() == 0) return;
  share_.note_block_fetched(key);
  kept_.note_block_fetched();
  kept_.review();
  blocks_until_taking_ -= std::min<std::size_t>(blocks_until_taking_, 1);
  if (blocks_.free_frames() != 0 || release_some() || blocks_until_taking_ != 0) return;
  share_.note_row_regrets(rows_.state->regret_bytes.exchange(0));
  if (rows_.count(kUntouched) == 0 && !share_.blocks_take(sides())) return;
  // Clearing a segment is the longest step here, so a program can't have it done for each block.
  blocks_until_taking_ = rows_.layout.segment_pages();
  take_from_rows();
}

void JobPages::lend_to_rows(MakeRoom make_room) {
  rows_.state->wants_pages = 0;
  if (keep_some(make_room)) {
    rows_.state->wants_pages = 1;
    return;
  }
  if (rows_.count(kUntouched) != 0 || !loans_.can_lend()) return;
  loans_.yield_untouched();
  const std::size_t count = rows_.layout.segment_pages();
  if (blocks_.free_frames() < count + share_.least()) release_some();
  share_.note_row_regrets(rows_.state->regret_bytes.exchange(0));
  const bool are_free = blocks_.free_frames() >= count && sides().blocks >= share_.least() + count;
  if (!are_free && !share_.rows_take(sides())) return;
  std::vector<Page> pages(count);
  for (Page& page : pages) page = take_from_blocks(make_room);
  std::ranges::sort(pages);  // A row that runs on into the next page in memory is faster to read.
  loans_.lend(std::move(pages));
  rows_.state->is_full = are_free ? 0 : rows_.state->is_full.load();
  rows_.state->wants_pages = 1;
}

bool JobPages::keep_some(MakeRoom make_room) {
  kept_.review();
  if (!kept_.incomplete()) kept_.take_request();
  const std::optional<RegionId> region = kept_.incomplete();
  if (region && !release_some()) add_pages(*region, make_room);
  return region.has_value();
}

bool JobPages::pin_some(RegionId region, std::uint64_t blocks, MakeRoom make_room) {
  if (blocks == 0) return true;
  if (release_some()) return false;
  const std::size_t capacity = rows_.layout.capacity();
  const std::size_t page_bytes = rows_.layout.page_bytes();
  if (const std::size_t had = kept_.has(region) ? 0 : pins_.promised_pages(region); blocks > had) {
    const std::size_t others = pins_.promised_pages() - kept_.pages() - had;
    const std::size_t most = most_fixed_pages();
    if (blocks > most - others) {
      fail(FF_FULL,
           "can't pin {} bytes: with a local_bytes of {} the job can pin {}, and has pinned {}",
           blocks * page_bytes, capacity * page_bytes, most * page_bytes, others * page_bytes);
    }
    if (kept_.end_all()) return false;  // Those that still fit will be asked for again.
    if (had != 0) {                     // It has grown, and begins again once it has been released.
      pins_.require_room(region, blocks);
      pins_.end(region);
      return false;
    }
    pins_.begin(region, blocks);
  }
  if (!add_pages(region, make_room)) {
    fail(FF_FULL, "can't pin {} bytes: stopped processes of the job hold too much of its cache",
         blocks * page_bytes);
  }
  return pins_.missing_pages(region) == 0;
}

bool JobPages::add_pages(RegionId region, MakeRoom make_room) {
  reservations_.cut_all(reservable_pages());
  if (reservations_.release_some()) return true;
  for (std::size_t left = std::min(pins_.missing_pages(region), kPagesPerStep); left > 0; --left) {
    const std::optional<Page> page = take_page(make_room);
    if (const std::size_t reserved = reservations_.pages(); !page && reserved != 0) {
      reservations_.cut_all(reserved - std::min(reserved, left));  // Threads hold the rows' pages.
      return true;
    }
    if (!page) {
      unpin(region);
      return false;
    }
    pins_.add(region, *page);
  }
  return true;
}

std::optional<JobPages::Reserved> JobPages::reserve_some(ReservationId id, std::size_t wanted,
                                                         std::vector<Page>& taken,
                                                         MakeRoom make_room) {
  for (const Page page : std::exchange(taken, {})) reservations_.add(id, page);
  const std::size_t others = reservations_.pages() - reservations_.pages(id);
  const std::size_t most = reservable_pages() - std::min(reservable_pages(), others);
  const std::size_t due = std::min(wanted, most);
  reservations_.cut(id, due);
  const std::size_t had = reservations_.pages(id);
  if (had < due && release_some()) return std::nullopt;
  while (taken.size() < std::min(due - had, kPagesPerStep)) {
    const std::optional<Page> page = take_page(make_room);
    if (!page) break;
    taken.push_back(*page);
  }
  return taken.empty() ? std::optional(Reserved{had, most}) : std::nullopt;
}

std::optional<Page> JobPages::take_page(MakeRoom make_room) {
  const std::size_t floor = RowLayout::least_block_pages(rows_.layout.capacity());
  loans_.claim_untouched();
  const PageShare::Sides before = sides();
  const bool is_rows_turn = rows_.count(kUntouched) != 0 || before.rows > before.blocks ||
                            before.blocks <= share_.least();
  if (is_rows_turn && (blocks_.free_frames() == 0 || before.blocks <= floor)) take_from_rows();
  if (sides().blocks <= floor) return std::nullopt;
  return take_from_blocks(make_room);
}

std::size_t JobPages::most_fixed_pages() const {
  const std::size_t capacity = rows_.layout.capacity();
  return capacity - std::min(capacity, 2 * share_.least());
}

}  // namespace ff
