// Tells the time that a frame lost on its path from the time that it waited for a thread.
//
// Only the first is a queue that reads share. Nothing says when a frame reached its socket, but
// that was after the thread last found the socket empty. See journal/late-threads.md.
#pragma once

#include "base/clock.h"
#include "link/idle_path.h"

namespace ff::net {

// When a thread last polled its sockets. Whatever comes wakes it, so its sleep does not count.
class LastLook {
 public:
  void set(Nanos at) { at_ = at; }
  void before_sleep() { asleep_since_ = clock_now(); }
  void after_sleep() { at_ += clock_now() - asleep_since_; }
  [[nodiscard]] Nanos at() const { return at_; }

 private:
  Nanos at_ = 0;
  Nanos asleep_since_ = 0;
};

// For one socket.
class SocketLag {
 public:
  struct Receipt {
    std::uint32_t sent_us = 0;  // As in the frame's header.
    Nanos unseen_ns = 0;        // The longest that the frame can have lain in the socket.
  };
  // How much longer a frame took than on an idle path. In doubt it is the socket's.
  struct Parts {
    Nanos socket_ns = 0;
    Nanos path_ns = 0;
  };

  // A poll has found something there. The one before it was at `looked_at`.
  void note_readable(Nanos looked_at) {
    if (std::exchange(is_drained_, false)) empty_at_ = looked_at;
  }
  void note_drained() { is_drained_ = true; }
  [[nodiscard]] Receipt receipt(std::uint32_t sent_us, Nanos now) const {
    return {sent_us, now - empty_at_};
  }
  // Once the frame has crossed any emulated wire too.
  Parts divide(Receipt receipt, Nanos now) {
    const Nanos lag_ns = transit_.lag_of(receipt.sent_us, now);
    const Nanos socket_ns = std::min(lag_ns, receipt.unseen_ns);
    return {socket_ns, lag_ns - socket_ns};
  }

 private:
  bool is_drained_ = true;
  Nanos empty_at_ = 0;
  IdleTransit transit_;
};

}  // namespace ff::net
