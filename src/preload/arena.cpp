#include "preload/arena.h"

#include <sys/random.h>

#include "mapping/pager_socket.h"
#include "preload/next.h"

namespace ff::paging {
namespace {

constexpr int kAnonymous = MAP_PRIVATE | MAP_ANONYMOUS | MAP_NORESERVE;

// Tells far memory from what another userfaultfd watches, wherever it is moved.
constexpr int kOwnMark = MADV_RANDOM;

// Far from where Linux puts mappings unasked. So no other thread's lands in a hole while munmap is
// still making that, and the evictor may not have heard.
void* secluded_address() {
  constexpr std::uintptr_t kZone = std::uintptr_t{65} << 40;  // Programs ask for rounder ones.
  constexpr std::uintptr_t kPlaces = 8192;
  std::uintptr_t random = 0;
  std::ignore = ::getrandom(&random, sizeof random, GRND_NONBLOCK);
  return reinterpret_cast<void*>(kZone + random % kPlaces * Arena::kMaxAlignment);
}

std::byte* reserve_addresses() {
  constexpr std::size_t kKept =
      Arena::kBytes + 2 * kBlockBytes;  // With the doorbell and the brake.
  void* mapped =
      next().mmap(secluded_address(), kKept + Arena::kMaxAlignment, PROT_NONE, kAnonymous, -1, 0);
  if (mapped == MAP_FAILED) fail(FF_LIMIT, "can't reserve 1 TiB of addresses");
  const auto start = reinterpret_cast<std::uintptr_t>(mapped);
  const std::size_t lead = round_up(start, Arena::kMaxAlignment) - start;
  std::byte* base = static_cast<std::byte*>(mapped) + lead;
  next().munmap(mapped, lead);
  next().munmap(base + kKept, Arena::kMaxAlignment - lead);
  check_system(::mprotect(base + Arena::kBytes, kBlockBytes, PROT_READ), "mprotect");
  return base;
}

}  // namespace

Arena::Arena(std::string pager_name)
    : pager_name_(std::move(pager_name)), base_(reserve_addresses()) {
  wiped_in_children_.advise(MADV_WIPEONFORK);
  try {
    connect(pager_socket(pager_name_, ::connect));
    watch(whole());
  } catch (const std::exception&) {
    delete evictor_;
    next().munmap(base_, whole().size() + kBlockBytes);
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

void Arena::watch(Pages pages) const {
  evictor_->watch(pages);
  advise(pages, kOwnMark);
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
  if (::mprotect(address(first), start + size - first, PROT_READ | PROT_WRITE) == 0) return true;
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
  if (is_far_ && ours_.covers(start, pages.size()) && advise(pages, MADV_DONTNEED)) {
    free_.give_back(start, pages.size());
    return;
  }
  // They are locked, or something has been mapped over them.
  if (is_far_) ask(Request::kSettle, pages);
  if (is_far_ && renew(pages, PROT_NONE, MAP_FIXED)) return free_.give_back(start, pages.size());
  next().munmap(pages.data(), pages.size());
}

// ---- For mappings ----

// A new mapping has none of the locks, protections or advice of what was there.
bool Arena::renew(Pages pages, int protection, int placement) {
  if (next().mmap(pages.data(), pages.size(), protection, kAnonymous | placement, -1, 0) ==
      MAP_FAILED) {
    return false;
  }
  evictor_->mark(pages);
  advise(pages, kOwnMark);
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
  if (!is_far_ || !ours_.covers(offset(pages.data()), pages.size())) return false;
  auto reached = reinterpret_cast<std::uintptr_t>(pages.data());
  const std::uintptr_t end = reached + pages.size();
  for (const Area& area : read_areas(/*with_flags=*/false)) {
    if (area.start <= reached && reached < area.end && area.is_plain) reached = area.end;
  }
  return reached >= end;
}

void Arena::give_up(Pages pages) {
  const Lock lock(mutex_);
  const std::size_t start = offset(pages.data());
  const std::size_t before = ours_.free_size();
  for (Extents* each : {&free_, &ours_, &holes_}) each->remove(start, pages.size());
  last_kept_ = {};
  if (is_far_ && ours_.free_size() != before) ask(Request::kSettle, pages);
}

void Arena::note_hole(Pages pages) {
  const Lock lock(mutex_);
  holes_.give_back(offset(pages.data()), pages.size());
}

// The lock keeps it from falling between a fork and the copy of the page table.
int Arena::drop(Pages pages, int advice) {
  const Lock lock(mutex_);
  last_kept_ = {};
  // Freed pages would stay, and the pager would no longer count them.
  const bool is_lazy = advice == MADV_FREE && ours_.covers(offset(pages.data()), pages.size());
  return next().madvise(pages.data(), pages.size(), is_lazy ? MADV_DONTNEED : advice);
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

void Arena::lend(Pages pages) {
  const Lock lock(mutex_);
  if (!is_far_) return;
  ask(Request::kLend, pages);
  if (ours_.covers(offset(pages.data()), pages.size())) {
    for (const int advice : {MADV_DOFORK, MADV_NORMAL}) advise(pages, advice);
  }
  ours_.remove(offset(pages.data()), pages.size());
}

void Arena::leave() {
  const Lock lock(mutex_);
  // The child of a vfork shares this memory with its parent, and has no evictor of its own.
  if (!is_far_ || ::getpid() != process_) return;
  const int saved = errno;
  ask(Request::kGather, whole());
  unguard(far_areas());
  is_far_ = false;
  evictor_->leave();
  become_local();
  errno = saved;
}

// It frees nothing: after a bare clone, a thread that is gone may hold malloc's lock.
void Arena::become_local() {
  is_far_ = false;
  for (const auto& [start, end] : free_.ranges()) next().munmap(address(start), end - start);
  std::construct_at(&free_);
  std::construct_at(&holes_);
}

}  // namespace ff::paging
