// A thread of the library's own, which exists only while it has work. A program that never needs it
// keeps the threads that it made, and one that has stopped needing it soon has those again.
#pragma once

#include <atomic>
#include <functional>
#include <mutex>
#include <thread>

#include "base/types.h"

namespace ff {

// Thread-safe. The thread takes no signal.
class LazyThread {
 public:
  // `work` is called until it returns false, and must not block for long.
  LazyThread(const char* name, std::function<bool()> work) : name_(name), work_(std::move(work)) {}
  LazyThread(const LazyThread&) = delete;
  LazyThread& operator=(const LazyThread&) = delete;
  ~LazyThread() { stop(); }

  // The work is called after this, unless the process can have no more threads.
  void wake() noexcept;
  // For the work: sleeps so long, unless it is woken.
  void nap(Nanos duration_ns);
  // For good.
  void stop();

 private:
  enum State : std::uint32_t { kGone, kAwake, kWoken, kAsleep };  // NOLINT(*-enum-size): a futex.

  void start() noexcept;
  void run();

  const char* name_;
  std::function<bool()> work_;
  std::atomic<std::uint32_t> state_ = kGone;
  std::atomic<bool> is_stopping_ = false;
  std::mutex starting_;
  std::thread thread_;
};

}  // namespace ff
