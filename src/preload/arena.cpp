#include "preload/arena.h"

#include <sys/syscall.h>

#include <cstring>

#include "base/no_cancellation.h"
#include "mapping/fork_order.h"
#include "mapping/page_map.h"
#include "mapping/pager_socket.h"
#include "mapping/secluded.h"
#include "preload/next.h"

namespace ff::paging {
namespace {

constexpr int kReadWrite = PROT_READ | PROT_WRITE;
constexpr int kRemoveGuard = 103;  // MADV_GUARD_REMOVE, of Linux 6.13.
constexpr int kAnonymous = MAP_PRIVATE | MAP_ANONYMOUS | MAP_NORESERVE;

// The doorbell, the brake and the stamps follow the memory.
constexpr std::size_t kStampsOffset = Arena::kBytes + 2 * kBlockBytes;
constexpr std::size_t kStampsBytes = ForkOrder::kPages * kBlockBytes;

std::byte* reserve_addresses() {
  std::byte* base = reserve_in(kArenaZone, kStampsOffset + kStampsBytes).data();
  check_system(next().mprotect(base + Arena::kBytes, kBlockBytes, PROT_READ), "mprotect");
  return base;
}

// Another allocator's munmap may call `syscall`, whose replacement would wait for the lock.
void unmap_directly(Arena::Pages pages) { ::syscall(SYS_munmap, pages.data(), pages.size()); }

}  // namespace

Arena::Arena(std::string pager_name)
    : pager_name_(std::move(pager_name)), base_(reserve_addresses()) {
  wiped_in_children_.advise(MADV_WIPEONFORK);
  try {
    connect(pager_socket(pager_name_, ::connect));
    evictor_->watch(whole());
  } catch (const std::exception&) {
    delete evictor_;
    unmap_directly({base_, kStampsOffset + kStampsBytes});
    throw;
  }
  is_far_ = true;
}

void Arena::connect(FileDescriptor link) {
  evictor_ =
      new Evictor(std::move(link), whole(),
                  {.transparent = true, .brake = {whole().data() + whole().size(), kBlockBytes}});
  process_ = ::getpid();
}

// Without the lock, since a new thread may have the program's allocator map memory.
void Arena::start_evictor() try {
  if (is_far_) evictor_->start();
} catch (const Error&) {
  leave();
}

Arena::Pages Arena::pages_at(void* start, std::size_t size) const {
  if (!contains(start) || offset(start) % kBlockBytes != 0 || size > kBytes - offset(start))
    return {};
  return {static_cast<std::byte*>(start), round_up(size, kBlockBytes)};
}

Arena::Pages Arena::around(const void* start, std::size_t size) const {
  if (!contains(start)) return {};
  const std::size_t first = offset(start) / kBlockBytes * kBlockBytes;
  return {address(first), std::min(round_up(offset(start) + size, kBlockBytes), kBytes) - first};
}

void Arena::ask(Request request, Pages pages) {
  const int saved = errno;
  evictor_->ask(request, pages);
  errno = saved;
}

// ---- For the heap ----

// Addresses that were never used are inaccessible, so that limits on memory don't count them. But a
// gap that is left for alignment is opened too, since a process can have only so many mappings.
bool Arena::open_up(std::size_t start, std::size_t size) {
  std::size_t first = start;
  if (const auto after = free_.ranges().lower_bound(start);
      after != free_.ranges().begin() && std::prev(after)->second == start) {
    first = std::prev(after)->first;
  }
  if (next().mprotect(address(first), start + size - first, PROT_READ | PROT_WRITE) == 0)
    return true;
  free_.give_back(start, size);
  return false;
}

std::byte* Arena::take(std::size_t size, std::size_t alignment) {
  if (alignment > kMaxAlignment) return nullptr;
  const Lock lock(mutex_);
  const std::optional<std::size_t> start = free_.take(size, alignment);
  return start && open_up(*start, size) ? address(*start) : nullptr;
}

bool Arena::take_at(Pages pages) {
  const Lock lock(mutex_);
  const std::size_t start = offset(pages.data());
  return free_.take_at(start, pages.size()) && open_up(start, pages.size());
}

void Arena::give_back(Pages pages) {
  const Lock lock(mutex_);
  last_kept_ = {};
  const std::size_t start = offset(pages.data());
  if (is_far_ && reset(pages) && advise(pages, MADV_DONTNEED)) {
    free_.give_back(start, pages.size());
    return;
  }
  if (is_far_) ask(Request::kSettle, pages);
  if (is_far_ && renew(pages, PROT_NONE, MAP_FIXED)) return free_.give_back(start, pages.size());
  unmap_directly(pages);
}

bool Arena::make_plain(Pages pages) {
  const Lock lock(mutex_);
  if (reset(pages)) return true;
  last_kept_ = {};
  if (is_far_) ask(Request::kSettle, pages);
  return renew(pages, kReadWrite, MAP_FIXED);
}

// False if they are locked, or something has been mapped over them. It asks the kernel, since the
// program can do either unseen: only private anonymous pages take MADV_WIPEONFORK.
bool Arena::reset(Pages pages) {
  if ((is_far_ && !ours_.covers(offset(pages.data()), pages.size())) || is_locked(pages) ||
      !advise(pages, MADV_WIPEONFORK) || !advise(pages, MADV_KEEPONFORK)) {
    return false;
  }
  if (!is_far_ || reports_forks()) advise(pages, MADV_DOFORK);
  withheld_.remove(offset(pages.data()), pages.size());
  advise(pages, kRemoveGuard);
  // The first fails where there are no protection keys.
  return (is_altered() && next().pkey_mprotect(pages.data(), pages.size(), kReadWrite, 0) == 0) ||
         next().mprotect(pages.data(), pages.size(), kReadWrite) == 0;
}

// A page is zeros if the pager has nothing of it, and the kernel has nothing either.
void Arena::copy(Pages from, std::byte* to) {
  const NoCancellation no_cancellation;
  const PageMap page_map = PageMap::open();
  std::vector<PageMap::Entry> entries;
  while (!from.empty()) {
    const Pages part = from.first(std::min(from.size(), kSurveyPages * kBlockBytes));
    entries.resize(part.size() / kBlockBytes);
    const bool is_read = page_map.read(reinterpret_cast<std::uintptr_t>(part.data()), entries);
    const auto is_used = std::make_unique<Survey>(Survey().set());
    if (const Lock lock(mutex_); is_far_ && is_read) {
      ask(Request::kSurvey, part);
      *is_used = evictor_->exchange().survey;
    }
    for (std::size_t page = 0; page < entries.size(); ++page) {
      if (!(*is_used)[page] && entries[page].is_missing()) continue;
      std::memcpy(to + page * kBlockBytes, &part[page * kBlockBytes], kBlockBytes);
    }
    from = from.subspan(part.size());
    to += part.size();
  }
}

// ---- For mappings ----

// A new mapping has none of the locks, protections or advice of what was there.
bool Arena::renew(Pages pages, int protection, int placement) {
  if (::syscall(SYS_mmap, pages.data(), pages.size(), long{protection},
                long{kAnonymous | placement}, -1L, 0L) == -1) {
    return false;
  }
  if (!is_far_) return true;
  withheld_.remove(offset(pages.data()), pages.size());
  lent_.remove(offset(pages.data()), pages.size());
  evictor_->mark(pages);
  ask(Request::kWatch, pages);
  ours_.give_back(offset(pages.data()), pages.size());
  return true;
}

void Arena::find_holes() {
  const std::vector<Area> areas = read_areas(/*with_flags=*/false);
  if (areas.empty()) return;
  holes_ = Extents(kBytes);
  const auto base = reinterpret_cast<std::uintptr_t>(base_);
  for (const Area& area : areas) {
    const std::size_t first = std::clamp(area.start, base, base + kBytes);
    const std::size_t end = std::clamp(area.end, base, base + kBytes);
    if (first < end) holes_.remove(first - base, end - first);
  }
}

// Holes come first, since the cluster's room is reserved by address.
std::byte* Arena::map(std::size_t size, int protection) {
  const Lock lock(mutex_);
  for (int tries = 0; is_far_ && tries < 2; ++tries) {
    const std::optional<std::size_t> start = holes_.take(size, kBlockBytes);
    if (!start) break;
    if (renew({address(*start), size}, protection, MAP_FIXED_NOREPLACE)) return address(*start);
    find_holes();
  }
  const std::optional<std::size_t> start = free_.take(size, kBlockBytes);
  if (!start) return nullptr;
  if (renew({address(*start), size}, protection, MAP_FIXED)) return address(*start);
  free_.give_back(*start, size);
  return nullptr;
}

bool Arena::map_if_free(Pages pages, int protection) {
  const Lock lock(mutex_);
  const std::size_t start = offset(pages.data());
  if (free_.take_at(start, pages.size())) return renew(pages, protection, MAP_FIXED);
  return is_far_ && holes_.take_at(start, pages.size()) &&
         renew(pages, protection, MAP_FIXED_NOREPLACE);
}

bool Arena::map_over(Pages pages, int protection) {
  const Lock lock(mutex_);
  if (!is_far_ || !ours_.covers(offset(pages.data()), pages.size())) return false;
  last_kept_ = {};
  free_.remove(offset(pages.data()), pages.size());
  ask(Request::kSettle, pages);
  return renew(pages, protection, MAP_FIXED);
}

bool Arena::is_ours(Pages pages) {
  const Lock lock(mutex_);
  return is_far_ && ours_.covers(offset(pages.data()), pages.size());
}

bool Arena::is_plain(Pages pages) {
  const Lock lock(mutex_);
  if (!is_far_ || !ours_.overlaps(offset(pages.data()), pages.size()) || is_lent(pages))
    return false;
  auto reached = reinterpret_cast<std::uintptr_t>(pages.data());
  const std::uintptr_t end = reached + pages.size();
  if (withheld_.overlaps(offset(pages.data()), pages.size())) return false;
  for (const Area& area : read_areas(/*with_flags=*/is_altered())) {
    if (area.start <= reached && reached < area.end && area.is_plain && !area.is_wiped &&
        !area.is_guarded && !(area.is_withheld && reports_forks())) {
      reached = area.end;
    }
  }
  return reached >= end && !is_locked(pages);
}

// ---- For what can't be done on far memory ----

void Arena::keep(const void* start, std::size_t size) {
  const Pages pages = around(start, size);
  if (pages.empty()) return;
  const Lock lock(mutex_);
  const Pages last = std::exchange(last_kept_, pages);
  if (is_far_ && (last.data() != pages.data() || last.size() != pages.size())) {
    ask(Request::kKeep, pages);
  }
}

// The kernel has every page afterwards, so the pager need not follow what becomes of them.
void Arena::make_ordinary(Pages pages) {
  const int saved = errno;
  for (const Pages part : parts_in(ours_, pages)) {
    ask(Request::kLend, part);
    ours_.remove(offset(part.data()), part.size());
    free_.remove(offset(part.data()), part.size());
    if (!reports_forks()) let_children_have(part);
  }
  errno = saved;
}

void Arena::lend(Pages pages) {
  const Lock lock(mutex_);
  if (!is_far_) return;
  make_ordinary(pages);
  lent_.give_back(offset(pages.data()), pages.size());
}

void Arena::leave() {
  const Lock lock(mutex_);
  if (!is_far_ || !is_own_process()) return;
  const int saved = errno;
  ask(Request::kGather, whole());
  unguard(far_areas());
  is_far_ = false;
  evictor_->leave();
  become_local();
  errno = saved;
}

void Arena::become_local() {
  is_far_ = false;
  for (const auto& [start, end] : free_.ranges()) unmap_directly({address(start), end - start});
  free_ = holes_ = {};
  if (std::exchange(has_stamps_, false)) unmap_directly({address(kStampsOffset), kStampsBytes});
}

}  // namespace ff::paging
