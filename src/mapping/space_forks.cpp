// The part of Space that tells which pages a child inherits.
#include "mapping/areas.h"
#include "mapping/space.h"

namespace ff::paging {

void Space::thaw(const PageTable* child) {
  --freezes_;
  if (fork_.table == child) fork_ = {};
}

// A report names no thread. The library's child asks for its own pages, so it needs none now, but
// only if no other is made meanwhile is it certain which one that is.
void Space::on_fork(FileDescriptor child) {
  const bool is_first = fork_.table != nullptr && !std::exchange(fork_.is_reported, true);
  if (is_first) {
    fork_.child = std::move(child);
    return;
  }
  if (fork_.table != nullptr && fork_.child.get() >= 0) {
    provide_for(std::exchange(fork_.child, {}), *fork_.table);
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
