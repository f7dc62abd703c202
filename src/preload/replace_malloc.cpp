// Sends large allocations to the far heap, and the rest to the C library's. If the program has
// another allocator, that gets them all: its own calls, such as sdallocx, take only its own
// objects.
#include <cerrno>
#include <cstring>

#include "preload/c_library.h"
#include "preload/far.h"
#include "preload/replace_fork.h"

namespace ff::paging {
namespace {

bool has_heap() { return far != nullptr && far->has_heap; }

bool is_far(const void* object) { return has_heap() && far->heap.owns(object); }

bool goes_far(std::size_t size) {
  return size >= Heap::kMinBytes && has_heap() && far->arena.is_far();
}

// The C library's objects never abut, and programs can tell: NumPy takes arrays that do for
// overlapping, and then rounds differently. An odd size leaves a gap, and can't overflow.
std::size_t with_gap(std::size_t size) { return size | 1; }

// Null if it is for the next allocator.
void* allocate_far(std::size_t size, std::size_t alignment, bool zeroed = false) {
  if (!goes_far(size) || !std::has_single_bit(alignment)) return nullptr;
  return far->heap.allocate(size, alignment, zeroed);
}

void* allocate(std::size_t size) {
  if (is_adding_handler) return resize_handler_list(nullptr, size);
  void* object = allocate_far(with_gap(size), 1);
  return object != nullptr ? object : next().malloc(size);
}

void release(void* object) {
  if (!is_far(object)) return next().free(object);
  const int saved = errno;
  far->heap.free(object);
  errno = saved;
}

std::size_t usable_size(void* object) {
  return is_far(object) ? far->heap.usable_size(object) : next().malloc_usable_size(object);
}

void* reallocate(void* object, std::size_t size) {
  if (object == nullptr) return allocate(size);
  const bool was_far = is_far(object);
  if (!was_far && is_adding_handler) return resize_handler_list(object, size);
  if (!was_far && !goes_far(size)) return next().realloc(object, size);
  if (size == 0) {
    release(object);
    return nullptr;
  }
  if (was_far && far->heap.resize(object, with_gap(size))) return object;
  if (void* moved = was_far ? far->heap.move_sparse(object, with_gap(size)) : nullptr) return moved;
  void* moved = allocate(size);
  if (moved == nullptr) return nullptr;
  std::memcpy(moved, object, std::min(size, usable_size(object)));
  release(object);
  return moved;
}

}  // namespace

// An allocator in a library comes after this one, and one in the program itself comes before.
void start_heap() {
  if (address_of(next().malloc) != c_library_symbol("malloc")) return;
  auto* const programs_malloc =
      reinterpret_cast<decltype(&::malloc)>(::dlsym(RTLD_DEFAULT, "malloc"));
  auto* const programs_free = reinterpret_cast<decltype(&::free)>(::dlsym(RTLD_DEFAULT, "free"));
  far->has_heap = true;
  void* probe = programs_malloc(Heap::kMinBytes);
  const bool reaches_here = is_far(probe);
  programs_free(probe);
  far->has_heap = reaches_here;
  if (!reaches_here) return;
  redirect_c_library(address_of(next().free), address_of(release));
  redirect_c_library(address_of(next().realloc), address_of(reallocate));
  redirect_c_library(address_of(next().malloc_usable_size), address_of(usable_size));
}

FF_REPLACE void* malloc(std::size_t size) noexcept { return allocate(size); }

FF_REPLACE void free(void* object) noexcept { release(object); }

FF_REPLACE void* calloc(std::size_t count, std::size_t size) noexcept {
  std::size_t bytes = 0;
  const bool overflow = __builtin_mul_overflow(count, size, &bytes);
  void* object = overflow ? nullptr : allocate_far(with_gap(bytes), 1, true);
  return object != nullptr ? object : next().calloc(count, size);
}

FF_REPLACE void* realloc(void* object, std::size_t size) noexcept {
  return reallocate(object, size);
}

FF_REPLACE void* memalign(std::size_t alignment, std::size_t size) noexcept {
  void* object = allocate_far(size, alignment);
  return object != nullptr ? object : next().memalign(alignment, size);
}

FF_REPLACE void* aligned_alloc(std::size_t alignment, std::size_t size) noexcept {
  void* object = allocate_far(size, alignment);
  return object != nullptr ? object : next().aligned_alloc(alignment, size);
}

FF_REPLACE void* valloc(std::size_t size) noexcept {
  void* object = allocate_far(size, kBlockBytes);
  return object != nullptr ? object : next().valloc(size);
}

FF_REPLACE int posix_memalign(void** object, std::size_t alignment, std::size_t size) noexcept {
  void* allocated = alignment < sizeof(void*) ? nullptr : allocate_far(size, alignment);
  if (allocated == nullptr) return next().posix_memalign(object, alignment, size);
  *object = allocated;
  return 0;
}

FF_REPLACE std::size_t malloc_usable_size(void* object) noexcept { return usable_size(object); }

}  // namespace ff::paging
