// An I/O worker's connection to one server. It receives the bytes of long fragments straight into
// their rooms, and keeps only their heads.
#pragma once

#include <deque>

#include "agent/io_worker.h"
#include "net/delay_line.h"

namespace ff {

// For the I/O worker's thread.
class ReadConnection final : public net::Connection {
 public:
  ReadConnection(LinkId id, IoWorker& io_worker, net::DelayLine& delay_line)
      : Connection(id, lane_of(io_worker.urgency())),
        io_worker_(io_worker),
        delay_line_(delay_line) {}

  enum class Received : std::uint8_t { kNothing, kAll, kSome };
  // Makes one system call. What is not received in place passes through `scratch`. Throws if the
  // connection has ended, or brings anything but answers. The thread last polled at `looked_at`,
  // and then called this if the socket held anything.
  Received receive(std::span<std::byte> scratch, Nanos looked_at);
  // The delay line has let so many more messages go.
  void release(std::size_t messages) { ready_ += messages; }
  struct Arrival {
    Message message;  // A fragment has no data.
    net::SocketLag::Parts lag;
  };
  // The next that has crossed the wire.
  std::optional<Arrival> take(Nanos now);

  std::size_t unsent_bytes = 0;  // Pushed since the outbox was last empty.

 private:
  static constexpr std::size_t kLongestHead = 128;

  FragmentRoom rest_of_room(Nanos now);
  Bytes take_head(Bytes bytes, Nanos now);
  Bytes take_data(Bytes bytes, Nanos now);
  void note_landed(std::size_t bytes, Nanos now);
  void finish(Message message, Nanos now);

  IoWorker& io_worker_;
  net::DelayLine& delay_line_;
  absl::InlinedVector<std::byte, kLongestHead> partial_head_;
  FrameHeader header_;
  Fragment fragment_;  // The latest.
  std::size_t missing_bytes_ = 0;
  bool has_asked_for_room_ = false;
  std::deque<std::pair<Message, net::SocketLag::Receipt>> messages_;
  std::size_t ready_ = 0;
};

}  // namespace ff
