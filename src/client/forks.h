// Keeps what a process holds of its jobs out of its forked children. A child that held the socket
// would keep its dead parent's job and regions alive.
//
// In a child the descriptors are closed and the memory is absent. Its copies of their owners may
// also have been caught half changed, so it must neither use nor destroy them.
#pragma once

#include <cstdint>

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

}  // namespace ff
