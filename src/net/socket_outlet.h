// Does a thread's chores, and writes what they make straight to the sockets.
#pragma once

#include "net/wire.h"

namespace ff::net {

struct AssignedChore {
  ConnectionPtr connection;
  std::unique_ptr<Chore> chore;
};

// Neighbours for one connection share a system call. Each connection must be flushed afterwards.
// It appends the reasons of the gaps that are final.
void do_chores(std::span<const AssignedChore> chores, Wire& wire, std::vector<Reason>& refusals);

}  // namespace ff::net
