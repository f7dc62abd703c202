// Decides which of the mount's idle threads wait for the kernel's next request.
//
// Waking a thread costs more than most requests do, and the kernel wakes one whenever any waits for
// it. So a thread that has answered polls for a moment, and the others wait here instead.
#pragma once

#include <poll.h>
#include <sched.h>
#include <semaphore.h>
#include <unistd.h>

#include <atomic>

#include "base/clock.h"
#include "base/crowding.h"
#include "mount/releases.h"

namespace ff::mount {

// Thread-safe. libfuse ends its threads by cancelling them, which every wait here allows.
class Listeners {
 public:
  Listeners() { sem_init(&calls_, 0, 0); }

  // As read(2), for a device that doesn't block.
  ssize_t receive(int device, void* buffer, std::size_t size, Releases& releases) {
    ++count_;
    while (true) {
      if (count_ > kMostPolling || !polls_with_success(device)) rest(device);
      const ssize_t got = releases.read_request(device, buffer, size);
      if (got < 0 && errno == EAGAIN) continue;
      if (!leaves_others()) sem_post(&calls_);
      return got;
    }
  }

 private:
  static constexpr int kMostPolling = 3;
  static constexpr Nanos kPollingNs = 100 * kMicrosecond;

  static bool polls_with_success(int device) {
    thread_local Crowding crowding;
    pollfd request{device, POLLIN};
    for (Nanos now = clock_now(), end = now + kPollingNs; now < end && !crowding.is_crowded(now);) {
      if (poll(&request, 1, 0) != 0) return true;
      sched_yield();
      const Nanos before = std::exchange(now, clock_now());
      crowding.note_step(before, now);
    }
    return false;
  }

  void rest(int device) {
    if (leaves_others()) {
      TEMP_FAILURE_RETRY(sem_wait(&calls_));
    } else {
      pollfd request{device, POLLIN};
      poll(&request, 1, -1);
    }
  }

  // Stops listening, unless it is the last. That one's place goes with a call, to whoever takes it.
  bool leaves_others() {
    int count = count_;
    while (count > 1 && !count_.compare_exchange_weak(count, count - 1)) {
    }
    return count > 1;
  }

  std::atomic<int> count_ = 0;  // Of listening threads and of calls. Never 0 after the first.
  sem_t calls_{};
};

}  // namespace ff::mount
