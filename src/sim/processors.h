// What a daemon's work costs its threads, so that work queues for them as it does for a wire.
#pragma once

#include <array>
#include <vector>

#include "protocol/machine.h"

namespace ff::sim {

struct DaemonCosts {
  std::size_t demand_threads = 1;
  std::size_t bulk_threads = 1;
  // A system call, which carries all that is ready for one connection.
  Nanos send_ns = 0;
  Nanos receive_ns = 0;
  Nanos message_ns = 0;  // Each that is received.
  // For each 4 KB on the wire.
  Nanos sent_block_ns = 0;
  Nanos received_block_ns = 0;
  Nanos landed_block_ns = 0;  // Besides, on the bulk lane: asking for a prefetch, and caching it.
  Nanos piece_ns = 0;         // Each that is asked of a server.
  Nanos map_shard_ns = 0;     // Taking a new map, which holds up every thread.
  Nanos access_ns = 0;        // Showing one access to a predictor.
};

// Each lane's threads take its work in turn. The daemon's lock is left out: demand gets it first,
// and bulk work gives it up after each block.
class Processors {
 public:
  explicit Processors(const DaemonCosts& costs);

  // When one of the lane's threads is next free.
  [[nodiscard]] Nanos free_at(Lane lane) const { return threads_of(lane).front(); }
  // Gives work to that thread, and returns when it will be done.
  Nanos work(Lane lane, Nanos cost_ns, Nanos now);
  // These two take the message's size on the wire, and whether it needs a system call of its own.
  Nanos send(Lane lane, std::size_t bytes, bool needs_call, Nanos now);
  void receive(Lane lane, const Message& message, std::size_t bytes, bool needs_call, Nanos now);
  void predict(std::size_t accesses, Nanos now);

  // The time that one of the lane's threads has worked, on average.
  [[nodiscard]] Nanos busy_ns(Lane lane) const;

 private:
  using Threads = std::vector<Nanos>;  // When each is free, the soonest first.

  [[nodiscard]] const Threads& threads_of(Lane lane) const {
    return threads_[static_cast<std::size_t>(lane)];
  }

  DaemonCosts costs_;
  std::array<Threads, 2> threads_;
  std::array<Nanos, 2> busy_ns_{};
};

}  // namespace ff::sim
