#include "table/restore_marks.h"

#include <random>

#include "base/clock.h"

namespace ff {
namespace {

RestoreMark new_unfinished_mark() {
  std::random_device random;
  return -std::uniform_int_distribution<RestoreMark>(1)(random);
}

RestoreMark new_finished_mark() { return std::max<Nanos>(read_clock(CLOCK_REALTIME), 2); }

}  // namespace

RestoreMarks::RestoreMarks(ff_job& job, Regions tables)
    : job_(job),
      tables_(std::move(tables)),
      cut_(job, "nothing has changed, since an earlier restore of the tables may still go on") {
  std::erase_if(tables_,
                [](const auto* each) { return each->handle->kind != RegionKind::kShared; });
}

RestoreMarks::Marks RestoreMarks::read() const {
  Marks marks;
  for (const RegionInfo& each : describe_to_ends(job_, tables_))
    marks.push_back(restore_mark_of(each));
  return marks;
}

bool RestoreMarks::await_others() {
  if (!seen_) seen_ = read();
  Regions marked;
  for (std::size_t at = 0; at < tables_.size(); ++at) {
    if (is_unfinished((*seen_)[at])) marked.push_back(tables_[at]);
  }
  if (marked.empty()) return true;
  const SnapshotCall mark{.step = CutStep::kMark, .sources = handles_of(marked)};
  const ff_status status = cut_.ask(std::exchange(is_cutting_, true) ? SnapshotCall{} : mark);
  if (status != FF_PENDING) {
    is_cutting_ = false;
    cut_.drop();
  }
  if (status == FF_OK) {
    if (const std::optional<Marks> before = std::exchange(seen_, read()); before == seen_)
      return true;
    cut_.note_obstacle("other restores keep beginning");
  }
  cut_.pause();
  return false;
}

ff_status RestoreMarks::swap(const Marks& expected, const Marks& next) const {
  return ManyCalls(tables_.size(), nullptr).run([&](ManyCalls& many) {
    many.send(
        [&](std::size_t at) {
          JobCall part{.handle = tables_[at]->handle->number,
                       .size_bytes = static_cast<std::uint64_t>(next[at])};
          if (!expected.empty()) part.predecessor = static_cast<std::uint64_t>(expected[at]);
          return part;
        },
        [&](std::span<const std::size_t> /*places*/, std::vector<JobCall> parts) {
          const JobCall call{.verb = JobVerb::kSwapRestoreMarks, .parts = std::move(parts)};
          return job_.client.link().call(call, job_.client.call_deadline()).parts;
        });
  });
}

bool RestoreMarks::take() {
  if (own_.empty()) own_.assign(tables_.size(), new_unfinished_mark());
  const ff_status status = swap(seen_.value_or(Marks()), own_);
  if (status != FF_EXISTS) require_ok(status);
  if (status == FF_EXISTS) give_back();
  return status == FF_OK;
}

// If it fails, the tables only seem half restored.
void RestoreMarks::give_back() noexcept {
  if (!own_.empty() && seen_) std::ignore = swap(std::exchange(own_, {}), *seen_);
}

void RestoreMarks::check() {
  if (read() != own_) displace();
}

void RestoreMarks::change_own(RestoreMark next) {
  Marks marks(tables_.size(), next);
  offered_ = next;
  const ff_status status = swap(own_, marks);
  if (status == FF_EXISTS) displace();
  require_ok(status);
  offered_.reset();
  own_ = std::move(marks);
}

// The earlier offer may have taken effect before the call was open again.
void RestoreMarks::renew() {
  if (offered_) change_own(*offered_);
  change_own(new_unfinished_mark());
}

void RestoreMarks::finish() { change_own(offered_.value_or(new_finished_mark())); }

void RestoreMarks::displace() {
  require_ok(swap({}, Marks(tables_.size(), new_unfinished_mark())));
  throw FinalFailure(FF_WRITE_UNKNOWN,
                     "another restore took this one for dead, and has run meanwhile");
}

void RestoreMarks::give_up_others() {
  const Marks seen = seen_.value_or(Marks());
  Marks next = seen;
  std::ranges::replace_if(next, is_unfinished, new_finished_mark());
  if (next != seen) require_ok(swap(seen, next));
}

}  // namespace ff
