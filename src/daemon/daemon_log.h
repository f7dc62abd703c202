#pragma once

#include <cstddef>
#include <memory>

namespace ff {

// While it lives, spdlog's lines go to the descriptor from a thread of their own, so a reader or a
// disk that stalls holds up nothing else. Lines that find no room are dropped, and counted in the
// log once it moves again.
class DaemonLog {
 public:
  static constexpr std::size_t kMaxWaitingBytes = 1 << 20;

  explicit DaemonLog(int descriptor);
  // Gives the lines that wait a second to leave.
  ~DaemonLog();
  DaemonLog(const DaemonLog&) = delete;
  DaemonLog& operator=(const DaemonLog&) = delete;

 private:
  struct Impl;
  std::unique_ptr<Impl> impl_;
};

}  // namespace ff
