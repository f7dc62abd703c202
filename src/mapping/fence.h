// Linux doesn't report every change to watched pages, and reports moves in no certain order. The
// pager would then give back bytes that are no longer right. So a seccomp filter, the fence,
// refuses those calls on a zone, unless this library makes them. See journal/fence.md.
//
//   mremap, from the zone or into it     ENOMEM
//   madvise with advice that isn't followed, and shmat with SHM_REMAP     EINVAL
//   process_madvise with such advice, anywhere     EINVAL
//   vmsplice, anywhere     ENOSYS
//   io_uring_setup, under `fairfetch run`     ENOSYS
//   munmap and MAP_FIXED, in the sealed zone     ENOMEM
//
// It guards against mistakes, not against a program that means to get past it.
#pragma once

#include <array>

#include "mapping/secluded.h"

namespace ff::paging {

// For every thread, and for all that they start. It is never taken down. Without CAP_SYS_ADMIN
// this sets no_new_privs, which Linux then requires. Throws if there can be no filter.
void fence(const Zone& zone);
[[nodiscard]] bool is_fenced(const Zone& zone);

// As `syscall`, but past the fence, and past any replacement in the preloaded library. That
// library's calls pass only the fence of `fairfetch run`, and a mapping's only those of mappings.
long own_call_with(long call, const std::array<long, 5>& words) noexcept;

template <typename... Words>
long own_call(long call, Words... words) noexcept {
  return own_call_with(call, {(long)words...});  // NOLINT(*-casting): pointers and integers.
}

// madvise, as an own call.
bool advise(std::span<std::byte> pages, int advice);

}  // namespace ff::paging
