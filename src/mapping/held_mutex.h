// The kernel writes to a robust mutex when its owner dies, and to one that inherits priority while
// threads wait for it. It doesn't wait for a missing page then.
#pragma once

#include <linux/futex.h>
#include <pthread.h>
#include <unistd.h>

#include <csignal>
#include <cstring>

#include "base/types.h"

namespace ff::paging {

// Whether the page has what looks like such a mutex, held by a thread of this process.
inline bool has_held_mutex(Bytes page) {
  constexpr int kRobustOrInheriting = 0x30;  // The C library's bits.
  constexpr int kOtherKinds = 0x383;
  for (std::size_t at = 0; at + sizeof(pthread_mutex_t) <= page.size();
       at += alignof(pthread_mutex_t)) {
    decltype(pthread_mutex_t::__data) mutex;
    std::memcpy(&mutex, &page[at], sizeof mutex);
    const int kind = mutex.__kind & ~kOtherKinds;
    if (kind == 0 || (kind & ~kRobustOrInheriting) != 0) continue;
    const auto owner = static_cast<pid_t>(mutex.__lock & FUTEX_TID_MASK);
    if (owner != 0 && owner == mutex.__owner && mutex.__count != 0 && mutex.__spins == 0 &&
        ::tgkill(::getpid(), owner, 0) == 0) {
      return true;
    }
  }
  return false;
}

}  // namespace ff::paging
