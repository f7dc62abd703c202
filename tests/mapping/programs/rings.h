// Uses io_uring without its library.
#pragma once

#include <linux/io_uring.h>

#include <utility>

#include "refusals.h"

// A ring's queues of one entry.
inline std::pair<std::uint64_t*, std::uint64_t*> map_queues(long ring) {
  const auto map = [&](off_t part) {
    return words(::mmap(nullptr, kPage, kReadWrite, MAP_SHARED, int(ring), part), kPage).data();
  };
  return {map(IORING_OFF_SQES), map(IORING_OFF_SQ_RING)};
}

// `memory` holds seed 1. It is zeros afterwards, unless the ring refuses.
inline void expect_guard_by_ring(long ring, const io_uring_params& layout, Words memory) {
  const auto [entries, rings] = map_queues(ring);
  *reinterpret_cast<io_uring_sqe*>(entries) = {
      .opcode = IORING_OP_MADVISE,
      .addr = reinterpret_cast<std::uintptr_t>(memory.data()),
      .len = kBytes,
      .fadvise_advice = kInstallGuard};
  reinterpret_cast<std::uint32_t*>(rings)[layout.sq_off.tail / 4] = 1;
  expect(::syscall(SYS_io_uring_enter, ring, 1, 1, IORING_ENTER_GETEVENTS, nullptr, 0) == 1);
  const int result = reinterpret_cast<io_uring_cqe*>(&rings[layout.cq_off.cqes / 8])->res;
  Library::advise(memory, kRemoveGuard);
  expect(result == 0 ? is_zero(memory) : holds(memory, 1));
}
