#include "base/interrupt.h"

#include <atomic>
#include <csignal>

#include "base/error.h"

namespace ff {
namespace {
std::atomic<bool> interrupted = false;
}

void catch_interrupts() {
  struct sigaction action {};
  action.sa_handler = [](int) { interrupted = true; };
  action.sa_flags = SA_RESTART | SA_RESETHAND;
  for (const int number : {SIGINT, SIGTERM, SIGHUP}) {
    struct sigaction old {};
    check_system(sigaction(number, nullptr, &old), "sigaction");
    if (old.sa_handler == SIG_IGN) continue;  // As under nohup.
    check_system(sigaction(number, &action, nullptr), "sigaction");
  }
}

void throw_if_interrupted() {
  if (interrupted) fail(FF_INTERNAL, "interrupted");
}

}  // namespace ff
