// The calls that the pager can't follow, made behind the C library's back. Only on far memory are
// they refused, so these cases don't pass in a plain run.
#pragma once

#include <sys/shm.h>
#include <sys/uio.h>

#include <array>
#include <cerrno>

#include "calls.h"

inline constexpr int kInstallGuard = 102;  // MADV_GUARD_INSTALL, of Linux 6.13.
inline constexpr int kRemoveGuard = 103;
inline constexpr int kOver = MREMAP_MAYMOVE | MREMAP_FIXED;

inline void expect_error(long result, int error, int line = __builtin_LINE()) {
  expect(result == -1 && errno == error, __FILE__, line);
}

// `memory` is far, holds seed 1, and still does afterwards.
inline void expect_refusals(Words memory) {
  constexpr std::size_t kFarBelow = std::size_t{12} << 40;
  const auto start = reinterpret_cast<std::uintptr_t>(memory.data());
  const Words ordinary = fill(words(Direct::map(nullptr, kPage, kReadWrite, kAnonymous), kPage), 2);
  for (const int advice : {kInstallGuard, MADV_DOFORK, MADV_DONTFORK}) {
    expect_error(direct(SYS_madvise, start, kBytes, advice), EINVAL);
  }
  expect_error(direct(SYS_madvise, start - kFarBelow, kFarBelow + kPage, MADV_DOFORK), EINVAL);
  expect_error(direct(SYS_madvise, kPage, ~std::size_t{0} - 2 * kPage + 1, MADV_DOFORK), EINVAL);
  expect_error(direct(SYS_mremap, start, kPage, kBytes, MREMAP_MAYMOVE), ENOMEM);
  expect_error(direct(SYS_mremap, start | 1UL << 57, kPage, kBytes, MREMAP_MAYMOVE), ENOMEM);
  expect_error(direct(SYS_mremap, ordinary.data(), kPage, kPage, kOver, start), ENOMEM);
#ifdef __x86_64__
  constexpr long kX32 = 1 << 30;
  expect_error(direct(SYS_mremap | kX32, start, kPage, kBytes, MREMAP_MAYMOVE), ENOMEM);
#endif

  const int segment = ::shmget(IPC_PRIVATE, kPage, 0600);
  const long attached = direct(SYS_shmat, segment, start, SHM_REMAP);
  const int error = errno;
  ::shmctl(segment, IPC_RMID, nullptr);
  expect(attached == -1 && error == EINVAL);

  const iovec range{memory.data(), kPage};
  std::array<int, 2> ends{};
  expect(::pipe(ends.data()) == 0);
  expect_error(direct(SYS_vmsplice, ends[1], &range, 1, 0), ENOSYS);
  const long process = direct(SYS_pidfd_open, ::getpid(), 0);
  expect_error(direct(SYS_process_madvise, process, &range, 1, kInstallGuard, 0), EINVAL);

  Direct::advise(memory, MADV_WILLNEED);
  Direct::advise(ordinary, MADV_DONTFORK);
  expect(holds(words(Direct::remap(ordinary.data(), kPage, kBytes, MREMAP_MAYMOVE, nullptr), kPage),
               2));
  expect(holds(memory, 1));
}
