#pragma once

#include <algorithm>
#include <cerrno>
#include <csignal>

#include "base/clock.h"

namespace ff {

// Catches SIGTERM, SIGINT and, unless it is ignored, SIGHUP. Make it before any thread, so that
// every thread blocks them.
class StopSignal {
 public:
  StopSignal() {
    sigemptyset(&signals_);
    sigaddset(&signals_, SIGTERM);
    sigaddset(&signals_, SIGINT);
    if (std::signal(SIGHUP, SIG_IGN) != SIG_IGN) {
      sigaddset(&signals_, SIGHUP);
      std::signal(SIGHUP, SIG_DFL);
    }
    pthread_sigmask(SIG_BLOCK, &signals_, nullptr);
  }

  // Whether one came within the time. If none did, all of it has passed.
  [[nodiscard]] bool wait_for(Nanos timeout_ns) const {
    for (const Nanos start = clock_now();;) {
      const Nanos left_ns = std::max<Nanos>(timeout_ns - (clock_now() - start), 0);
      const timespec timeout{left_ns / kSecond, left_ns % kSecond};
      if (sigtimedwait(&signals_, nullptr, &timeout) > 0) return true;
      // Linux ends the call when the process goes on after a pause, though no handler has run.
      if (errno != EINTR) return false;
    }
  }
  void wait() const {
    while (sigwaitinfo(&signals_, nullptr) < 0) {
    }
  }

 private:
  sigset_t signals_{};
};

}  // namespace ff
