// Holds one thread's received frames for as long as the emulated network would have taken.
//
// A frame *arrives* after the wait that its sender stamped on it and the one-way delay with its
// jitter, all on top of its real transit. It then queues for this host's own wire, if that is the
// contended end. Hosts need no common clock.
//
// A thread that is held up at either end turns a steady flow into a burst that no real wire would
// have seen. So a bulk frame is charged to this host's wire as of when it should have come.
//
// A real wire wakes its receiver once. A long delay on one host would do it twice, for the socket
// and for the timer. So it may be *dated*: counted from when the frame was sent. The thread then
// loses nothing by leaving its sockets alone for one delay at a time.
#pragma once

#include <deque>
#include <queue>

#include "net/wire.h"

namespace ff::net {

class DelayLine {
 public:
  DelayLine(Wire& wire, Nanos delay_ns, bool is_dated = false)
      : wire_(wire), delay_ns_(delay_ns), is_dated_(is_dated) {}

  // Returns false, and keeps nothing, if the frame may be delivered at once.
  bool hold(Connection& connection, const FrameHeader& header, Nanos now);

  struct Release {
    Connection* connection = nullptr;
    std::size_t frames = 0;
  };
  // The next run of one connection's frames that are due. None if `frames` is 0.
  Release release(Nanos now);
  [[nodiscard]] Nanos next_due() const;

 private:
  struct Frame {
    Nanos due;
    std::uint64_t order;
    Connection* connection;
    std::size_t bytes;
    Nanos late_ns;

    bool operator>(const Frame& other) const {
      return std::tie(due, order) > std::tie(other.due, other.order);
    }
  };

  Nanos cross_own_wire(const Frame& frame) {
    if (!wire_.counts_receiving()) return frame.due;
    return wire_.carry(frame.bytes, frame.due, frame.late_ns);
  }
  [[nodiscard]] Nanos set_out_at(const Connection& connection, const FrameHeader& header,
                                 Nanos now) const;
  [[nodiscard]] Nanos lateness(Connection& connection, const FrameHeader& header, Nanos now) const;

  Wire& wire_;
  const Nanos delay_ns_;
  const bool is_dated_;
  std::priority_queue<Frame, std::vector<Frame>, std::greater<>> travelling_;
  std::deque<Frame> arrived_;
  std::uint64_t next_order_ = 0;
};

}  // namespace ff::net
