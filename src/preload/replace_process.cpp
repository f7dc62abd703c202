// Calls that can't work on far memory, or beside the evictor's thread. Before each, the pages that
// it concerns become ordinary memory.
#include <linux/futex.h>
#include <linux/sched.h>
#include <linux/userfaultfd.h>
#include <sys/syscall.h>
#include <sys/uio.h>

#include <climits>
#include <cstdarg>

#include "mapping/last_thread.h"
#include "mapping/pager_socket.h"
#include "preload/far.h"
#include "preload/replace_fork.h"
#include "preload/replace_mmap.h"
#include "preload/replace_open.h"
#include "preload/replace_rings.h"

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

// For these operations the kernel writes to the word, and doesn't wait for a missing page.
void keep_futex(const Arguments& words) {
  const auto keep = [](long word) {
    far->arena.keep(reinterpret_cast<const void*>(word), sizeof(std::uint32_t));
    far->arena.touch(reinterpret_cast<const void*>(word), sizeof(std::uint32_t));
  };
  switch (static_cast<int>(words[1]) & FUTEX_CMD_MASK) {
    case FUTEX_LOCK_PI:
    case FUTEX_LOCK_PI2:
    case FUTEX_TRYLOCK_PI:
    case FUTEX_UNLOCK_PI:
      return keep(words[0]);
    case FUTEX_WAIT_REQUEUE_PI:
    case FUTEX_CMP_REQUEUE_PI:
    case FUTEX_WAKE_OP:
      return keep(words[4]);
    default:
      return;
  }
}

// A pipe refers to their frames, unknown to the evictor. One call gives it no more than it holds.
void keep_spliced(int pipe, const iovec* parts, std::size_t count) {
  const int capacity = next().fcntl(pipe, F_GETPIPE_SZ);
  if (parts == nullptr || count > IOV_MAX || capacity <= 0 ||
      (next().fcntl(pipe, F_GETFL) & O_ACCMODE) == O_RDONLY) {
    return;
  }
  std::size_t room = capacity;
  for (const iovec& part : std::span(parts, count)) {
    const std::size_t bytes = std::min(room, part.iov_len);
    if (bytes != 0) far->arena.keep(part.iov_base, bytes);
    room -= bytes;
  }
}

long make(long call, const Arguments& words) noexcept {
  if (call == SYS_vmsplice) return own_call(call, words[0], words[1], words[2], words[3]);
  return next().syscall(call, words[0], words[1], words[2], words[3], words[4], words[5]);
}

Arguments arguments_in(va_list rest) noexcept {
  Arguments words{};
  for (long& word : words) word = va_arg(rest, long);
  return words;
}

// A thread may be cancelled, or left by a signal handler's exception, while it waits in `syscall`
// or `ioctl`. Unwinding passes through those only if they call nothing that may throw, so these two
// stay apart from them.

// Gives the result, if it has made the call.
[[gnu::noinline]] std::optional<long> before_call(long call, const Arguments& words) noexcept {
  if (call == SYS_io_uring_setup) {
    return set_up_ring(words[0], reinterpret_cast<io_uring_params*>(words[1]));
  }
  if (far_arena() != nullptr) {
    if (call == SYS_unshare || call == SYS_setns) return change_namespace(call, words[0], words[1]);
    if (copies_process(call, words[0])) return copy_process([&] { return make(call, words); });
    if (call == SYS_futex) keep_futex(words);
    if (call == SYS_vmsplice) {
      keep_spliced(static_cast<int>(words[0]), reinterpret_cast<const iovec*>(words[1]), words[2]);
    }
    if (call == SYS_mlockall) far->arena.leave();
  }
  return change_mappings(call, words);
}

// A page has one userfaultfd at most.
[[gnu::noinline]] void before_ioctl(unsigned long request, const void* argument) noexcept {
  if (static_cast<unsigned>(request) != UFFDIO_REGISTER || argument == nullptr ||
      far_arena() == nullptr || ::gettid() == far->arena.evictor_thread()) {
    return;
  }
  const uffdio_range& range = static_cast<const uffdio_register*>(argument)->range;
  const Arena::Pages pages = far->arena.pages_at(reinterpret_cast<void*>(range.start), range.len);
  if (!pages.empty()) far->arena.lend(pages);
}

}  // namespace

// The linker sends this library's own calls here, and they pass the fence.
extern "C" long __wrap_syscall(long call, ...) noexcept {
  va_list rest;
  va_start(rest, call);
  const Arguments words = arguments_in(rest);
  va_end(rest);
  if (call == SYS_mmap || call == SYS_futex) return make(call, words);  // These take six.
  return own_call(call, words[0], words[1], words[2], words[3], words[4]);
}

FF_REPLACE int unshare(int flags) noexcept {
  return static_cast<int>(change_namespace(SYS_unshare, flags, 0));
}

FF_REPLACE int setns(int file, int kind) noexcept {
  return static_cast<int>(change_namespace(SYS_setns, file, kind));
}

FF_REPLACE long syscall(long call, ...) noexcept {
  va_list rest;
  va_start(rest, call);
  const Arguments words = arguments_in(rest);
  va_end(rest);
  if (const std::optional<long> result = before_call(call, words)) return *result;
  const long result = make(call, words);
#ifdef SYS_open
  if (call == SYS_open) note_opened(result, reinterpret_cast<const char*>(words[0]));
#endif
  if (call == SYS_openat || call == SYS_openat2) {
    note_opened(result, reinterpret_cast<const char*>(words[1]));
  }
  return result;
}

// Unused addresses would count against these limits.
FF_REPLACE int prlimit(pid_t process, __rlimit_resource resource, const rlimit* limit,
                       rlimit* before) noexcept {
  if (limit != nullptr && (process == 0 || process == ::getpid()) && far_arena() != nullptr) {
    if (resource == RLIMIT_AS && limit->rlim_cur < kLeastAddressLimit) far->arena.leave();
    if (resource == RLIMIT_DATA && limit->rlim_cur != RLIM_INFINITY) far->heap.close_unused();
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

FF_REPLACE ssize_t vmsplice(int pipe, const iovec* parts, std::size_t count, unsigned flags) {
  if (far_arena() != nullptr) keep_spliced(pipe, parts, count);
  int type = 0;                                                 // It is a point of cancellation.
  ::pthread_setcanceltype(PTHREAD_CANCEL_ASYNCHRONOUS, &type);  // NOLINT(*-asynchronous,cert-*)
  const long result = own_call(SYS_vmsplice, pipe, parts, count, flags);
  ::pthread_setcanceltype(type, nullptr);
  return result;
}

FF_REPLACE int mlockall(int flags) noexcept {
  if (far_arena() != nullptr) far->arena.leave();
  return next().mlockall(flags);
}

FF_REPLACE int ioctl(int file, unsigned long request, ...) noexcept {
  va_list rest;
  va_start(rest, request);
  void* argument = va_arg(rest, void*);
  va_end(rest);
  before_ioctl(request, argument);
  return next().ioctl(file, request, argument);
}

}  // namespace ff::paging
