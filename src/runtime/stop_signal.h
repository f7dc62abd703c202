#pragma once

#include <csignal>

#include "base/types.h"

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

  // Whether one came within the time.
  [[nodiscard]] bool wait_for(Nanos timeout_ns) const {
    const timespec timeout{timeout_ns / kSecond, timeout_ns % kSecond};
    return sigtimedwait(&signals_, nullptr, &timeout) > 0;
  }
  void wait() const {
    while (sigwaitinfo(&signals_, nullptr) < 0) {
    }
  }

 private:
  sigset_t signals_{};
};

}  // namespace ff
