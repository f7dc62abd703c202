// A library that takes over its caller's memory, and has a large thread-local array.
#include <array>
#include <cstdlib>

extern "C" [[gnu::visibility("default")]] void* grow(void* object, std::size_t size) {
  thread_local std::array<volatile char, 2 << 20> scratch;
  scratch[size % scratch.size()] = 1;
  return std::realloc(object, size);
}
