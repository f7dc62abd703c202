// The part of Arena that carries far memory across a fork.
#include <sys/stat.h>

#include "mapping/pager_socket.h"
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

bool Arena::has_one_thread() const {
  constexpr nlink_t kOtherLinks = 2;
  struct stat threads {};
  const nlink_t evictors = is_far_ ? 1 : 0;
  return ::stat("/proc/self/task", &threads) == 0 && threads.st_nlink == kOtherLinks + evictors + 1;
}

// With the doorbell. Empty if /proc can't be read.
std::vector<Area> Arena::far_areas() const {
  std::vector<Area> areas = read_areas(/*with_flags=*/true);
  std::erase_if(areas, [&](const Area& area) {
    return !area.is_watched || offset(area.pages().data()) > kBytes || is_lent(area.pages());
  });
  return areas;
}

// Without their list, it goes by what the library has seen.
std::vector<Arena::Pages> Arena::far_parts(const std::vector<Area>& areas) const {
  if (areas.empty()) return parts_in(ours_, whole());
  std::vector<Pages> parts(areas.size());
  std::ranges::transform(areas, parts.begin(), &Area::pages);
  return parts;
}

// What the program has withheld stays so.
void Arena::let_children_have(Pages pages) const {
  advise(pages, MADV_DOFORK);
  for (const Pages part : parts_in(withheld_, pages)) advise(part, MADV_DONTFORK);
}

void Arena::unguard(const std::vector<Area>& areas) const {
  if (reports_forks()) return;
  for (const Pages part : far_parts(areas)) let_children_have(part);
}

// Where forks aren't reported, another thread could fork or drop pages unseen while children may
// have the memory. So every page is brought back, and the kernel alone decides what a child gets.
void Arena::before_fork(void (*bring_back)()) {
  auto fork = std::make_unique<Fork>(mutex_);
  fork_ = std::move(fork);
  if (!is_far_) return;
  fork_->is_alone = has_one_thread();
  if (bring_back != nullptr && (reports_forks() || fork_->is_alone)) prepare_far_child(bring_back);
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
  const MemoryMap staging(kBatchPages * kBlockBytes);  // A limit on data may forbid it.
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
  if (!reports_forks()) {
    for (const Pages part : far_parts(fork->areas)) advise(part, MADV_DONTFORK);
  }
  if (fork->child_link.get() < 0) return ask(Request::kResume);
  send_note(fork->child_link, {.kind = Note::Kind::kForked});
}

// The parent may have withheld some of it. Another thread may have unmapped or replaced some by a
// call that nobody saw.
void Arena::watch_inherited(const Area& area, Extents& gaps) const try {
  evictor_->watch(area.pages());
} catch (const Error&) {
  const std::vector<Area> present = read_areas(/*with_flags=*/false);
  if (present.empty()) throw;
  gaps.give_back(offset(area.pages().data()), area.end - area.start);
  for (Area part : present) {
    part.start = std::max(part.start, area.start);
    part.end = std::min(part.end, area.end);
    if (part.start >= part.end || !part.is_anonymous) continue;
    evictor_->watch(part.pages());
    gaps.remove(offset(part.pages().data()), part.end - part.start);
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
    Extents gaps = withheld_;
    for (const Area& area : fork->areas) watch_inherited(area, gaps);
    // Another thread may have given that advice since the parent looked.
    for (const Area& area : fork->is_alone ? fork->areas : far_areas()) {
      if (area.is_wiped) advise(area.pages(), MADV_DONTNEED);
    }
    for (const Pages gap : parts_in(gaps, whole())) {
      give_up(gap);
      ask(Request::kForget, gap);
    }
  } catch (const std::exception& error) {
    die_of_lost_memory(error.what());
  }
  is_far_ = true;
}

}  // namespace ff::paging
