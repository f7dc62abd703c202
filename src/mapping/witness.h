// A process that does nothing but share this one's process group. Linux doesn't say whether a
// signal was sent to one process or to its whole group, but in the second case the witness has it
// too.
#pragma once

#include <sys/signalfd.h>

#include "base/file_descriptor.h"

namespace ff::paging {

class Witness {
 public:
  // Before any thread is started. Only a wait with __WALL sees the process.
  Witness();
  ~Witness();
  Witness(const Witness&) = delete;
  Witness& operator=(const Witness&) = delete;

  // Ask once for each signal.
  [[nodiscard]] bool also_got(const signalfd_siginfo& signal) const;
  // Until the next question, it continues this process if that other one is no longer stopped.
  void wake_with(pid_t process) const;
  // Makes it forget those that this process has yet to read.
  void forget_pending() const;
  [[nodiscard]] pid_t pid() const { return pid_; }

 private:
  FileDescriptor socket_;
  pid_t pid_ = 0;
};

}  // namespace ff::paging
