// Whether this process's cores have time to spare for polling.
#pragma once

#include <sched.h>

#include <atomic>
#include <istream>
#include <mutex>

#include "base/poll_window.h"

namespace ff {

// Sums over some cores, in the kernel's ticks.
struct CoreTimes {
  std::uint64_t idle = 0;
  std::uint64_t all = 0;
  std::size_t cores = 0;
};

// From the text of /proc/stat.
CoreTimes read_core_times(std::istream& stat, const cpu_set_t& cores);

// Halves the worth of a saved wake-up while less than one core is idle, since a thread that is
// woken then waits behind those that poll, and raises it again while more is. It exceeds
// kIdleCoreWorthNs only while several are idle. Thread-safe.
class IdleCores {
 public:
  static constexpr std::size_t kSeveral = 3;

  static IdleCores& of_this_process();

  [[nodiscard]] Nanos worth_ns() const { return worth_ns_.load(std::memory_order_relaxed); }
  [[nodiscard]] bool are_scarce() const { return worth_ns() == kBusyCoreWorthNs; }
  // Only a process in which some thread has brisk work may use the cores that are to spare.
  void note_brisk_work(Nanos until) { brisk_until_.store(until, std::memory_order_relaxed); }
  [[nodiscard]] bool has_brisk_work(Nanos now) const {
    return now < brisk_until_.load(std::memory_order_relaxed);
  }
  // Asks the kernel, which takes tens of microseconds, unless a thread has done so lately.
  void look(Nanos now);
  // Times that stand still, as where the kernel keeps none, change nothing.
  void note(const CoreTimes& times);

 private:
  std::atomic<Nanos> worth_ns_ = kIdleCoreWorthNs;
  std::atomic<Nanos> brisk_until_ = 0;
  std::atomic<Nanos> next_look_ = 0;
  std::mutex mutex_;
  CoreTimes last_;
};

}  // namespace ff
