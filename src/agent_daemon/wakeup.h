// Lets another thread tell a host that its machine has work due, without taking the host's lock.
#pragma once

#include <atomic>

#include "net/host.h"

namespace ff {

class Wakeup final : public WorkSource {
 public:
  Wakeup(Host& host, Host::Thread thread) : host_(host), thread_(thread) {}

  // Call it after the thread's other sources have been added, so that it answers them in their
  // turn.
  void start() { host_.add_source(thread_, *this); }

  // Thread-safe.
  void issue() {
    if (!is_issued_.exchange(true)) host_.wake(thread_);
  }

  // Taking the lock makes the host ask when work is due.
  bool poll(Nanos /*now*/) override {
    if (is_issued_ && is_issued_.exchange(false)) const Host::Guard guard(host_);
    return false;
  }
  Nanos before_sleep(Nanos now) override { return is_issued_ ? now : kNever; }
  void after_sleep() override {}

 private:
  Host& host_;
  const Host::Thread thread_;
  std::atomic<bool> is_issued_ = false;
};

}  // namespace ff
