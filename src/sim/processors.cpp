#include "sim/processors.h"

#include <algorithm>

#include "protocol/pieces.h"

namespace ff::sim {
namespace {

Nanos cost_of_bytes(std::size_t bytes, Nanos block_ns) {
  return static_cast<Nanos>(bytes) * block_ns / static_cast<Nanos>(kBlockBytes);
}

}  // namespace

Processors::Processors(const DaemonCosts& costs)
    : costs_(costs), threads_{Threads(costs.demand_threads), Threads(costs.bulk_threads)} {}

Nanos Processors::work(Lane lane, Nanos cost_ns, Nanos now) {
  Threads& threads = threads_[static_cast<std::size_t>(lane)];
  const Nanos done = std::max(threads.front(), now) + cost_ns;
  threads.front() = done;
  std::ranges::sort(threads);
  busy_ns_[static_cast<std::size_t>(lane)] += cost_ns;
  return done;
}

Nanos Processors::send(Lane lane, std::size_t bytes, bool needs_call, Nanos now) {
  return work(lane, (needs_call ? costs_.send_ns : 0) + cost_of_bytes(bytes, costs_.sent_block_ns),
              now);
}

void Processors::receive(Lane lane, const Message& message, std::size_t bytes, bool needs_call,
                         Nanos now) {
  Nanos cost_ns = (needs_call ? costs_.receive_ns : 0) + costs_.message_ns +
                  cost_of_bytes(bytes, costs_.received_block_ns);
  if (lane == Lane::kBulk) cost_ns += cost_of_bytes(bytes, costs_.landed_block_ns);
  if (const auto* read = std::get_if<Gather>(&message)) {
    cost_ns += static_cast<Nanos>(pieces_in(read->pieces).size()) * costs_.piece_ns;
  }
  work(lane, cost_ns, now);

  const auto* update = std::get_if<MapUpdate>(&message);
  if (update == nullptr) return;
  const Nanos done = now + static_cast<Nanos>(update->map->shards.size()) * costs_.map_shard_ns;
  for (Threads& threads : threads_) {
    for (Nanos& free_at : threads) free_at = std::max(free_at, done);
  }
}

void Processors::predict(std::size_t accesses, Nanos now) {
  work(Lane::kDemand, static_cast<Nanos>(accesses) * costs_.access_ns, now);
}

Nanos Processors::busy_ns(Lane lane) const {
  return busy_ns_[static_cast<std::size_t>(lane)] / static_cast<Nanos>(threads_of(lane).size());
}

}  // namespace ff::sim
