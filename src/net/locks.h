// Locks for sections of a microsecond or so, where going to sleep would cost thirty.
#pragma once

#include <atomic>
#include <mutex>
#include <thread>

#include "base/clock.h"
#include "base/relax_cpu.h"

namespace ff::net {

inline constexpr Nanos kSharedCoreSpinNs = 20 * kMicrosecond;
// Outlasts an interrupt on the holder's core. A sleeper would cost the next holder a wake-up.
inline constexpr Nanos kOwnCoreSpinNs = 300 * kMicrosecond;
inline thread_local Nanos spin_limit_ns = kSharedCoreSpinNs;

// Whether `done` came true within the time that a running thread keeps a lock. If not, that thread
// has probably lost its core, and the caller should give up its own.
template <typename Done>
bool spin_briefly(const Done& done, Nanos limit_ns = spin_limit_ns) {
  if (done()) return true;
  for (const Nanos start = clock_now(); clock_now() - start < limit_ns; relax_cpu()) {
    if (done()) return true;
  }
  return false;
}

// Spins briefly, and then sleeps.
class SpinMutex {
 public:
  void lock() {
    if (spin_briefly([this] { return try_lock(); })) return;
    mutex_.lock();
    held_.store(true, std::memory_order_relaxed);
  }
  bool try_lock() {
    if (held_.load(std::memory_order_relaxed) || !mutex_.try_lock()) return false;
    held_.store(true, std::memory_order_relaxed);
    return true;
  }
  void unlock() {
    held_.store(false, std::memory_order_relaxed);
    mutex_.unlock();
  }

 private:
  std::mutex mutex_;
  std::atomic<bool> held_ = false;  // Lets waiters spin on a read.
};

// A lock that urgent threads get ahead of all others.
class alignas(64) PriorityLock {
 public:
  void lock_urgently() {
    if (mutex_.try_lock()) return;
    wanted_.fetch_add(1, std::memory_order_relaxed);
    mutex_.lock();
    wanted_.fetch_sub(1, std::memory_order_relaxed);
  }
  bool try_lock_urgently(Nanos patience_ns) {
    if (mutex_.try_lock()) return true;
    wanted_.fetch_add(1, std::memory_order_relaxed);
    const bool is_locked = spin_briefly([this] { return mutex_.try_lock(); }, patience_ns);
    wanted_.fetch_sub(1, std::memory_order_relaxed);
    return is_locked;
  }
  void lock() {
    if (spin_briefly([this] { return !is_wanted() && mutex_.try_lock(); })) return;
    if (is_wanted()) std::this_thread::yield();
    mutex_.lock();
  }
  void unlock() { mutex_.unlock(); }
  // Whether an urgent thread is waiting.
  [[nodiscard]] bool is_wanted() const { return wanted_.load(std::memory_order_relaxed) != 0; }

 private:
  SpinMutex mutex_;
  std::atomic<int> wanted_ = 0;
};

}  // namespace ff::net
