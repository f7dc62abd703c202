// The part of Arena that carries far memory across a fork.
#include "mapping/pager_socket.h"
#include "preload/arena.h"

namespace ff::paging {

// Empty if /proc can't be read. Some may have been moved out of the arena.
std::vector<Area> Arena::far_areas() const {
  std::vector<Area> areas = read_areas(/*with_flags=*/true);
  std::erase_if(areas, [&](const Area& area) {
    return !area.is_watched || !(area.is_random || ours_.covers(offset(area.pages().data()), 1));
  });
  return areas;
}

void Arena::unguard(const std::vector<Area>& areas) const {
  if (areas.empty()) advise(whole(), MADV_DOFORK);
  for (const Area& area : areas) advise(area.pages(), MADV_DOFORK);
}

void Arena::before_fork(bool child_stays_far) {
  auto fork = std::make_unique<Fork>(mutex_);
  fork_ = std::move(fork);
  if (!is_far_) return;
  fork_->areas = far_areas();
  if (!child_stays_far || fork_->areas.empty() || !prepare_far_child()) {
    ask(Request::kGather, whole());
  }
  unguard(fork_->areas);
}

// A handler can't make fork fail, so whatever the child will need is tried here.
bool Arena::prepare_far_child() try {
  FileDescriptor link = pager_socket(pager_name_, ::connect);
  std::vector<FileDescriptor> spare;
  while (spare.size() < Evictor::kDescriptors) {
    spare.push_back(Userfault::open(Userfault::Scope::kSystemCalls));
  }
  evictor_->prepare_fork(link);
  fork_->child_link = std::move(link);
  fork_->spare = std::move(spare);
  return true;
} catch (const Error&) {
  return false;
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
  evictor_->exchange().is_fork_prepared = false;  // The fork may have failed.
  for (const Area& area : fork->areas) {
    if (!reports_forks()) advise(area.pages(), MADV_DONTFORK);
  }
  if (fork->child_link.get() < 0) return ask(Request::kResume);
  send_note(fork->child_link, {.kind = Note::Kind::kForked});
}

void Arena::after_fork_in_child() {
  if (fork_->child_link.get() < 0) {
    become_local();
    return std::destroy_at(&fork_.release()->lock);
  }
  const std::unique_ptr<Fork> fork = std::move(fork_);
  fork->spare.clear();
  // It is not far yet, so the replacements leave the new evictor's calls alone.
  try {
    connect(std::move(fork->child_link));
    const auto base = reinterpret_cast<std::uintptr_t>(base_);
    for (Area area : fork->areas) {
      area.start = std::max(area.start, base);
      area.end = std::min(area.end, base + whole().size());
      if (area.start >= area.end) continue;
      watch(area.pages());
      if (area.is_wiped) advise(area.pages(), MADV_DONTNEED);
    }
  } catch (const std::exception& error) {
    die_of_lost_memory(error.what());
  }
  is_far_ = true;
}

}  // namespace ff::paging
