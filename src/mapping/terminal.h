// At a prompt `fairfetch run` leads the job's process group, as the program would have. A program
// that then asks to lead one gets a new group, and the terminal must go with it.
#pragma once

#include <fcntl.h>
#include <unistd.h>

#include "base/file_descriptor.h"
#include "mapping/signal_block.h"

namespace ff::paging {

// Only if `run` leads its group: that group, 1 if no pipeline shares it or else 0, and the
// program's process id.
inline constexpr const char* kLeaderVariable = "FAIRFETCH_LEADER";

inline FileDescriptor open_terminal() {
  return FileDescriptor(::open("/dev/tty", O_RDONLY | O_NONBLOCK | O_CLOEXEC));
}

// -1 without a terminal.
inline pid_t foreground_group() { return ::tcgetpgrp(open_terminal().get()); }

// Only if the first group has it.
inline void pass_terminal(pid_t from, pid_t to) {
  const SignalBlock block;  // Or SIGTTOU would stop a caller outside that group.
  const FileDescriptor terminal = open_terminal();
  if (::tcgetpgrp(terminal.get()) == from) ::tcsetpgrp(terminal.get(), to);
}

}  // namespace ff::paging
