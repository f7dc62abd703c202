#pragma once

#include <deque>

#include "net/inbox.h"
#include "net/outbox.h"
#include "net/poller.h"
#include "net/socket_lag.h"
#include "protocol/machine.h"

namespace ff::net {

class Worker;

// One lane of a link. It exists before its socket does, so that a new link takes messages at once.
//
// Whoever wants it gone closes its outbox. That shuts the socket down, and the worker that reads
// it then sees the stream end.
struct Connection : std::enable_shared_from_this<Connection> {
  Connection(LinkId link_id, Lane link_lane, bool is_only_lane = false)
      : link(link_id), lane(link_lane), is_line(is_only_lane) {}

  // Writes once. Returns whether the caller should call again.
  bool flush() {
    const Outbox::Flushed flushed = outbox.flush();
    if (flushed == Outbox::Flushed::kBlocked) {
      poller->change(socket.get(), EPOLLIN | EPOLLOUT, this);
    }
    return flushed == Outbox::Flushed::kMore;
  }

  const LinkId link;
  const Lane lane;
  const bool is_line;
  Outbox outbox;

  // Set before the outbox opens.
  FileDescriptor socket;
  Poller* poller = nullptr;
  std::atomic<bool> is_remote = false;
  std::atomic<Worker*> reader = nullptr;

  // Under the machine's lock.
  bool is_open = true;
  bool is_lending = false;
  std::uint64_t last_turn = 0;  // The last hold of the lock in which it was listed for a flush.

  // For the worker that reads it.
  Inbox inbox;
  bool has_ended = false;
  std::size_t held_frames = 0;
  Nanos last_arrival = 0;
  IdleTransit idle_transit;  // Without the emulated wire.
  SocketLag lag;
  std::deque<SocketLag::Receipt> echoes;  // Those in the inbox.
};

using ConnectionPtr = std::shared_ptr<Connection>;

}  // namespace ff::net
