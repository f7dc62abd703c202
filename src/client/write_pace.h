// How many bytes a thread's long call may have under way.
//
// A batch has its own timeout from its start, so none may queue behind more than the path carries
// in that time. Until writes have shown more, that is taken to be kBytesPerTimeout, which leaves a
// path with a round trip of milliseconds idle.
#pragma once

#include "client/window.h"

namespace ff {

class WritePace {
 public:
  // `remembered` is the thread's, in blocks. A call that fails leaves it at 0.
  WritePace(std::size_t& remembered, Nanos timeout_ns)
      : remembered_(remembered), blocks_(std::exchange(remembered, 0)), timeout_ns_(timeout_ns) {}

  // Waits until so many more blocks may be sent.
  void make_room(Window& window, std::size_t blocks) {
    while (window.flying() != 0 && window.flying() + blocks > most_blocks(window)) {
      window.wait_until(window.ended() + 1);
    }
  }
  // Once the call has succeeded.
  void remember(const Window& window) { remembered_ = most_blocks(window); }

 private:
  static constexpr std::size_t kLeastBlocks = kBytesPerTimeout / kBlockBytes;
  // A batch queues for this part of its timeout, at the pace so far.
  static constexpr double kQueuedPart = 1.0 / 32;

  std::size_t most_blocks(const Window& window) {
    if (window.ended_operations() >= kLeastBlocks / 2) {
      const double timeouts =
          static_cast<double>(clock_now() - began_at_ + 1) / static_cast<double>(timeout_ns_);
      blocks_ = static_cast<std::size_t>(
          std::min(kQueuedPart * static_cast<double>(window.ended_operations()) / timeouts, 1e9));
    }
    static const std::size_t most = getenv("WIN") ? atoi(getenv("WIN")) / 4 : 1 << 30;
    return std::min(most, std::max(blocks_, kLeastBlocks));
  }

  std::size_t& remembered_;
  std::size_t blocks_;
  Nanos timeout_ns_;
  Nanos began_at_ = clock_now();
};

}  // namespace ff
