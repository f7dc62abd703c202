#include "agent/row_loans.h"

#include "base/invariant.h"

namespace ff {

RowLoans::Loan& RowLoans::loan(SegmentId id) {
  loans_.resize(rows_.segments.size());
  return loans_[id];
}

void RowLoans::retire(HeldSegment segment) {
  loan(segment.id()) = {.is_retired = true};
  retired_.push_back(segment.id());
  std::move(segment).retire();
}

void RowLoans::claim_untouched() {
  if (unclaimed_ == 0) return;
  // Rows may take all of these, so pins and reservations must leave the blocks others.
  const std::size_t at_risk = unclaimed_ * rows_.layout.segment_pages();
  const std::size_t capacity = rows_.layout.capacity();
  const bool has_enough =
      capacity - blocks_.lent_pages() >= at_risk + RowLayout::least_block_pages(capacity);
  if (has_enough && blocks_.free_frames() > at_risk) return;
  auto segment = HeldSegment::hold(rows_, unclaimed_ - 1, RowSegment::kAgent);
  if (!segment || segment->kind() != SegmentKind::kUntouched) return yield_untouched();
  --unclaimed_;
  retire(std::move(*segment));
}

void RowLoans::yield_untouched() {
  blocks_.lend_untouched(std::exchange(unclaimed_, 0) * rows_.layout.segment_pages());
}

void RowLoans::lend(std::vector<Page> pages) {
  FF_ASSERT(pages.size() == rows_.layout.segment_pages());
  HeldSegment(rows_, retired_.back()).set_pages(pages);
  loan(retired_.back()) = {.pages = std::move(pages)};
  retired_.pop_back();
}

bool RowLoans::take_back(SegmentKind kind) {
  constexpr int kMostTries = 8;
  for (int tries = 0; tries < kMostTries; ++tries) {
    const std::optional<SegmentId> id = next_segment(rows_, kind);
    if (!id) break;
    if (*id < unclaimed_ || loan(*id).is_retired) continue;
    auto segment = HeldSegment::hold(rows_, *id, RowSegment::kAgent);
    if (!segment) continue;
    segment->list(records_);
    for (const RowRecord& record : records_) {
      if (!RowCell{*record.slot}.marks().is_unread()) continue;
      rows_.state->wasted_bytes += record.header.piece.length;
    }
    segment->erase(records_);
    std::vector<Page> pages = std::move(loan(*id).pages);
    while (pages.size() < rows_.layout.segment_pages()) {
      pages.push_back(rows_.layout.first_untouched_page(*id) + pages.size());
    }
    announce_reuse(rows_, pages);
    for (const Page page : pages) blocks_.take_back(page);
    retire(std::move(*segment));
    return true;
  }
  return false;
}

}  // namespace ff
