// The part of Space that tells which pages a child inherits.
#include "mapping/areas.h"
#include "mapping/readable.h"
#include "mapping/space.h"

namespace ff::paging {

void Space::await_fork(PageTable& child) {
  fork_ = {.table = &child, .trusts_brake = !brake_.is_changing()};
}

void Space::thaw(const PageTable* child) {
  --freezes_;
  if (fork_.table == child) fork_ = {};
}

// Linux reports a fork only after it has copied the memory, so a later call can be reported first.
// But the brake is changing from the copy on. If it is not, a change that was already waiting began
// before the copy. Returns whether it is.
bool Space::read_before_report(std::vector<Change>& changes) {
  const timespec at_once{};
  pollfd news{userfault_.descriptor(), POLLIN};
  if (!await_readable({&news, 1}, &at_once)) return false;
  const bool is_copied = brake_.is_changing();
  userfault_.read_one(faults_, changes);
  return is_copied;
}

// A report names no thread. The library's child asks for its own pages, so it needs none now, but
// only if no other is made meanwhile is it certain which one that is.
void Space::on_fork(FileDescriptor child) {
  const bool is_first = fork_.table != nullptr && !std::exchange(fork_.is_reported, true);
  if (is_first) {
    Userfault childs(std::move(child), userfault_.address(0));
    // A drop waits for its report, but an unmapping may have been made before the copy.
    for (const auto& [first, end] : fork_.changed_late) {
      fork_.table->for_each(first, end, [&](PageIndex index, const Page& page) {
        if (page.plane == kNoPlane || childs.protect(index, 1, false) || errno != ENOENT) return;
        fork_.table->forget(index, index + 1, paging_.swap);
      });
    }
    fork_.child = std::move(childs).take_descriptor();
    return;
  }
  if (fork_.table != nullptr && fork_.child.get() >= 0) {
    provide_for(std::exchange(fork_.child, {}), *fork_.table);
    fork_.table->forget(0, pages_, paging_.swap);  // Either child may be the library's.
  }
  provide_for(std::move(child), table_);
}

void Space::provide_for(FileDescriptor child, PageTable& table) {
  using enum PageState;
  OwedPages& owed = heirs_.add(Userfault(std::move(child), userfault_.address(0)));
  table.for_each(0, pages_, [&](PageIndex index, const Page& page) {
    // The kernel has copied the page if it was present.
    if (page.is_stale != 0 || page.state == kMapped || page.state == kPinned) return;
    if (page.state == kEvicting || page.state == kWriting) {
      if (const PageContent* content = write_back_.taken(index)) owed.add(index, *content);
    } else if (page.plane != kNoPlane) {
      owed.add(index, page.plane);
    }
  });
  const std::string thread = std::to_string(exchange().evictor_thread);
  for (const Area& area : read_areas(/*with_flags=*/true, thread)) {
    if (area.is_wiped) owed.forget(userfault_.place(area.start), userfault_.place(area.end));
  }
}

}  // namespace ff::paging
