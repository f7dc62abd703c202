// A thread that drops or unmaps pages waits only until the pager has read of it, and the
// pager can't tell such news from a fault before it has. So whoever else maps or takes pages does
// it inside this gate, having checked that the work still stands, and the pager reads with it
// closed.
#pragma once

#include <linux/futex.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <atomic>
#include <cstdint>
#include <limits>
#include <memory>

#include "base/relax_cpu.h"

namespace ff::paging {

// It works across processes, and zeros are an open gate.
class Gate {
 public:
  struct Leave {
    void operator()(Gate* gate) const { gate->state_ -= kOneInside; }
  };
  using Pass = std::unique_ptr<Gate, Leave>;

  // Null if it stays closed for about a millisecond.
  Pass enter() {
    for (int tries = 0; tries <= kSpins + 1; ++tries) {
      std::uint32_t state = state_;
      while ((state & kClosed) == 0) {
        if (state_.compare_exchange_weak(state, state + kOneInside)) return Pass(this);
      }
      relax_cpu();
      if (tries == kSpins && state_.compare_exchange_strong(state, state | kAwaited)) {
        const timespec patience{.tv_nsec = 1'000'000};
        ::syscall(SYS_futex, &state_, FUTEX_WAIT, state | kAwaited, &patience);
      }
    }
    return nullptr;
  }

  // For the pager, which never waits here. False while someone is still inside.
  bool close() { return state_.fetch_or(kClosed) < kOneInside; }
  void open() {
    if ((state_.fetch_and(~(kClosed | kAwaited)) & kAwaited) == 0) return;
    ::syscall(SYS_futex, &state_, FUTEX_WAKE, std::numeric_limits<int>::max());
  }

 private:
  static constexpr std::uint32_t kClosed = 1;
  static constexpr std::uint32_t kAwaited = 2;
  static constexpr std::uint32_t kOneInside = 4;
  static constexpr int kSpins = 2000;

  std::atomic<std::uint32_t> state_ = 0;
};

}  // namespace ff::paging
