// Puts a daemon's reserve of memory behind malloc: see net/memory_reserve.h.
//
// Replacing `new` would not be enough. OpenSSL, files and exceptions call malloc, and so does the
// C library, which ends the process if that fails when a thread first uses a thread_local.
//
// A sanitizer has an allocator of its own, and ends the process when that runs out.
#if !defined(__SANITIZE_ADDRESS__) && !defined(__SANITIZE_THREAD__)
#include <dlfcn.h>
#include <malloc.h>

#include <algorithm>
#include <atomic>
#include <cerrno>
#include <cstdlib>
#include <cstring>

#include "net/memory_reserve.h"

namespace {

// The function that the program would otherwise have called, which may be a preloaded allocator's.
// The loader calls malloc before any constructor has run, and dlsym allocates only if it fails.
template <auto function>
auto next(const char* name) {
  static constinit std::atomic<void*> found = nullptr;
  void* known = found.load(std::memory_order_relaxed);
  if (known == nullptr) [[unlikely]] {
    found = known = dlsym(RTLD_NEXT, name);
  }
  return reinterpret_cast<decltype(function)>(known);
}

template <typename FromHeap>
void* allocate(std::size_t bytes, std::size_t alignment, const FromHeap& from_heap) {
  do {
    if (void* allocation = from_heap()) [[likely]] {
      return allocation;
    }
    if (void* allocation = ff::net::draw_on_reserve(bytes, alignment)) return allocation;
  } while (ff::net::wait_for_memory(bytes));
  errno = ENOMEM;
  return nullptr;
}

constexpr std::size_t kAlignment = alignof(std::max_align_t);

}  // namespace

// NOLINTBEGIN(cppcoreguidelines-no-malloc,readability-inconsistent-declaration-parameter-name)
#pragma GCC visibility push(default)
extern "C" {

void* malloc(std::size_t bytes) noexcept {
  return allocate(bytes, kAlignment, [&] { return next<&malloc>("malloc")(bytes); });
}

void free(void* allocation) noexcept {
  if (!ff::net::return_to_reserve(allocation)) next<&free>("free")(allocation);
}

std::size_t malloc_usable_size(void* allocation) noexcept {
  const std::size_t bytes = ff::net::size_in_reserve(allocation);
  return bytes != 0 ? bytes : next<&malloc_usable_size>("malloc_usable_size")(allocation);
}

void* calloc(std::size_t count, std::size_t each) noexcept {
  std::size_t bytes = 0;
  if (__builtin_mul_overflow(count, each, &bytes)) bytes = SIZE_MAX;
  void* zeros = allocate(bytes, kAlignment, [&] { return next<&calloc>("calloc")(count, each); });
  if (ff::net::size_in_reserve(zeros) != 0) std::memset(zeros, 0, bytes);
  return zeros;
}

void* realloc(void* old, std::size_t bytes) noexcept {
  if (old == nullptr) return malloc(bytes);
  if (ff::net::size_in_reserve(old) == 0) {
    void* resized = next<&realloc>("realloc")(old, bytes);
    if (resized != nullptr || bytes == 0) return resized;
  }
  void* moved = malloc(bytes);
  if (moved == nullptr) return nullptr;
  std::memcpy(moved, old, std::min(bytes, malloc_usable_size(old)));
  free(old);
  return moved;
}

void* aligned_alloc(std::size_t alignment, std::size_t bytes) noexcept {
  return allocate(bytes, alignment,
                  [&] { return next<&aligned_alloc>("aligned_alloc")(alignment, bytes); });
}

int posix_memalign(void** allocation, std::size_t alignment, std::size_t bytes) noexcept {
  *allocation = aligned_alloc(alignment, bytes);
  return *allocation != nullptr ? 0 : ENOMEM;
}

}  // extern "C"
#pragma GCC visibility pop
// NOLINTEND(cppcoreguidelines-no-malloc,readability-inconsistent-declaration-parameter-name)
#endif
