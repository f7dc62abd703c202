// Calls that can't work on far memory, or beside the evictor's thread. Before each, the pages that
// it concerns become ordinary memory.
#include <linux/sched.h>
#include <linux/userfaultfd.h>
#include <sys/syscall.h>

#include <cstdarg>

#include "mapping/last_thread.h"
#include "mapping/pager_socket.h"
#include "preload/far.h"
#include "preload/replace_fork.h"

namespace ff::paging {
namespace {

// Some namespaces take only a process with one thread.
long change_namespace(long call, long first, long second) {
  const long result = next().syscall(call, first, second);
  if (result == 0 || (errno != EINVAL && errno != EUSERS) || far_arena() == nullptr ||
      count_threads(0) > 1) {
    return result;
  }
  far->arena.leave();
  return next().syscall(call, first, second);
}

bool copies_process(long call, long first) {
#ifdef SYS_fork
  if (call == SYS_fork) return true;
#endif
  if (call == SYS_clone3 && first != 0) {
    return (reinterpret_cast<const clone_args*>(first)->flags & CLONE_VM) == 0;
  }
  return call == SYS_clone && (first & CLONE_VM) == 0;
}

}  // namespace

FF_REPLACE int unshare(int flags) noexcept {
  return static_cast<int>(change_namespace(SYS_unshare, flags, 0));
}

FF_REPLACE int setns(int file, int kind) noexcept {
  return static_cast<int>(change_namespace(SYS_setns, file, kind));
}

FF_REPLACE long syscall(long call, ...) noexcept {
  va_list rest;
  va_start(rest, call);
  std::array<long, 6> words{};
  for (long& word : words) word = va_arg(rest, long);
  va_end(rest);
  const auto make = [&] {
    return next().syscall(call, words[0], words[1], words[2], words[3], words[4], words[5]);
  };
  if (call == SYS_unshare || call == SYS_setns) return change_namespace(call, words[0], words[1]);
  return copies_process(call, words[0]) ? copy_process(std::ref(make)) : make();
}

// The arena's unused addresses would count against the limit.
FF_REPLACE int prlimit(pid_t process, __rlimit_resource resource, const rlimit* limit,
                       rlimit* before) noexcept {
  if (resource == RLIMIT_AS && limit != nullptr && limit->rlim_cur < kLeastAddressLimit &&
      (process == 0 || process == ::getpid()) && far_arena() != nullptr) {
    far->arena.leave();
  }
  return next().prlimit(process, resource, limit, before);
}

FF_REPLACE int setrlimit(__rlimit_resource_t resource, const rlimit* limit) noexcept {
  return prlimit(0, static_cast<__rlimit_resource>(resource), limit, nullptr);
}

FF_REPLACE int prlimit64(pid_t process, __rlimit_resource resource, const rlimit64* limit,
                         rlimit64* before) noexcept {
  return prlimit(process, resource, reinterpret_cast<const rlimit*>(limit),
                 reinterpret_cast<rlimit*>(before));
}

FF_REPLACE int setrlimit64(__rlimit_resource_t resource, const rlimit64* limit) noexcept {
  return setrlimit(resource, reinterpret_cast<const rlimit*>(limit));
}

FF_REPLACE int mlockall(int flags) noexcept {
  if (far_arena() != nullptr) far->arena.leave();
  return next().mlockall(flags);
}

// A page has one userfaultfd at most.
FF_REPLACE int ioctl(int file, unsigned long request, ...) noexcept {
  va_list rest;
  va_start(rest, request);
  void* argument = va_arg(rest, void*);
  va_end(rest);
  if (static_cast<unsigned>(request) == UFFDIO_REGISTER && argument != nullptr &&
      far_arena() != nullptr && !far->arena.is_evictor()) {
    const uffdio_range& range = static_cast<const uffdio_register*>(argument)->range;
    const Arena::Pages pages = far->arena.pages_at(reinterpret_cast<void*>(range.start), range.len);
    if (!pages.empty()) far->arena.lend(pages);
  }
  return next().ioctl(file, request, argument);
}

}  // namespace ff::paging
