// The part of Space that tells which pages a child inherits.
#include <fcntl.h>

#include <cstring>

#include "mapping/areas.h"
#include "mapping/arrival_watch.h"
#include "mapping/readable.h"
#include "mapping/space.h"

namespace ff::paging {
namespace {

bool has_report(const Userfault& userfault) {
  const timespec at_once{};
  pollfd news{userfault.descriptor(), POLLIN};
  return await_readable({&news, 1}, &at_once);
}

// Only /proc says whether a fault is unread.
FileDescriptor open_fault_counts(const Userfault& userfault) {
  const std::string path = fmt::format("/proc/self/fdinfo/{}", userfault.descriptor());
  return FileDescriptor(::open(path.c_str(), O_RDONLY | O_CLOEXEC));
}

bool shows_no_fault(const FileDescriptor& counts) {
  std::array<char, 256> text{};
  return ::pread(counts.get(), text.data(), text.size() - 1, 0) > 0 &&
         std::strstr(text.data(), "\npending:\t0\n") != nullptr;
}

// Linux says only whether anything waits, and how many faults do. A fault may come and be withdrawn
// between two such questions, so there is no answer if anything has come meanwhile.
//
// A fault whose page has just been filled comes and goes unannounced. No page is filled while the
// gate is closed, so each thread has one such at most, and one answer more than that is true.
std::optional<bool> is_change_next(const Userfault& userfault, const ProcessFolder& folder) {
  static ArrivalWatch tripwire;
  bool is_next = false;
  const auto ask = [&] {
    const FileDescriptor counts = open_fault_counts(userfault);
    is_next = shows_no_fault(counts);
    for (std::size_t left = is_next ? folder.count_threads() + 1 : 0; is_next && left > 0; --left) {
      is_next = has_report(userfault) && shows_no_fault(counts);
    }
  };
  if (tripwire.trips_during(userfault.descriptor(), ask) && is_next) return std::nullopt;
  return is_next;
}

}  // namespace

void Space::await_fork(PageTable& child) { fork_ = {.table = &child}; }

void Space::thaw(const PageTable* child) {
  --freezes_;
  if (fork_.table != child) return;
  fork_ = {};
  for (LateChange& change : late_changes_) change.awaits_own_fork = false;
}

// Both userfaultfds are changing from a fork's copy until its report. If they are not, a change
// that is already waiting began before any copy that is still to be reported. But a signal can
// withdraw the fault that was to be read, and a change that takes its place has no known order with
// a fork that has begun by then.
void Space::read_in_order() {
  while (has_report(userfault_)) {
    const bool is_changing = userfault_.is_changing();
    const std::optional<bool> expects_change =
        is_changing ? is_change_next(userfault_, folder_) : false;
    if (!expects_change.has_value()) continue;
    std::optional<Place> stamp;
    if (is_changing && brake_.is_changing() && userfault_.is_changing()) {
      stamp = stamps_.add();
    } else if (fork_.table == nullptr) {
      forget_late_changes();
      stamps_.clear();
    }
    std::vector<Change> changes;
    if (!userfault_.read_one(faults_, changes)) return;
    for (Change& change : changes) {
      if (change.kind == Change::Kind::kForked) {
        on_fork(std::move(change.child));
      } else if (*expects_change || !brake_.is_changing()) {
        apply(change, stamp);
      } else {
        apply(change, stamps_.add());
        late_changes_.back().is_in_doubt = true;
      }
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
  const auto is_inherited = [&](const LateChange& late) {
    return ForkOrder::has(child, late.stamp);
  };
  const std::size_t inherited =
      std::ranges::partition_point(late_changes_, is_inherited) - late_changes_.begin();
  for (const LateChange& change : std::span(late_changes_).subspan(inherited)) {
    if (change.is_in_doubt && !change.lost.empty()) {
      fail(FF_LIMIT, "a fork can't be followed: Linux doesn't say if pages were dropped before it");
    }
  }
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
  OwedPages& owed = raw_forks_.add(Userfault(std::move(child), userfault_.address(0)));
  for (const LateChange& change : std::span(late_changes_).subspan(inherited)) {
    owed.add_all(change.lost);
  }
  list_absent(table, 0, pages_, owed);
  const std::string& thread = folder_.thread(exchange().evictor_thread);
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
