// What a daemon's work costs its threads, so that work queues for them as it does for a wire.
#pragma once

#include <array>
#include <vector>

#include "protocol/machine.h"

namespace ff::sim {

// One kind of a daemon's threads, by number. The first two serve its main machine's lanes. Then
// come a server's threads for single reads and for batches, or each of an agent's I/O workers.
using ThreadGroup = std::size_t;
inline constexpr ThreadGroup kFirstReadThreadGroup = 2;
inline constexpr std::size_t kMostThreadGroups = 6;

struct ThreadGroupSpec {
  Lane lane = Lane::kDemand;
  std::size_t threads = 1;  // 0: it shares those of the thread group before it.
};

struct DaemonCosts {
  std::size_t thread_group_count = kFirstReadThreadGroup;
  std::array<ThreadGroupSpec, kMostThreadGroups> thread_groups{{{Lane::kDemand}, {Lane::kBulk}}};
  // A system call, which carries all that is ready for one connection.
  Nanos send_ns = 0;
  Nanos receive_ns = 0;
  Nanos message_ns = 0;  // Each that is received.
  // For each 4 KB on the wire.
  Nanos sent_block_ns = 0;
  Nanos received_block_ns = 0;
  Nanos piece_ns = 0;      // Each that is asked of a server.
  Nanos map_shard_ns = 0;  // Taking a new map, which holds up the main machine's threads.
  Nanos access_ns = 0;     // Showing one access to a predictor.
};

// Each thread group's threads take its work in turn. The daemon's locks are left out: demand gets
// them first, and bulk work gives them up after each block.
class Processors {
 public:
  explicit Processors(const DaemonCosts& costs);

  // When one of the thread group's threads is next free.
  [[nodiscard]] Nanos free_at(ThreadGroup thread_group) const {
    return pools_[pool_of_[thread_group]].threads.front();
  }
  // Gives work to that thread, and returns when it will be done.
  Nanos work(ThreadGroup thread_group, Nanos cost_ns, Nanos now);
  // These two take the message's size on the wire, and whether it needs a system call of its own.
  Nanos send(ThreadGroup thread_group, std::size_t bytes, bool needs_call, Nanos now);
  void receive(ThreadGroup thread_group, const Message& message, std::size_t bytes, bool needs_call,
               Nanos now);
  void take_map(const ClusterMap& map, Nanos now);
  void predict(std::size_t accesses, Nanos now);

  // The time that one thread of the lane's busiest thread group has worked, on average.
  [[nodiscard]] Nanos busy_ns(Lane lane) const;

 private:
  struct Pool {
    std::vector<Nanos> threads;  // When each is free, the soonest first.
    Nanos busy_ns = 0;
  };

  DaemonCosts costs_;
  std::vector<Pool> pools_;
  std::array<std::size_t, kMostThreadGroups> pool_of_{};
};

}  // namespace ff::sim
