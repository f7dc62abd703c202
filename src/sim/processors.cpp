#include "sim/processors.h"

#include <algorithm>

#include "protocol/pieces.h"

namespace ff::sim {
namespace {

Nanos cost_of_bytes(std::size_t bytes, Nanos block_ns) {
  return static_cast<Nanos>(bytes) * block_ns / static_cast<Nanos>(kBlockBytes);
}

}  // namespace

Processors::Processors(const DaemonCosts& costs) : costs_(costs) {
  for (ThreadGroup thread_group = 0; thread_group < costs.thread_group_count; ++thread_group) {
    const std::size_t threads = costs.thread_groups[thread_group].threads;
    if (threads != 0) pools_.push_back({std::vector<Nanos>(threads)});
    pool_of_[thread_group] = pools_.size() - 1;
  }
}

Nanos Processors::work(ThreadGroup thread_group, Nanos cost_ns, Nanos now) {
  Pool& pool = pools_[pool_of_[thread_group]];
  const Nanos done = std::max(pool.threads.front(), now) + cost_ns;
  pool.threads.front() = done;
  std::ranges::sort(pool.threads);
  pool.busy_ns += cost_ns;
  return done;
}

Nanos Processors::send(ThreadGroup thread_group, std::size_t bytes, bool needs_call, Nanos now) {
  return work(thread_group,
              (needs_call ? costs_.send_ns : 0) + cost_of_bytes(bytes, costs_.sent_block_ns), now);
}

void Processors::receive(ThreadGroup thread_group, const Message& message, std::size_t bytes,
                         bool needs_call, Nanos now) {
  Nanos cost_ns = (needs_call ? costs_.receive_ns : 0) + costs_.message_ns +
                  cost_of_bytes(bytes, costs_.received_block_ns);
  if (const auto* read = std::get_if<Gather>(&message)) {
    cost_ns += static_cast<Nanos>(pieces_in(read->pieces).size()) * costs_.piece_ns;
  }
  work(thread_group, cost_ns, now);
}

void Processors::take_map(const ClusterMap& map, Nanos now) {
  const Nanos done = now + static_cast<Nanos>(map.shards.size()) * costs_.map_shard_ns;
  for (ThreadGroup main = 0; main < kFirstReadThreadGroup; ++main) {
    for (Nanos& free_at : pools_[pool_of_[main]].threads) free_at = std::max(free_at, done);
  }
}

void Processors::predict(std::size_t accesses, Nanos now) {
  work(0, static_cast<Nanos>(accesses) * costs_.access_ns, now);
}

Nanos Processors::busy_ns(Lane lane) const {
  Nanos most = 0;
  for (ThreadGroup thread_group = 0; thread_group < costs_.thread_group_count; ++thread_group) {
    if (costs_.thread_groups[thread_group].lane != lane ||
        costs_.thread_groups[thread_group].threads == 0)
      continue;
    const Pool& pool = pools_[pool_of_[thread_group]];
    most = std::max(most, pool.busy_ns / static_cast<Nanos>(pool.threads.size()));
  }
  return most;
}

}  // namespace ff::sim
