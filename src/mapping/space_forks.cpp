// The part of Space that tells which pages a child inherits.
#include "mapping/areas.h"
#include "mapping/space.h"

namespace ff::paging {
namespace {

constexpr Nanos kLookPeriod = 20 * kMillisecond;
constexpr int kMostLooks = 500;  // They are counted, since the whole job may be stopped meanwhile.

}  // namespace

void Space::await_fork(PageTable& child, std::uint32_t thread, Nanos now) {
  fork_ = {.table = &child,
           .holds_changes = !reports_forks_,
           .thread = thread,
           .next_look = now + kLookPeriod};
}

bool Space::thaw(const PageTable* child) {
  --freezes_;
  if (fork_.table != child) return true;
  return !std::exchange(fork_, {}).needs_pages || reports_forks_;
}

// Nothing says whether a direct call came before this fork or after, so none returns until it is
// over. But no fault can be served while one waits, and the fork may need that: its own thread
// faults only before it, and another may hold one of the C library's locks.
bool Space::read_during_fork(Nanos now) {
  const bool is_changing = userfault_.is_changing();
  if (is_changing && now < fork_.next_look) return false;
  if (!exchange().gate.close()) return false;  // A fill would take a fault out of the queue.
  fork_.next_look = now + kLookPeriod;
  growth_.watch_again();
  userfault_.read_faults(faults_, changes_);
  fork_.is_in_doubt = std::ranges::find(faults_, fork_.thread, &Fault::thread) == faults_.end();
  const bool may_be_stuck = is_changing && ++fork_.looks > kMostLooks;
  if (!fork_.is_in_doubt || may_be_stuck) userfault_.read(faults_, changes_);
  act_on_changes();
  growth_.let_through(faults_);
  exchange().gate.open();
  return false;
}

// A report names no thread. The library's child asks for its own pages, so it needs none now, but
// only if no other is made meanwhile is it certain which one that is.
void Space::on_fork(FileDescriptor child) {
  const bool is_first = fork_.table != nullptr && !std::exchange(fork_.is_reported, true);
  if (is_first && !fork_.needs_pages) {
    fork_.child = std::move(child);
    return;
  }
  if (fork_.table != nullptr && fork_.child.get() >= 0) {
    provide_for(std::exchange(fork_.child, {}), *fork_.table);
  }
  provide_for(std::move(child), table_);
}

void Space::provide_for(FileDescriptor child, PageTable& table) {
  MovedPages& owed = heirs_.add(Userfault(std::move(child), userfault_.address(0)));
  owed.add_all(moved_);
  table.for_each(0, pages_,
                 [&](PageIndex index, const Page& page) { carry_along(index, page, index, owed); });
  const std::string thread = std::to_string(exchange().evictor_thread);
  for (const Area& area : read_areas(/*with_flags=*/true, thread)) {
    if (area.is_wiped) owed.forget(userfault_.place(area.start), userfault_.place(area.end));
  }
}

}  // namespace ff::paging
