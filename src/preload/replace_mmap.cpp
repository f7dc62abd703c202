// Sends large private anonymous mappings to the arena, for programs with allocators of their own.
// Whatever the arena doesn't take goes to the kernel, which tells the pager what it needs to know.
#include "preload/replace_mmap.h"

#include <link.h>
#include <sys/shm.h>
#include <sys/syscall.h>
#include <sys/uio.h>

#include <cstdarg>

#include "preload/c_library.h"
#include "preload/far.h"
#include "preload/split_mappings.h"

namespace ff::paging {
namespace {

constexpr std::size_t kMinMappingBytes = 1 << 20;
constexpr int kReadWrite = PROT_READ | PROT_WRITE;
constexpr int kInstallGuard = 102;  // MADV_GUARD_INSTALL, of Linux 6.13.

// Empty unless it is in the arena, and that is far.
Arena::Pages pages_at(void* start, std::size_t size) {
  return far_arena() != nullptr ? far->arena.pages_at(start, size) : Arena::Pages();
}

// Java's ZGC keeps state in its pointers' high bits, and so takes no address but those it asks for.
bool is_zgc_address(std::uintptr_t address) {
  return address >= std::uintptr_t{1} << 42 && address < std::uintptr_t{1} << 47;
}

// Its other collectors suggest addresses that suit compressed pointers, and do as well with any.
bool is_java_heap(void* start, std::size_t size, int protection) {
  constexpr std::size_t kLeastBytes = 16 << 20;
  if (is_zgc_address(reinterpret_cast<std::uintptr_t>(start))) return false;
  if (protection != PROT_NONE || size < kLeastBytes || !far->has_heap) return false;
  const auto is_java = [](dl_phdr_info* library, std::size_t, void*) {
    return std::string_view(library->dlpi_name).ends_with("/libjvm.so") ? 1 : 0;
  };
  return ::dl_iterate_phdr(is_java, nullptr) != 0;
}

// Null if it is for the kernel.
void* map_far(void* start, std::size_t size, int protection, int flags) {
  constexpr int kFree = MAP_NORESERVE | MAP_POPULATE | MAP_FIXED | MAP_FIXED_NOREPLACE;
  if (far_arena() == nullptr || (flags & ~kFree) != (MAP_PRIVATE | MAP_ANONYMOUS)) return nullptr;
  const Arena::Pages pages = pages_at(start, size);
  if ((flags & (MAP_FIXED | MAP_FIXED_NOREPLACE)) == MAP_FIXED) {
    if (!pages.empty()) far->arena.note_altered();
    return !pages.empty() && far->arena.map_over(pages, protection) ? start : nullptr;
  }
  if (size < kMinMappingBytes || size > Arena::kBytes || (protection & ~kReadWrite) != 0)
    return nullptr;
  if (!pages.empty() && far->arena.map_if_free(pages, protection)) return start;
  // A runtime may depend on the address that it asks for. An allocator takes any, and asks for high
  // ones.
  const bool is_allocators =
      !far->has_heap && reinterpret_cast<std::uintptr_t>(start) >= Arena::kBytes;
  if ((flags & MAP_FIXED_NOREPLACE) != 0 ||
      (start != nullptr && !is_allocators && !is_java_heap(start, size, protection))) {
    return nullptr;
  }
  return far->arena.map(round_up(size, kBlockBytes), protection);
}

// Empty unless the kernel would take the range.
Arena::Pages range(long start, long size) {
  constexpr std::size_t kAllAddresses = std::size_t{1} << 57;
  const auto first = static_cast<std::size_t>(start);
  const auto bytes = static_cast<std::size_t>(size);
  if (first % kBlockBytes != 0 || first >= kAllAddresses || bytes >= kAllAddresses) return {};
  return {reinterpret_cast<std::byte*>(first), round_up(bytes, kBlockBytes)};
}

bool drops(int advice) {
  return advice == MADV_DONTNEED || advice == MADV_DONTNEED_LOCKED || advice == MADV_FREE;
}

std::optional<long> advise_far(Arena& arena, Arena::Pages pages, int advice) {
  if (drops(advice)) return arena.give_advice(pages, advice);
  switch (advice) {
    case kInstallGuard:  // It drops the pages, and doesn't report that.
      arena.note_altered();
      if (arena.give_advice({pages.data(), 0}, advice) != 0) return -1;  // Linux may be too old.
      arena.give_advice(pages, MADV_DONTNEED);
      return arena.give_advice(pages, advice);
    case MADV_WIPEONFORK:
    case MADV_KEEPONFORK:
    case MADV_DONTFORK:
      arena.note_altered();
      return arena.give_advice(pages, advice);
    case MADV_DOFORK:
      return arena.give_advice(pages, advice);
    case MADV_HUGEPAGE:  // Far memory moves a page at a time.
      if (arena.contains(pages.data()) && arena.is_ours(pages)) return 0;
      break;
    default:  // The fence refuses it unless the pager can follow it.
      break;
  }
  return std::nullopt;
}

// For pages that are about to be changed.
bool is_far(Arena& arena, Arena::Pages pages) {
  if (arena.is_far()) return !arena.inside(pages).empty();
  if (arena.contains(pages.data())) arena.note_altered();  // The heap is still in use.
  return false;
}

// Mappings stay split after the process has left far memory.
std::optional<long> remap_far(Arena& arena, Arena::Pages pages, const Arguments& words) {
  const auto flags = static_cast<int>(words[3]);
  const bool is_fixed = (flags & MREMAP_FIXED) != 0;
  const Arena::Pages to = range(is_fixed ? words[4] : 0, words[2]);
  if (pages.data() == nullptr || to.empty()) return std::nullopt;
  const bool replaces_far = is_fixed && is_far(arena, to);
  if (!is_far(arena, pages) && !replaces_far && !arena.contains(pages.data())) return std::nullopt;
  const Remap whole{pages, to.size(), flags, reinterpret_cast<std::byte*>(words[4])};
  return remap_in_parts(whole, [&](const Remap& part) {
    if (arena.is_far()) return arena.remap(part.old, part.size, part.flags, part.target);
    return ::syscall(SYS_mremap, part.old.data(), part.old.size(), part.size, long{part.flags},
                     part.target);
  });
}

// The pages that shmat would replace.
Arena::Pages replaced_by_segment(int segment, long start, int flags) {
  shmid_ds state{};
  if ((flags & SHM_REMAP) == 0 || ::shmctl(segment, IPC_STAT, &state) != 0) return {};
  return range((flags & SHM_RND) != 0 ? start / SHMLBA * SHMLBA : start,
               static_cast<long>(state.shm_segsz));
}

template <typename... Words>
Arguments arguments(Words... words) {
  return {(long)words...};  // NOLINT(*-casting): pointers and integers.
}

int unmap(void* start, std::size_t size) {
  const std::optional<long> result = change_mappings(SYS_munmap, arguments(start, size));
  return result ? static_cast<int>(*result) : next().munmap(start, size);
}

// This one makes no new far memory either.
void* map_locally(void* start, std::size_t size, int protection, int flags, int file,
                  off_t offset) {
  const std::optional<long> result =
      change_mappings(SYS_mmap, arguments(start, size, protection, flags, file, offset));
  return result ? reinterpret_cast<void*>(*result)
                : next().mmap(start, size, protection, flags, file, offset);
}

void* remap(void* start, std::size_t old_size, std::size_t size, int flags, void* target) {
  if ((flags & (MREMAP_FIXED | MREMAP_DONTUNMAP)) == 0) target = nullptr;
  const std::optional<long> result =
      change_mappings(SYS_mremap, arguments(start, old_size, size, flags, target));
  return result ? reinterpret_cast<void*>(*result)
                : next().mremap(start, old_size, size, flags, target);
}

int take_advice(void* start, std::size_t size, int advice) {
  const std::optional<long> result = change_mappings(SYS_madvise, arguments(start, size, advice));
  return result ? static_cast<int>(*result) : next().madvise(start, size, advice);
}

void note_protection(void* start) {
  if (far != nullptr && far->arena.contains(start)) far->arena.note_altered();
}

// Gives the call's result if it concerned far memory.
std::optional<long> change_far(Arena& arena, long call, const Arguments& words,
                               Arena::Pages pages) {
  const auto make = [&] {
    return ::syscall(call, words[0], words[1], words[2], words[3], words[4], words[5]);
  };
  const auto number = [&](std::size_t index) { return static_cast<int>(words[index]); };
  switch (call) {
    case SYS_munmap:
      if (is_far(arena, pages)) return arena.unmap(pages, make);
      break;
    case SYS_mmap:
      if ((number(3) & (MAP_FIXED | MAP_FIXED_NOREPLACE)) != MAP_FIXED) break;
      [[fallthrough]];
    case SYS_shmat:
      if (is_far(arena, pages)) return arena.replace(pages, make);
      break;
    case SYS_mremap:
      return remap_far(arena, pages, words);
    case SYS_madvise:
      if (is_far(arena, pages)) return advise_far(arena, pages, number(2));
      break;
    case SYS_process_madvise:
      if (arena.is_far() && number(3) == kInstallGuard) {
        arena.note_altered();
        // Linux may be too old, or a mapping's fence may refuse it.
        if (own_call(call, words[0], words[1], 0, words[3], words[4]) != 0) return -1;
        return arena.apart_from_forks([&] {
          own_call(call, words[0], words[1], words[2], MADV_DONTNEED, words[4]);
          return make();
        });
      }
      if (arena.is_far() && drops(number(3))) return arena.apart_from_forks(make);
      break;
    case SYS_mprotect:
    case SYS_pkey_mprotect:
      note_protection(pages.data());
      break;
    default:
      break;
  }
  return std::nullopt;
}

// The fence knows only addresses, so it would also refuse calls on ordinary memory in its zone.
bool passes_fence(long call, const Arguments& words, Arena::Pages pages) {
  const bool has_far = far_arena() != nullptr;
  switch (call) {
    case SYS_madvise:
      return kArenaZone.overlaps(pages) && !(has_far && is_far(far->arena, pages));
    case SYS_mremap:
      return kArenaZone.overlaps(pages) ||
             ((words[3] & MREMAP_FIXED) != 0 && kArenaZone.overlaps(range(words[4], words[2])));
    case SYS_process_madvise:
      return !has_far;
    default:
      return call == SYS_shmat;
  }
}

}  // namespace

std::optional<long> change_mappings(long call, const Arguments& words) {
  const Arena::Pages pages =
      call == SYS_shmat
          ? replaced_by_segment(static_cast<int>(words[0]), words[1], static_cast<int>(words[2]))
          : range(words[0], words[1]);
  if (far != nullptr) {
    if (const std::optional<long> result = change_far(far->arena, call, words, pages))
      return result;
  }
  if (!passes_fence(call, words, pages)) return std::nullopt;
  return own_call(call, words[0], words[1], words[2], words[3], words[4]);
}

// Where another library replaces one too, it may yet look for the C library's.
void redirect_mapping_calls() {
  const auto redirect = [](const char* name, auto* hidden, auto* replacement) {
    if (address_of(hidden) != c_library_symbol(name)) return;
    redirect_c_library(address_of(hidden), address_of(replacement));
  };
  redirect("mmap", next().mmap, map_locally);
  redirect("munmap", next().munmap, unmap);
  redirect("mremap", next().mremap, remap);
  redirect("madvise", next().madvise, take_advice);
}

FF_REPLACE void* mmap(void* start, std::size_t size, int protection, int flags, int file,
                      off_t offset) noexcept {
  const int saved = errno;
  void* mapped = map_far(start, size, protection, flags);
  errno = saved;
  return mapped != nullptr ? mapped : map_locally(start, size, protection, flags, file, offset);
}

FF_REPLACE void* mmap64(void* start, std::size_t size, int protection, int flags, int file,
                        off64_t offset) noexcept {
  return mmap(start, size, protection, flags, file, offset);
}

FF_REPLACE int munmap(void* start, std::size_t size) noexcept { return unmap(start, size); }

FF_REPLACE void* mremap(void* start, std::size_t old_size, std::size_t size, int flags,
                        ...) noexcept {
  va_list rest;
  va_start(rest, flags);
  void* target = va_arg(rest, void*);
  va_end(rest);
  return remap(start, old_size, size, flags, target);
}

FF_REPLACE int madvise(void* start, std::size_t size, int advice) noexcept {
  return take_advice(start, size, advice);
}

FF_REPLACE ssize_t process_madvise(int process, const iovec* ranges, std::size_t count, int advice,
                                   unsigned flags) noexcept {
  const std::optional<long> result =
      change_mappings(SYS_process_madvise, arguments(process, ranges, count, advice, flags));
  return result ? *result
                : next().syscall(SYS_process_madvise, process, ranges, count, advice, flags);
}

FF_REPLACE void* shmat(int segment, const void* start, int flags) noexcept {
  return reinterpret_cast<void*>(
      change_mappings(SYS_shmat, arguments(segment, start, flags)).value_or(-1));
}

FF_REPLACE int mprotect(void* start, std::size_t size, int protection) noexcept {
  note_protection(start);
  return next().mprotect(start, size, protection);
}

FF_REPLACE int pkey_mprotect(void* start, std::size_t size, int protection, int key) noexcept {
  note_protection(start);
  return next().pkey_mprotect(start, size, protection, key);
}

}  // namespace ff::paging
