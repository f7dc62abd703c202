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
  for (Crew crew = 0; crew < costs.crew_count; ++crew) {
    const std::size_t threads = costs.crews[crew].threads;
    if (threads != 0) pools_.push_back({std::vector<Nanos>(threads)});
    pool_of_[crew] = pools_.size() - 1;
  }
}

Nanos Processors::work(Crew crew, Nanos cost_ns, Nanos now) {
  Pool& pool = pools_[pool_of_[crew]];
  const Nanos done = std::max(pool.threads.front(), now) + cost_ns;
  pool.threads.front() = done;
  std::ranges::sort(pool.threads);
  pool.busy_ns += cost_ns;
  return done;
}

Nanos Processors::send(Crew crew, std::size_t bytes, bool needs_call, Nanos now) {
  return work(crew, (needs_call ? costs_.send_ns : 0) + cost_of_bytes(bytes, costs_.sent_block_ns),
              now);
}

void Processors::receive(Crew crew, const Message& message, std::size_t bytes, bool needs_call,
                         Nanos now) {
  Nanos cost_ns = (needs_call ? costs_.receive_ns : 0) + costs_.message_ns +
                  cost_of_bytes(bytes, costs_.received_block_ns);
  if (const auto* read = std::get_if<Gather>(&message)) {
    cost_ns += static_cast<Nanos>(pieces_in(read->pieces).size()) * costs_.piece_ns;
  }
  work(crew, cost_ns, now);

  const auto* update = std::get_if<MapUpdate>(&message);
  if (update == nullptr) return;
  const Nanos done = now + static_cast<Nanos>(update->map->shards.size()) * costs_.map_shard_ns;
  for (Crew main = 0; main < kFirstReadCrew; ++main) {
    for (Nanos& free_at : pools_[pool_of_[main]].threads) free_at = std::max(free_at, done);
  }
}

void Processors::predict(std::size_t accesses, Nanos now) {
  work(0, static_cast<Nanos>(accesses) * costs_.access_ns, now);
}

Nanos Processors::busy_ns(Lane lane) const {
  Nanos most = 0;
  for (Crew crew = 0; crew < costs_.crew_count; ++crew) {
    if (costs_.crews[crew].lane != lane || costs_.crews[crew].threads == 0) continue;
    const Pool& pool = pools_[pool_of_[crew]];
    most = std::max(most, pool.busy_ns / static_cast<Nanos>(pool.threads.size()));
  }
  return most;
}

}  // namespace ff::sim
