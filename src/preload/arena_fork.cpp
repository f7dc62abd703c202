// The part of Arena that carries far memory across a fork.
#include "mapping/pager_socket.h"
#include "mapping/secluded.h"
#include "preload/arena.h"

namespace ff::paging {
namespace {

// What another thread prints to a closed stream must not reach the pager. It still gets EBADF.
std::vector<FileDescriptor> hold_closed_streams() {
  std::vector<FileDescriptor> held;
  while (true) {
    FileDescriptor lowest(::open("/", O_PATH | O_CLOEXEC));
    if (lowest.get() < 0 || lowest.get() > STDERR_FILENO) return held;
    held.push_back(std::move(lowest));
  }
}

}  // namespace

// Empty if /proc can't be read. Those that were moved out of the arena unseen still have the mark,
// which a program may give to a mapping too.
std::vector<Area> Arena::far_areas() const {
  std::vector<Area> areas = read_areas(/*with_flags=*/true);
  std::erase_if(areas, [&](const Area& area) {
    const Pages pages = area.pages();
    if (!area.is_watched || is_lent(pages)) return true;
    return inside(pages).empty() && !moved_out_.overlaps(area.start, pages.size()) &&
           (!area.is_random || is_among_mappings(area.start));
  });
  return areas;
}

// Without their list, it goes by what the library has seen.
void Arena::advise_far_areas(const std::vector<Area>& areas, int advice) const {
  for (const Area& area : areas) advise(area.pages(), advice);
  if (!areas.empty()) return;
  for (const auto& [start, end] : ours_.ranges()) advise({address(start), end - start}, advice);
  for (const auto& [start, end] : moved_out_.ranges()) advise(Area{start, end}.pages(), advice);
}

void Arena::unguard(const std::vector<Area>& areas) const {
  if (reports_forks()) return;
  if (areas.empty()) advise(whole(), MADV_DOFORK);
  advise_far_areas(areas, MADV_DOFORK);
  for (const auto& [start, end] : withheld_.ranges()) {
    if (areas.empty()) advise(Area{start, end}.pages(), MADV_DONTFORK);
    // An unseen call may have put an ordinary mapping there since.
    for (const Area& area : areas) {
      const Area both{std::max(start, area.start), std::min(end, area.end)};
      if (both.start < both.end) advise(both.pages(), MADV_DONTFORK);
    }
  }
}

void Arena::before_fork(void (*bring_back)()) {
  auto fork = std::make_unique<Fork>(mutex_);
  fork_ = std::move(fork);
  if (!is_far_) return;
  if (bring_back != nullptr) prepare_far_child(bring_back);
  fork_->areas = far_areas();
  if (fork_->areas.empty()) fork_->child_link = {};
  if (fork_->child_link.get() < 0) ask(Request::kGather, whole());
  unguard(fork_->areas);
}

// A handler can't make fork fail, so whatever the child will need is tried here.
void Arena::prepare_far_child(void (*bring_back)()) try {
  const std::vector<FileDescriptor> closed_streams = hold_closed_streams();
  FileDescriptor link = pager_socket(pager_name_, ::connect);
  std::vector<FileDescriptor> spare;
  while (spare.size() < Evictor::kDescriptors) {
    spare.push_back(Userfault::open(Userfault::Scope::kSystemCalls));
  }
  evictor_->prepare_fork(link, bring_back);
  fork_->child_link = std::move(link);
  fork_->spare = std::move(spare);
} catch (const Error&) {  // NOLINT(bugprone-empty-catch): the child then has no link.
}

void Arena::touch(const void* start, std::size_t size) const {
  const Pages pages = is_far_ ? around(start, size) : Pages();
  // One at a time, since some may be guard pages.
  for (std::size_t at = 0; at < pages.size(); at += kBlockBytes) {
    advise(pages.subspan(at, kBlockBytes), MADV_POPULATE_READ);
  }
}

void Arena::after_fork_in_parent() {
  const std::unique_ptr<Fork> fork = std::move(fork_);
  if (!is_far_) return;
  if (!reports_forks()) advise_far_areas(fork->areas, MADV_DONTFORK);
  if (fork->child_link.get() < 0) return ask(Request::kResume);
  send_note(fork->child_link, {.kind = Note::Kind::kForked});
}

// The parent may have withheld some of it. Another thread may have unmapped or replaced some by a
// call that nobody saw.
void Arena::watch_inherited(const Area& area, Extents& gaps) const try {
  watch(area.pages());
} catch (const Error&) {
  const std::vector<Area> present = read_areas(/*with_flags=*/false);
  if (present.empty()) throw;
  gaps.give_back(area.start, area.end - area.start);
  for (Area part : present) {
    part.start = std::max(part.start, area.start);
    part.end = std::min(part.end, area.end);
    if (part.start >= part.end || !part.is_anonymous) continue;
    watch(part.pages());
    gaps.remove(part.start, part.end - part.start);
  }
}

void Arena::after_fork_in_child() {
  if (fork_->child_link.get() < 0) {
    become_local();
    return fork_.reset();
  }
  const std::unique_ptr<Fork> fork = std::move(fork_);
  fork->spare.clear();
  // It is not far yet, so the replacements leave the new evictor's calls alone.
  try {
    connect(std::move(fork->child_link));
    const auto base = reinterpret_cast<std::uintptr_t>(base_);
    Extents gaps = withheld_;
    for (Area area : fork->areas) {
      area.start = std::max(area.start, base);
      area.end = std::min(area.end, base + whole().size());
      if (area.start >= area.end) continue;
      watch_inherited(area, gaps);
      if (area.is_wiped) advise(area.pages(), MADV_DONTNEED);
    }
    for (const auto& [start, end] : gaps.ranges()) {
      const Pages gap = Area{start, end}.pages();
      give_up(gap);
      if (!inside(gap).empty()) ask(Request::kForget, inside(gap));
    }
  } catch (const std::exception& error) {
    die_of_lost_memory(error.what());
  }
  is_far_ = true;
}

}  // namespace ff::paging
