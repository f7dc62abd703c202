#include "client/lazy_thread.h"

#include <csignal>

#include "base/futex.h"

namespace ff {
namespace {

// Starting it again takes about 100 us.
constexpr Nanos kIdleNs = kSecond;

}  // namespace

void LazyThread::wake() noexcept {
  const std::uint32_t was = state_.exchange(kWoken);
  if (was == kAsleep) futex_wake(state_);
  if (was == kGone) start();
}

void LazyThread::start() noexcept {
  const std::scoped_lock lock(starting_);
  if (is_stopping_) return;
  sigset_t all;
  sigset_t before;
  sigfillset(&all);
  pthread_sigmask(SIG_SETMASK, &all, &before);
  try {
    if (thread_.joinable()) thread_.join();
    thread_ = std::thread([this] { run(); });
  } catch (const std::exception&) {
    state_ = kGone;
  }
  pthread_sigmask(SIG_SETMASK, &before, nullptr);
}

void LazyThread::nap(Nanos duration_ns) {
  if (std::uint32_t awake = kAwake; state_.compare_exchange_strong(awake, kAsleep)) {
    futex_wait(state_, kAsleep, duration_ns);
  }
}

void LazyThread::stop() {
  is_stopping_ = true;
  wake();
  if (thread_.joinable()) thread_.join();
}

void LazyThread::run() {
  pthread_setname_np(pthread_self(), name_);
  // The first thread's cores, since the thread that started this one may be pinned to one.
  if (cpu_set_t cores; sched_getaffinity(getpid(), sizeof cores, &cores) == 0) {
    sched_setaffinity(0, sizeof cores, &cores);
  }
  while (true) {
    state_ = kAwake;
    if (is_stopping_) return;
    if (work_()) continue;
    nap(kIdleNs);
    if (std::uint32_t asleep = kAsleep; state_.compare_exchange_strong(asleep, kGone)) return;
  }
}

}  // namespace ff
