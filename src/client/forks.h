// Keeps what a process holds of its jobs out of its forked children. A child that held the socket
// would keep its dead parent's job and regions alive.
//
// In a child the descriptors are closed and the memory is absent. Its copies of their owners may
// also have been caught half changed, so it must neither use nor destroy them.
#pragma once

#include <cstdint>
#include <functional>

#include "base/memory_map.h"

namespace ff {

// Rises in each child. Reading it costs a hit no system call, as getpid would.
std::uint32_t fork_count();

// While one lives, no thread can fork or make another. They nest. Never wait under one.
class ForkGuard {
 public:
  ForkGuard();
  ForkGuard(const ForkGuard&) = delete;
  ForkGuard& operator=(const ForkGuard&) = delete;
  ~ForkGuard();
};

// Call each under the guard that covers the descriptor's opening, or its closing.
void close_in_children(int fd);
void stop_closing_in_children(int fd);

// A child takes its locks in ff_inherit, and its parent may close a region before that. So if a
// fork is known to give an heir, the parent takes them first, and leaves them to the child.
class Bequest {
 public:
  // `lock` runs under a ForkGuard. If it throws, the child is left nothing.
  explicit Bequest(std::function<MemoryMap()> lock);
  Bequest(const Bequest&) = delete;
  Bequest& operator=(const Bequest&) = delete;
  ~Bequest();
};

// This thread's next fork gives a child that will call `drop_bequests`.
void expect_heir();
void drop_bequests();

}  // namespace ff
