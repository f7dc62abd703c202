// The kernel drops every signal to a process that is exiting, so nobody can end the waits of the
// closes that it then makes. In an outage they end by themselves, and leave their files to the
// releases that follow, for which no process waits.
#pragma once

#include <map>
#include <mutex>

#include "base/clock.h"
#include "mount/callers.h"

namespace ff::mount {

// Thread-safe.
class Exits {
 public:
  static bool is_overdue(Nanos began_at) { return clock_now() >= began_at + kPatienceNs; }
  static bool has_waited_enough(pid_t thread, Nanos began_at) {
    return is_overdue(began_at) && is_exiting(thread);
  }

  void let_go(pid_t thread) {
    const std::scoped_lock lock(mutex_);
    let_go_at_[thread] = clock_now();
  }

  // Whether one of its closes has just been given up, so that its other files need not wait in
  // turn.
  bool has_let_go(pid_t thread) {
    std::unique_lock lock(mutex_);
    const Nanos oldest = clock_now() - kPatienceNs;
    std::erase_if(let_go_at_, [&](const auto& each) { return each.second < oldest; });
    if (!let_go_at_.contains(thread)) return false;
    lock.unlock();
    return is_exiting(thread);
  }

 private:
  // An agent's restart and a change of controller take less.
  static constexpr Nanos kPatienceNs = 20 * kSecond;

  std::mutex mutex_;
  std::map<pid_t, Nanos> let_go_at_;
};

}  // namespace ff::mount
