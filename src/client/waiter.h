#pragma once

#include <sched.h>
#include <unistd.h>

#include <atomic>
#include <cstdint>

namespace ff {

// Counts a thread among those that are waiting for the agent. If more spun than there are cores,
// they would keep out the agent, and the threads whose answers have come.
class Waiter {
 public:
  using Count = std::atomic<std::uint32_t>;

  explicit Waiter(Count& count)
      : count_(count), others_(count.fetch_add(1, std::memory_order_relaxed)) {}
  Waiter(const Waiter&) = delete;
  Waiter& operator=(const Waiter&) = delete;
  ~Waiter() { count_.fetch_sub(1, std::memory_order_relaxed); }

  [[nodiscard]] bool may_spin() const { return others_ == 0 || others_ < cores(); }

 private:
  // The first thread's, since the others may each be pinned to one.
  static std::uint32_t cores() {
    static const std::uint32_t count = [] {
      cpu_set_t allowed;
      return sched_getaffinity(getpid(), sizeof allowed, &allowed) == 0 ? CPU_COUNT(&allowed)
                                                                        : CPU_SETSIZE;
    }();
    return count;
  }

  Count& count_;
  std::uint32_t others_;
};

}  // namespace ff
