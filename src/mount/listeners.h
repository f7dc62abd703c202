// Decides which of the mount's idle threads wait for the kernel's next request.
//
// Waking a thread costs more than most requests do. So a thread that has answered polls for a
// moment, unless another wants its core. The others sleep in one epoll, which watches the device
// only while nobody polls, and then wakes one of them for each request.
#pragma once

#include <poll.h>
#include <sched.h>
#include <sys/epoll.h>
#include <unistd.h>

#include <atomic>

#include "base/clock.h"
#include "base/error.h"
#include "base/file_descriptor.h"
#include "mount/releases.h"

namespace ff::mount {

// Thread-safe. libfuse ends its threads by cancelling them, which every wait here allows.
class Listeners {
 public:
  // The device must not block.
  explicit Listeners(int device)
      : device_(device), epoll_(check_system(epoll_create1(EPOLL_CLOEXEC), "epoll")) {
    check_system(watch(EPOLL_CTL_ADD, EPOLLIN), "epoll");
  }

  // As read(2).
  ssize_t receive(void* buffer, std::size_t size, Releases& releases) {
    const auto read = [&] { return releases.read_request(device_, buffer, size); };
    ssize_t got = read();
    if (is_nothing(got) && may_poll()) {
      if (pollers_++ == 0) watch(EPOLL_CTL_MOD, 0);
      pollfd request{device_, POLLIN};
      for (const Nanos end = clock_now() + kPollingNs; is_nothing(got) && clock_now() < end;) {
        if (poll(&request, 1, 0) != 0) got = read();
      }
      if (--pollers_ == 0) watch(EPOLL_CTL_MOD, EPOLLIN);
    }
    while (is_nothing(got)) {
      epoll_event unused{};
      ++sleepers_;
      epoll_wait(epoll_.get(), &unused, 1, -1);
      --sleepers_;
      got = read();
      if (pollers_ == 0) watch(EPOLL_CTL_MOD, EPOLLIN);
    }
    return got;
  }

 private:
  static constexpr int kMostPolling = 3;
  static constexpr Nanos kPollingNs = 100 * kMicrosecond;
  // A yield that takes longer has run another thread.
  static constexpr Nanos kLongestIdleYieldNs = 10 * kMicrosecond;
  static constexpr Nanos kCrowdedNs = 500 * kMicrosecond;

  static bool is_nothing(ssize_t got) { return got < 0 && errno == EAGAIN; }

  // While it yields, a request goes to a sleeper.
  bool may_poll() {
    const Nanos before = clock_now();
    if (pollers_ >= kMostPolling || sleepers_ == 0 || before < crowded_until_) return false;
    sched_yield();
    if (clock_now() - before < kLongestIdleYieldNs) return true;
    crowded_until_ = clock_now() + kCrowdedNs;
    return false;
  }

  // Until it has woken one sleeper.
  int watch(int operation, std::uint32_t events) {
    epoll_event wanted{events | EPOLLONESHOT};
    return epoll_ctl(epoll_.get(), operation, device_, &wanted);
  }

  const int device_;
  const FileDescriptor epoll_;
  std::atomic<int> pollers_ = 0;
  std::atomic<int> sleepers_ = 0;
  std::atomic<Nanos> crowded_until_ = 0;
};

}  // namespace ff::mount
