// The part of Space that follows what a program does to its memory besides touching it: the system
// calls that drop, unmap or move pages, and the preloaded library's requests.
#include "mapping/space.h"

namespace ff::paging {

// False if it must be called again.
bool Space::read_news(Nanos now) {
  if (fork_.holds_changes) return read_during_fork(now);
  let_evictor_go_on();
  if (!exchange().gate.close()) return false;
  growth_.watch_again();
  userfault_.read(faults_, changes_);
  if (exchange().take == Take::kLooking) return false;
  const bool is_done = act_on_changes();
  growth_.let_through(faults_);
  if (!is_done) return false;
  has_news_ = false;
  exchange().gate.open();
  return true;
}

// A mapping that is watched stays so in the Annex, and its move then waits to be read of. Where
// such pages are missing, threads wait, so the program's own calls may go on too.
void Space::let_evictor_go_on() {
  if (exchange().take != Take::kMoving) return;
  if (witness_.accept_moves(annex_, kBatchPages) || errno != EBUSY) return;
  Take moving = Take::kMoving;
  if (exchange().take.compare_exchange_strong(moving, Take::kLooking)) {
    Gate::Leave()(&exchange().gate);
  }
}

// False while a report is missing, or a page is left protected, which the evictor would take for
// its own mark.
bool Space::act_on_changes() {
  if (!changes_.empty()) {
    write_back_.hand_over_strays(
        [&](PageIndex page, const PageContent& content) { moved_.add_stray(page, content); });
  }
  while (!changes_.empty()) {
    if (has_overtaken(changes_.front())) {
      if (userfault_.is_changing()) return false;
      if (put_first_behind()) continue;
    }
    Change change = std::move(changes_.front());
    changes_.erase(changes_.begin());
    growth_.note(change);
    if (change.kind == Change::Kind::kForked) {
      on_fork(std::move(change.child));
    } else if (change.kind != Change::Kind::kMoved || change.to != annex_) {
      apply(change);
    }
  }
  std::erase_if(
      marked_, [&](Place place) { return userfault_.protect(place, 1, false) || errno != EAGAIN; });
  return marked_.empty();
}

// Dropped pages are still there for a moment or, after MADV_FREE, perhaps for good. Since they are
// forgotten, they are never evicted with their old bytes.
void Space::apply(const Change& change) {
  const auto first = static_cast<PageIndex>(std::clamp<Place>(change.first, 0, pages_));
  const auto end = static_cast<PageIndex>(std::clamp<Place>(change.end, 0, pages_));
  const std::size_t bytes = (change.end - change.first) * kBlockBytes;
  if (change.kind == Change::Kind::kMoved) {
    ++fill_cancellations_;  // Zeros may be on their way to the new place.
    const Place distance = change.to - change.first;
    moved_.shift(change.first, change.end, distance);
    const std::vector marked(marked_.lower_bound(change.first), marked_.lower_bound(change.end));
    for (const Place place : marked) marked_.insert(place + distance);
    for (PageIndex index = first; index < end; ++index) {
      carry_along(index, table_.get(index), index + distance, moved_);
      if (table_.get(index).state == PageState::kEvicting && paging_.writable) {
        follow_mark(index, index + distance);
      }
    }
    moved_.claim_strays(change.to, change.end + distance);
    vacated_.emplace_back(change.first, change.end);
    landed_.remove(userfault_.address(change.first), bytes);
    landed_.give_back(userfault_.address(change.to), bytes);
  } else if (!ends_a_move(change)) {
    if (change.kind == Change::Kind::kUnmapped)
      landed_.remove(userfault_.address(change.first), bytes);
    moved_.forget(change.first, change.end);
  }
  if (fork_.table != nullptr && !fork_.is_reported) {  // A call that the library didn't see.
    fork_.table->forget(first, end, paging_.swap);
    if (change.kind == Change::Kind::kMoved || fork_.is_in_doubt) fork_.needs_pages = true;
  }
  if (change.kind != Change::Kind::kDropped) late_zeros_ = {};  // A new mapping starts empty.
  table_.for_each(first, end, [&](PageIndex index, const Page& page) {
    if (page.state == PageState::kEvicting) write_back_.cancel(index);
    if (page.state == PageState::kFilling) ++fill_cancellations_;
    late_zeros_ = {};  // They may be among these pages.
    table_.forget(index, index + 1, paging_.swap);
  });
}

// If the evictor took the page that was there before, this one is present, and what is owed is
// never used.
void Space::follow_mark(PageIndex index, Place to) {
  marked_.insert(to);
  if (to < 0 || to >= pages_ || table_.get(to).state != PageState::kEvicting) return;
  if (const PageContent* content = write_back_.mistaken(index, to)) moved_.add(to, *content);
}

// Linux reports a move, and once that is read, the unmapping of the old place. Another thread may
// have moved its pages there meanwhile.
bool Space::ends_a_move(const Change& change) {
  const auto found = std::ranges::find(vacated_, std::pair(change.first, change.end));
  if (change.kind != Change::Kind::kUnmapped || found == vacated_.end()) return false;
  vacated_.erase(found);
  return true;
}

// The kernel has moved or copied the page if it was present.
void Space::carry_along(PageIndex index, const Page& page, Place to, MovedPages& owed) {
  using enum PageState;
  if (page.is_stale != 0) return;
  if (paging_.writable && (page.state == kEvicting || page.state == kWriting)) {
    if (const PageContent* content = write_back_.taken(index)) owed.add(to, *content);
  } else if (page.plane != kNoPlane &&
             !(paging_.writable && (page.state == kMapped || page.state == kPinned))) {
    owed.add(to, index, page.plane);
  }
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
      if (lent_.covers(first, end - first)) return true;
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
  moved_.forget(first, end);
  return true;
}

void Space::survey(PageIndex first, PageIndex end) {
  Survey& is_used = exchange().survey.reset();
  table_.for_each(first, end, [&](PageIndex index, const Page& page) {
    is_used[index - first] = page.state != PageState::kZero;
  });
  moved_.for_each(first, end, [&](Place place) { is_used[place - first] = true; });
}

bool Space::gather(PageIndex first, PageIndex end) {
  using enum PageState;
  is_gathered_ = true;
  if (!settle()) return false;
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
