// Sends large private anonymous mappings to the arena, for programs with allocators of their own.
// Whatever the arena doesn't take goes to the kernel, which tells the pager what it needs to know.
#include <cstdarg>
#include <cstring>

#include "preload/far.h"

namespace ff::paging {
namespace {

constexpr std::size_t kMinMappingBytes = 1 << 20;
constexpr int kReadWrite = PROT_READ | PROT_WRITE;
constexpr int kInstallGuard = 102;  // MADV_GUARD_INSTALL, of Linux 6.13.

// Empty unless it is in the arena, and that is far.
Arena::Pages pages_at(void* start, std::size_t size) {
  return far_arena() != nullptr ? far->arena.pages_at(start, size) : Arena::Pages();
}

// Null if it is for the kernel.
void* map_far(void* start, std::size_t size, int protection, int flags) {
  constexpr int kFree = MAP_NORESERVE | MAP_POPULATE | MAP_FIXED | MAP_FIXED_NOREPLACE;
  if (far_arena() == nullptr || (flags & ~kFree) != (MAP_PRIVATE | MAP_ANONYMOUS)) return nullptr;
  const Arena::Pages pages = pages_at(start, size);
  if ((flags & (MAP_FIXED | MAP_FIXED_NOREPLACE)) == MAP_FIXED) {
    return !pages.empty() && far->arena.map_over(pages, protection) ? start : nullptr;
  }
  if (size < kMinMappingBytes || size > Arena::kBytes || (protection & ~kReadWrite) != 0)
    return nullptr;
  if (!pages.empty() && far->arena.map_if_free(pages, protection)) return start;
  // A runtime may depend on the address that it asks for. An allocator takes any, and asks for high
  // ones.
  const bool is_allocators =
      !far->has_heap && reinterpret_cast<std::uintptr_t>(start) >= Arena::kBytes;
  if ((flags & MAP_FIXED_NOREPLACE) != 0 || (start != nullptr && !is_allocators)) return nullptr;
  return far->arena.map(round_up(size, kBlockBytes), protection);
}

int unmap(void* start, std::size_t size) {
  const Arena::Pages pages = pages_at(start, size);
  if (!pages.empty()) far->arena.give_up(pages);
  const int result = next().munmap(start, size);
  if (!pages.empty() && result == 0) far->arena.note_hole(pages);
  return result;
}

// What the kernel moves stays local. Null if it must.
void* grow_far(Arena::Pages old, std::size_t size, int flags) {
  if (old.empty() || size <= old.size() || size > Arena::kBytes || (flags & ~MREMAP_MAYMOVE) != 0 ||
      !far->arena.is_plain(old)) {
    return nullptr;
  }
  const Arena::Pages added = pages_at(old.data() + old.size(), size - old.size());
  if (!added.empty() && far->arena.map_if_free(added, kReadWrite)) return old.data();
  if (flags != MREMAP_MAYMOVE) return nullptr;
  void* moved = far->arena.map(round_up(size, kBlockBytes), kReadWrite);
  if (moved == nullptr) return nullptr;
  std::memcpy(moved, old.data(), old.size());
  unmap(old.data(), old.size());
  return moved;
}

}  // namespace

FF_REPLACE void* mmap(void* start, std::size_t size, int protection, int flags, int file,
                      off_t offset) noexcept {
  const int saved = errno;
  void* mapped = map_far(start, size, protection, flags);
  errno = saved;
  if (mapped != nullptr) return mapped;
  const bool replaces = (flags & (MAP_FIXED | MAP_FIXED_NOREPLACE)) == MAP_FIXED;
  if (const Arena::Pages pages = pages_at(start, size); replaces && !pages.empty()) {
    far->arena.give_up(pages);
  }
  return next().mmap(start, size, protection, flags, file, offset);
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
  void* target = (flags & (MREMAP_FIXED | MREMAP_DONTUNMAP)) != 0 ? va_arg(rest, void*) : nullptr;
  va_end(rest);
  const Arena::Pages old = pages_at(start, old_size);
  if (void* grown = grow_far(old, size, flags)) return grown;
  if (const Arena::Pages replaced = pages_at(target, size);
      (flags & MREMAP_FIXED) != 0 && !replaced.empty()) {
    far->arena.give_up(replaced);
  }
  void* result = next().mremap(start, old_size, size, flags, target);
  if (old.empty() || result == MAP_FAILED || (flags & MREMAP_DONTUNMAP) != 0) return result;
  const std::size_t left = result == start ? std::min(round_up(size, kBlockBytes), old.size()) : 0;
  if (left < old.size()) far->arena.note_hole(old.subspan(left));
  return result;
}

FF_REPLACE int madvise(void* start, std::size_t size, int advice) noexcept {
  const Arena::Pages pages = pages_at(start, size);
  if (pages.empty()) return next().madvise(start, size, advice);
  switch (advice) {
    case MADV_DONTNEED:
    case MADV_DONTNEED_LOCKED:
    case MADV_FREE:
      return far->arena.drop(pages, advice);
    case kInstallGuard:  // It drops the pages, and doesn't report that.
      far->arena.drop(pages, MADV_DONTNEED);
      break;
    case MADV_DOFORK:
      if (far->arena.reports_forks()) break;
      [[fallthrough]];
    case MADV_NORMAL:  // These would undo the marks of far memory.
    case MADV_SEQUENTIAL:
    case MADV_HUGEPAGE:
      if (far->arena.is_ours(pages)) return 0;
      break;
    default:
      break;
  }
  return next().madvise(start, size, advice);
}

}  // namespace ff::paging
