// The evictor ends its process when the pager has gone. But the evictor may not have started yet,
// or may itself be waiting for the pager. Then the kernel does it, when the pager's end of a pipe
// closes.
#pragma once

#include <fcntl.h>

#include <array>
#include <csignal>

#include "base/error.h"
#include "base/file_descriptor.h"
#include "mapping/readable.h"

namespace ff::paging {

// It does nothing until it is connected.
class Lifeline {
 public:
  // Returns the pager's end.
  FileDescriptor connect() {
    std::array<int, 2> ends{};
    check_system(::pipe2(ends.data(), O_CLOEXEC), "can't open a pipe");
    end_ = FileDescriptor(ends[0]);
    ::fcntl(end_.get(), F_SETSIG, SIGKILL);
    return FileDescriptor(ends[1]);
  }

  // Aimed at this thread: at an exec the pager lets go, and the process must live on.
  void arm() const {
    const f_owner_ex owner{F_OWNER_TID, ::gettid()};
    ::fcntl(end_.get(), F_SETOWN_EX, &owner);
    ::fcntl(end_.get(), F_SETFL, O_ASYNC);
    if (is_cut()) std::raise(SIGKILL);
  }
  void disarm() const { ::fcntl(end_.get(), F_SETFL, 0); }

  // Nothing is ever written to it.
  [[nodiscard]] bool is_cut() const {
    const timespec at_once{};
    pollfd end{end_.get(), POLLIN};
    return await_readable({&end, 1}, &at_once);
  }

  [[nodiscard]] int descriptor() const { return end_.get(); }

 private:
  FileDescriptor end_;
};

}  // namespace ff::paging
