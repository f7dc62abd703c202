#include "mapping/annex.h"

#include <sys/syscall.h>
#include <sys/uio.h>

#include <algorithm>
#include <utility>

#include "mapping/areas.h"

// The calls go by `syscall`, which in the preloaded library leads straight to the kernel.
namespace ff::paging {
namespace {

// Just below the program's file. Linux puts nothing there unasked, and sanitizers allow it.
constexpr std::uintptr_t kZone = std::uintptr_t{85} << 40;
constexpr std::size_t kZoneBytes = std::size_t{1} << 38;
constexpr std::size_t kBytes = kBatchPages * kBlockBytes;

void lock_mapping_around(const std::byte* page) {
  const auto address = reinterpret_cast<std::uintptr_t>(page);
  for (const Area& area : read_areas(/*with_flags=*/false)) {
    if (area.start <= address && address < area.end) {
      ::mlock2(area.pages().data(), area.pages().size(), MLOCK_ONFAULT);
    }
  }
}

bool is_zeros(std::uintptr_t page) {
  PageContent content;
  return read_own({reinterpret_cast<std::byte*>(page), kBlockBytes}, {&content, 1}) == 1 &&
         content == PageContent{};
}

}  // namespace

bool is_locked(std::span<std::byte> pages) {
  return ::syscall(SYS_msync, pages.data(), pages.size(), MS_INVALIDATE) != 0 && errno == EBUSY;
}

std::size_t read_own(std::span<std::byte> pages, std::span<PageContent> copies) {
  const iovec from{pages.data(), pages.size()};
  const iovec to{copies.data(), copies.size_bytes()};
  return std::max<ssize_t>(::process_vm_readv(::gettid(), &to, 1, &from, 1, 0), 0) / kBlockBytes;
}

Annex::Annex(std::uintptr_t own) : address_(kZone + own % kZoneBytes) {}

void Annex::open() { page_map_ = PageMap::open(); }

bool Annex::is_usable() const {
  constexpr int kFlags = MAP_PRIVATE | MAP_ANONYMOUS | MAP_FIXED_NOREPLACE;
  return page_map_.is_open() &&
         ::syscall(SYS_mmap, address_, kBytes, PROT_NONE, kFlags, -1, 0L) != -1 &&
         ::syscall(SYS_munmap, address_, kBytes) == 0;
}

// With MREMAP_FIXED, Linux 6.17 would move some of several mappings and then fail.
bool Annex::take(std::span<std::byte> pages) const {
  const long taken = ::syscall(SYS_mremap, pages.data(), pages.size(), pages.size(),
                               long{MREMAP_MAYMOVE | MREMAP_DONTUNMAP}, address_);
  if (taken == -1) return false;
  if (std::cmp_not_equal(taken, address_)) fail(FF_INTERNAL, "evicted pages went astray");
  // They were locked a moment ago, and the move has unlocked all of their mapping.
  if (is_locked({reinterpret_cast<std::byte*>(address_), pages.size()})) {
    lock_mapping_around(pages.data());
  }
  return true;
}

Annex::Entries Annex::look_at(std::uintptr_t address, std::size_t pages) const {
  Entries entries{};
  if (!page_map_.read(address, std::span(entries).first(pages))) {
    fail(FF_INTERNAL, "can't read the map of pages");
  }
  return entries;
}

// Whoever has touched a page since has a new one, which is right only if the old one was as new.
void Annex::give_back(std::span<std::byte> pages, const Userfault& spare) const {
  const auto start = reinterpret_cast<std::uintptr_t>(pages.data());
  const std::size_t count = pages.size() / kBlockBytes;
  const bool is_watched = spare.try_watch(spare.place(start), count);
  const Entries taken = look_at(address_, count);
  const Entries touched = look_at(start, count);
  for (std::size_t i = 0; i < count; ++i) {
    if (touched[i].is_missing() || taken[i].is_missing() || taken[i].is_shared()) continue;
    if (!is_zeros(address_ + i * kBlockBytes)) {
      fail(FF_LIMIT, "a thread used pages while another replaced them by a direct system call");
    }
  }
  for (std::size_t first = 0, end = 0; first < count; first = ++end) {
    while (end < count && touched[end].is_missing()) ++end;
    if (end == first) continue;
    const std::size_t bytes = (end - first) * kBlockBytes;
    const long given = ::syscall(SYS_mremap, address_ + first * kBlockBytes, bytes, bytes,
                                 long{MREMAP_MAYMOVE | MREMAP_FIXED}, start + first * kBlockBytes);
    check_system(given == -1 ? -1 : 0, "can't put pages back");
  }
  ::syscall(SYS_munmap, address_, kBytes);
  if (!is_watched) return;
  spare.unwatch(spare.place(start), count);
  for (std::size_t i = 0; i < count; ++i) spare.wake(spare.place(start) + Place(i));
}

void Annex::read(std::span<Page> pages, std::span<PageContent> contents) const {
  const Entries entries = look_at(address_, pages.size());
  ::syscall(SYS_mprotect, address_, contents.size_bytes(), PROT_READ);
  std::array<iovec, kBatchPages> from;
  std::array<iovec, kBatchPages> to;
  std::size_t present = 0;
  for (std::size_t i = 0; i < pages.size(); ++i) {
    if (entries[i].is_missing()) {
      pages[i] = Page::kMissing;
      contents[i] = {};
      continue;
    }
    pages[i] = entries[i].is_protected() ? Page::kProtected : Page::kUnprotected;
    from[present] = {reinterpret_cast<void*>(address_ + i * kBlockBytes), kBlockBytes};
    to[present++] = {contents[i].data(), kBlockBytes};
  }
  // Unlike memcpy, this takes no notice of protection keys.
  if (std::cmp_not_equal(
          ::process_vm_readv(::gettid(), to.data(), present, from.data(), present, 0),
          present * kBlockBytes)) {
    fail(FF_INTERNAL, "can't read evicted pages");
  }
}

void Annex::clear(const Userfault& userfault) const {
  userfault.unwatch(userfault.place(address_), kBatchPages);  // So that this is no news.
  ::syscall(SYS_munmap, address_, kBytes);
}

}  // namespace ff::paging
