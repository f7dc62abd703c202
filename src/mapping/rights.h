// Capabilities belong to a thread, and a program that gives its own up knows nothing of the
// evictor's. So that thread starts with none, but for the two with which it must repeat a change of
// user or group: the C library makes that in every thread, and aborts if the results differ.
#pragma once

#include <linux/capability.h>
#include <sys/prctl.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <array>
#include <cstdint>

namespace ff::paging {

// Of a thread, or of the calling one if it is 0. Only the rights to change ids are filled in.
inline __user_cap_data_struct rights_to_change_ids(pid_t thread) {
  constexpr std::uint32_t kBoth = CAP_TO_MASK(CAP_SETUID) | CAP_TO_MASK(CAP_SETGID);
  __user_cap_header_struct header{_LINUX_CAPABILITY_VERSION_3, thread};
  std::array<__user_cap_data_struct, _LINUX_CAPABILITY_U32S_3> sets{};
  ::syscall(SYS_capget, &header, sets.data());
  return {.effective = sets[0].effective & kBoth, .permitted = sets[0].permitted & kBoth};
}

// Leaves the calling thread only such of those as these are.
inline void keep_rights(std::uint32_t kept) {
  const __user_cap_data_struct own = rights_to_change_ids(0);
  __user_cap_header_struct header{_LINUX_CAPABILITY_VERSION_3};
  const std::array<__user_cap_data_struct, _LINUX_CAPABILITY_U32S_3> sets{
      {{.effective = own.effective & kept, .permitted = own.permitted & kept}}};
  ::syscall(SYS_capset, &header, sets.data());
}

// It can't regain any by an exec either.
inline void drop_capabilities() {
  ::prctl(PR_SET_NO_NEW_PRIVS, 1, 0, 0, 0);
  keep_rights(~0U);
}

// The last two go when the program's first thread has given them up.
inline void follow_programs_rights() {
  const std::uint32_t own = rights_to_change_ids(0).permitted;
  if (own == 0) return;
  const std::uint32_t kept = rights_to_change_ids(::getpid()).permitted;
  if ((own & ~kept) != 0) keep_rights(kept);
}

}  // namespace ff::paging
