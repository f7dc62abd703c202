// The linker sends this program's own calls here. They go on to a sanitizer's functions, if there
// is one, so these tests run under it too.
#include "shortage/shortage.h"

#include <sys/mman.h>

#include <cerrno>
#include <cstdlib>
#include <new>

namespace {

bool is_refused(int error) {
  ff::Shortage* shortage = ff::Shortage::current;
  if (shortage == nullptr || (shortage->has_struck && !shortage->lasts)) return false;
  if (shortage->granted > 0) {
    --shortage->granted;
    return false;
  }
  errno = error;
  return shortage->has_struck = true;
}

}  // namespace

// NOLINTBEGIN(bugprone-reserved-identifier,readability-identifier-naming,cppcoreguidelines-no-malloc)
extern "C" {

void* __real_malloc(std::size_t bytes);
void* __real_realloc(void* old, std::size_t bytes);
void* __real_mmap(void* at, std::size_t bytes, int protection, int flags, int file, off_t offset);
int __real_socket(int domain, int type, int protocol);

void* __wrap_malloc(std::size_t bytes) {
  return is_refused(ENOMEM) ? nullptr : __real_malloc(bytes);
}
void* __wrap_realloc(void* old, std::size_t bytes) {
  return is_refused(ENOMEM) ? nullptr : __real_realloc(old, bytes);
}
void* __wrap_mmap(void* at, std::size_t bytes, int protection, int flags, int file, off_t offset) {
  return is_refused(ENOMEM) ? MAP_FAILED : __real_mmap(at, bytes, protection, flags, file, offset);
}
int __wrap_socket(int domain, int type, int protocol) {
  return is_refused(EMFILE) ? -1 : __real_socket(domain, type, protocol);
}

}  // extern "C"

void* operator new(std::size_t bytes, const std::nothrow_t& /*tag*/) noexcept {
  return __wrap_malloc(bytes);
}
void* operator new(std::size_t bytes) {
  if (void* memory = __wrap_malloc(bytes)) return memory;
  throw std::bad_alloc();
}
[[gnu::noinline]] void operator delete(void* memory) noexcept { std::free(memory); }
[[gnu::noinline]] void operator delete(void* memory, std::size_t /*bytes*/) noexcept {
  std::free(memory);
}
// NOLINTEND(bugprone-reserved-identifier,readability-identifier-naming,cppcoreguidelines-no-malloc)
