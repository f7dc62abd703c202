// The part of Arena that makes the program's own calls to unmap, replace, move and drop pages.
#include <sys/syscall.h>

#include "preload/arena.h"

namespace ff::paging {
namespace {

std::uintptr_t start_of(Arena::Pages pages) {
  return reinterpret_cast<std::uintptr_t>(pages.data());
}

}  // namespace

Arena::Pages Arena::inside(Pages pages) const {
  const auto base = reinterpret_cast<std::uintptr_t>(base_);
  const std::uintptr_t first = std::clamp(start_of(pages), base, base + kBytes);
  const std::uintptr_t end = std::clamp(start_of(pages) + pages.size(), base, base + kBytes);
  return {address(first - base), end - first};
}

std::vector<Arena::Pages> Arena::parts_in(const Extents& ranges, Pages pages) const {
  const Pages part = inside(pages);
  std::vector<Pages> parts;
  for (const auto& [start, end] : ranges.ranges()) {
    const std::size_t first = std::max(start, offset(part.data()));
    const std::size_t last = std::min(end, offset(part.data()) + part.size());
    if (first < last) parts.emplace_back(address(first), last - first);
  }
  return parts;
}

bool Arena::is_lent(Pages pages) const {
  const Pages part = inside(pages);
  return lent_.overlaps(offset(part.data()), part.size());
}

// A change of lent pages waits for whoever serves those, who may need the lock.
long Arena::change(Lock& lock, Pages replaced, Pages others, const Call& call) {
  last_kept_ = {};
  if (const Pages part = inside(replaced); is_far_ && !part.empty() && !is_lent(part)) {
    ask(Request::kSettle, part);
  }
  if (!is_lent(replaced) && !is_lent(others)) return call();
  lock.guard.unlock();
  const long result = call();
  lock.guard.lock();
  return result;
}

void Arena::give_up(Pages pages) {
  const Pages part = inside(pages);
  for (Extents* each : {&free_, &ours_, &holes_, &lent_, &withheld_}) {
    each->remove(offset(part.data()), part.size());
  }
}

void Arena::note_hole(Pages pages) {
  give_up(pages);
  const Pages part = inside(pages);
  holes_.give_back(offset(part.data()), part.size());
}

// A mapping stays what it is, where it grows and wherever it goes.
void Arena::note_move(Pages from, Pages to) {
  const Pages old = inside(from);
  const Pages now = inside(to);
  std::vector<Extents*> kinds{&ours_, &lent_, &withheld_};
  std::erase_if(kinds, [&](Extents* kind) {
    const std::size_t start = offset(old.data());
    return kind == &withheld_ ? !kind->covers(start, old.size())
                              : !kind->overlaps(start, old.size());
  });
  give_up(to);
  for (Extents* kind : kinds) kind->give_back(offset(now.data()), now.size());
}

long Arena::unmap(Pages pages, const Call& call) {
  Lock lock(mutex_);
  const long result = change(lock, pages, {}, call);
  if (result != -1) note_hole(pages);
  return result;
}

// Linux doesn't report every kind of replacement: shmat's, for one.
long Arena::replace(Pages pages, const Call& call) {
  note_altered();
  Lock lock(mutex_);
  const long result = change(lock, pages, {}, call);
  if (result == -1) return result;
  give_up(pages);
  if (is_far_ && !inside(pages).empty()) ask(Request::kForget, inside(pages));
  return result;
}

long Arena::remap(Pages old, std::size_t size, int flags, void* target) {
  const auto pages_from = [&](void* start) {
    return Pages(static_cast<std::byte*>(start), round_up(size, kBlockBytes));
  };
  const Pages replaced = (flags & MREMAP_FIXED) != 0 ? pages_from(target) : Pages();
  if (!replaced.empty()) note_altered();
  const bool grows = size > old.size();
  Lock lock(mutex_);
  if (grows && (flags & ~MREMAP_MAYMOVE) == 0 && grow(old, size)) {
    return reinterpret_cast<long>(old.data());
  }
  if (is_far_ && (flags & MREMAP_MAYMOVE) != 0 && (grows || flags != MREMAP_MAYMOVE)) {
    make_ordinary(old);
  }
  const long result = change(lock, replaced, old, [&] {
    return ::syscall(SYS_mremap, old.data(), old.size(), size, long{flags}, target);
  });
  if (result == -1) return result;
  const Pages now = pages_from(reinterpret_cast<void*>(result));
  note_move(old, now);
  if ((flags & MREMAP_DONTUNMAP) != 0) return result;
  note_hole(old.subspan(now.data() == old.data() ? std::min(now.size(), old.size()) : 0));
  return result;
}

// Into addresses that the arena has to spare. The kernel does it, so that it stays one mapping,
// with its locks and advice.
bool Arena::grow(Pages old, std::size_t size) {
  const Pages added = pages_at(old.data() + old.size(), size - old.size());
  const std::size_t start = offset(added.data());
  if (!is_far_ || old.empty() || added.empty() || !ours_.covers(offset(old.data()), old.size()))
    return false;
  if (free_.covers(start, added.size())) {
    if (::syscall(SYS_munmap, added.data(), added.size()) != 0) return false;
    note_hole(added);
  }
  if (!holes_.covers(start, added.size())) return false;
  if (::syscall(SYS_mremap, old.data(), old.size(), size, 0L) == -1) return false;
  note_move(old, added);
  return true;
}

// Far pages keep MADV_DONTFORK, or the child of a fork that nobody sees would read zeros.
long Arena::allow_forks_beside_ours(Pages pages) const {
  std::vector<Pages> skipped = parts_in(ours_, pages);
  skipped.emplace_back(pages.last(0));
  bool is_taken = true;
  std::byte* next = pages.data();
  for (const Pages part : skipped) {
    is_taken &= advise({next, part.data()}, MADV_DOFORK);
    next = part.data() + part.size();
  }
  return is_taken ? 0 : -1;
}

long Arena::give_advice(Pages pages, int advice) {
  Lock lock(mutex_);
  const bool are_ours = contains(pages.data()) && ours_.covers(offset(pages.data()), pages.size());
  const Pages part = inside(pages);
  if (advice == MADV_DOFORK) withheld_.remove(offset(part.data()), part.size());
  if (advice == MADV_DOFORK && !reports_forks()) return allow_forks_beside_ours(pages);
  // Freed pages would stay, and the pager would no longer count them.
  const int given = advice == MADV_FREE && are_ours ? MADV_DONTNEED : advice;
  const long result = change(lock, {}, pages, [&] { return advise(pages, given) ? 0 : -1; });
  if (advice == MADV_DONTFORK && result == 0 && !reports_forks()) {
    withheld_.give_back(offset(part.data()), part.size());
  }
  return result;
}

long Arena::apart_from_forks(const Call& call) {
  Lock lock(mutex_);
  return change(lock, {}, {}, call);
}

}  // namespace ff::paging
