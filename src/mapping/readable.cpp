#include "mapping/readable.h"

#include <absl/container/inlined_vector.h>
#include <sys/select.h>

#include <algorithm>

#include "base/error.h"

namespace ff::paging {

// An fd_set holds only the lowest descriptors, so it takes as many as are needed. The first few
// need no heap, which the program may have used up.
bool await_readable(std::span<pollfd> descriptors, const timespec* timeout) {
  int end = 0;
  for (const pollfd& each : descriptors) end = std::max(end, each.fd + 1);
  absl::InlinedVector<fd_set, 4> sets(end / FD_SETSIZE + 1);
  for (const pollfd& each : descriptors) {
    if (each.fd >= 0) FD_SET(each.fd % FD_SETSIZE, &sets[each.fd / FD_SETSIZE]);
  }
  const int ready = ::pselect(end, sets.data(), nullptr, nullptr, timeout, nullptr);
  if (ready < 0 && errno != EINTR) check_system(ready, "can't wait for a descriptor");
  for (pollfd& each : descriptors) {
    const bool is_ready =
        ready > 0 && each.fd >= 0 && FD_ISSET(each.fd % FD_SETSIZE, &sets[each.fd / FD_SETSIZE]);
    each.revents = is_ready ? POLLIN : 0;
  }
  return ready > 0;
}

}  // namespace ff::paging
