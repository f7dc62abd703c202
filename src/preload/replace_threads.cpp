// As a thread ends, the kernel writes to its descriptor, which wakes pthread_join, and to the
// robust mutexes that it holds. It no longer waits for a missing page then, so these are never
// evicted. Nor does it wait when it takes a mutex that inherits priority.
#include "preload/far.h"

namespace ff::paging {

FF_REPLACE int pthread_attr_setstack(pthread_attr_t* attributes, void* stack,
                                     std::size_t size) noexcept {
  constexpr std::size_t kDescriptorBytes = 2 * kBlockBytes;  // At the top, with room for alignment.
  const int error = next().pthread_attr_setstack(attributes, stack, size);
  if (error == 0 && far_arena() != nullptr) {
    const std::byte* descriptor = static_cast<std::byte*>(stack) + size - kDescriptorBytes;
    far->arena.keep(descriptor, kDescriptorBytes);
  }
  return error;
}

FF_REPLACE int pthread_mutex_init(pthread_mutex_t* mutex,
                                  const pthread_mutexattr_t* attributes) noexcept {
  int robustness = PTHREAD_MUTEX_STALLED;
  int protocol = PTHREAD_PRIO_NONE;
  if (attributes != nullptr) {
    ::pthread_mutexattr_getrobust(attributes, &robustness);
    ::pthread_mutexattr_getprotocol(attributes, &protocol);
  }
  if ((robustness == PTHREAD_MUTEX_ROBUST || protocol == PTHREAD_PRIO_INHERIT) &&
      far_arena() != nullptr) {
    far->arena.keep(mutex, sizeof *mutex);
  }
  return next().pthread_mutex_init(mutex, attributes);
}

}  // namespace ff::paging
