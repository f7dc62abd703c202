// The part of Space that follows what a program does to its memory besides touching it: the system
// calls that drop or unmap pages, and the preloaded library's requests.
#include "mapping/space.h"

namespace ff::paging {

// False if it must be called again.
bool Space::read_news() {
  if (!exchange().gate.close()) return false;
  if (reports_forks_) {
    read_in_order();
  } else {
    std::vector<Change> changes;
    userfault_.read(faults_, changes);
    for (const Change& change : changes) apply(change);
  }
  has_news_ = false;
  exchange().gate.open();
  return true;
}

// Dropped pages are still there for a moment or, after MADV_FREE, perhaps for good. Since they are
// forgotten, they are never evicted with their old bytes.
void Space::apply(const Change& change, std::optional<Place> stamp) {
  const auto first = static_cast<PageIndex>(std::clamp<Place>(change.first, 0, pages_));
  const auto end = static_cast<PageIndex>(std::clamp<Place>(change.end, 0, pages_));
  // By a call that the library didn't see.
  const bool is_beside_own_fork = fork_.table != nullptr && !fork_.is_reported;
  if (stamp) {
    late_changes_.push_back({*stamp, first, end, {paging_, userfault_}, is_beside_own_fork});
    list_absent(table_, first, end, late_changes_.back().lost);
  } else if (is_beside_own_fork) {
    fork_.table->forget(first, end, paging_.swap);
  }
  if (change.kind != Change::Kind::kDropped) late_zeros_ = {};  // A new mapping starts empty.
  table_.for_each(first, end, [&](PageIndex index, const Page& page) {
    if (page.state == PageState::kEvicting) write_back_.cancel(index);
    if (page.state == PageState::kFilling) ++fill_cancellations_;
    late_zeros_ = {};  // They may be among these pages.
    table_.forget(index, index + 1, paging_.swap);
  });
}

bool Space::answer_doorbell() {
  const Request request = exchange().request;
  const PageIndex first = std::min<PageIndex>(exchange().request_first, pages_);
  const PageIndex end = first + std::min<PageIndex>(exchange().request_pages, pages_ - first);
  if (!grant(request, first, end)) return false;
  if (request != Request::kNone) exchange().request = Request::kNone;
  if (userfault_.zero(pages_, 1).pages == 0) userfault_.wake(pages_);
  return true;
}

bool Space::grant(Request request, PageIndex first, PageIndex end) {
  switch (request) {
    case Request::kNone:
      return true;
    case Request::kSettle:
      late_zeros_ = {};
      if (table_.busy(first, end)) return false;
      table_.for_each(first, end, [&](PageIndex index, const Page& page) {
        if (page.state == PageState::kMapped) table_.set_state(index, PageState::kPinned);
      });
      return true;
    case Request::kForget:
      return forget(first, end);
    case Request::kSurvey:
      survey(first, std::min<PageIndex>(end, first + kSurveyPages));
      return true;
    case Request::kWatch:
      if (!forget(first, end)) return false;
      lent_.remove(first, end - first);
      try {
        userfault_.watch(first, end - first);
      } catch (const Error&) {  // NOLINT(bugprone-empty-catch)
        // The process has gone, or has too many mappings. The pages are then ordinary memory.
      }
      return true;
    case Request::kKeep:
      if (table_.busy(first, end)) return false;
      for (PageIndex index = first; index < end; ++index) table_.keep(index);
      return true;
    case Request::kLend:
      if (!gather(first, end) || table_.busy(first, end)) return false;
      table_.forget(first, end, paging_.swap);
      userfault_.unwatch(first, end - first);
      lent_.give_back(first, end - first);
      is_gathered_ = false;
      return true;
    case Request::kGather:
      return gather(first, end);
    case Request::kResume:
      is_gathered_ = false;
      return true;
    case Request::kLeave:
      return has_left_ = true;
  }
  return true;
}

bool Space::forget(PageIndex first, PageIndex end) {
  late_zeros_ = {};
  if (table_.busy(first, end)) return false;
  table_.forget(first, end, paging_.swap);
  return true;
}

void Space::survey(PageIndex first, PageIndex end) {
  Survey& is_used = exchange().survey.reset();
  table_.for_each(first, end, [&](PageIndex index, const Page& page) {
    is_used[index - first] = page.state != PageState::kZero;
  });
}

bool Space::gather(PageIndex first, PageIndex end) {
  using enum PageState;
  is_gathered_ = true;
  if (!write_back_.idle()) return false;
  if (to_gather_.empty() && reads_.empty()) {
    table_.for_each(first, end, [&](PageIndex index, const Page& page) {
      const bool is_present = page.state == kMapped || page.state == kPinned;
      if (page.plane != kNoPlane && !is_present) to_gather_.push_back(index);
    });
    if (to_gather_.empty()) return true;
  }
  for (; !to_gather_.empty() && paging_.free_reads > 0; to_gather_.pop_back()) {
    const PageState state = table_.get(to_gather_.back()).state;
    if (state == kFar || state == kHinted || state == kParked) bring_back({to_gather_.back()});
  }
  return false;
}

}  // namespace ff::paging
