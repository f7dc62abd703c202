// The part of Space that tells which pages a child inherits.
#include "mapping/areas.h"
#include "mapping/space.h"

namespace ff::paging {

void Space::await_fork(PageTable& child) { fork_ = {.table = &child}; }

void Space::thaw(const PageTable* child) {
  --freezes_;
  if (fork_.table != child) return;
  fork_ = {};
  for (LateChange& change : late_changes_) change.awaits_own_fork = false;
}

// Both userfaultfds are changing from a fork's copy until its report. If they are not once a change
// has been read, every child that is still to be reported is made after it.
void Space::read_in_order() {
  const auto may_be_forking = [&] { return brake_.is_changing() && userfault_.is_changing(); };
  for (std::vector<Change> changes; userfault_.read_one(faults_, changes); changes.clear()) {
    for (Change& change : changes) {
      if (change.kind == Change::Kind::kForked) {
        on_fork(std::move(change.child));
      } else {
        apply(change, may_be_forking() ? std::optional(stamps_.add()) : std::nullopt);
      }
    }
    if (!late_changes_.empty() && fork_.table == nullptr && !may_be_forking()) {
      forget_late_changes();
      stamps_.clear();
    }
  }
}

void Space::forget_late_changes() {
  for (LateChange& change : late_changes_) change.lost.forget_all();
  late_changes_.clear();
}

// A report names no thread. The library's child asks for its own pages, so it needs none now, but
// only if no other is made meanwhile is it certain which one that is.
void Space::on_fork(FileDescriptor descriptor) {
  Userfault child(std::move(descriptor), userfault_.address(0));
  const auto is_inherited = [&](const LateChange& late) { return Stamps::has(child, late.stamp); };
  const std::size_t inherited =
      std::ranges::partition_point(late_changes_, is_inherited) - late_changes_.begin();
  if (fork_.table != nullptr && !std::exchange(fork_.is_reported, true)) {
    settle_own_fork(child, inherited);
    fork_.child = std::move(child).take_descriptor();
    fork_.inherited = inherited;
    return;
  }
  if (fork_.table != nullptr && fork_.child.get() >= 0) {
    provide_for(std::exchange(fork_.child, {}), *fork_.table, fork_.inherited);
    fork_.table->forget(0, pages_, paging_.swap);  // Either child may be the library's.
  }
  provide_for(std::move(child).take_descriptor(), table_, inherited);
}

// A drop waits for its report, but an unmapping may have been made before the copy.
void Space::settle_own_fork(const Userfault& child, std::size_t inherited) {
  for (std::size_t i = 0; i < late_changes_.size(); ++i) {
    const LateChange& change = late_changes_[i];
    if (!change.awaits_own_fork) continue;
    fork_.table->for_each(change.first, change.end, [&](PageIndex index, const Page& page) {
      if (page.plane == kNoPlane) return;
      if (i < inherited || (!child.protect(index, 1, false) && errno == ENOENT)) {
        fork_.table->forget(index, index + 1, paging_.swap);
      }
    });
  }
}

void Space::provide_for(FileDescriptor child, PageTable& table, std::size_t inherited) {
  OwedPages& owed = heirs_.add(Userfault(std::move(child), userfault_.address(0)));
  for (const LateChange& change : std::span(late_changes_).subspan(inherited)) {
    owed.add_all(change.lost);
  }
  list_absent(table, 0, pages_, owed);
  const std::string thread = std::to_string(exchange().evictor_thread);
  for (const Area& area : read_areas(/*with_flags=*/true, thread)) {
    if (area.is_wiped) owed.forget(userfault_.place(area.start), userfault_.place(area.end));
  }
}

// The kernel copies a page that is present.
void Space::list_absent(PageTable& table, PageIndex first, PageIndex end, OwedPages& owed) {
  using enum PageState;
  table.for_each(first, end, [&](PageIndex index, const Page& page) {
    if (page.is_stale != 0 || page.state == kMapped || page.state == kPinned) return;
    if (page.state == kEvicting || page.state == kWriting) {
      if (const PageContent* content = write_back_.taken(index)) owed.add(index, *content);
    } else if (page.plane != kNoPlane) {
      owed.add(index, page.plane);
    }
  });
}

}  // namespace ff::paging
