#include "job_model.h"

#include <algorithm>

namespace ff {
namespace {

constexpr std::uint64_t kServers = 4;

}  // namespace

JobModel::JobModel(std::size_t cache_blocks, Predictor* predictor, Eviction& eviction,
                   Latencies latencies)
    : cache_blocks_(cache_blocks),
      predictor_(predictor),
      eviction_(&eviction),
      latencies_(latencies),
      conditions_{.round_trip_ns = latencies.prefetch_ns} {}

Outcome JobModel::access(Access access) {
  land_arrivals();
  access.time = totals_.time_ns;
  Nanos wait_ns = latencies_.hit_ns;
  const auto found = blocks_.find(access.key);
  if (found == blocks_.end()) {
    access.outcome = Outcome::kMiss;
    wait_ns = latencies_.miss_ns;
    install(access.key, Origin::kDemand);
  } else if (found->second.arrival_ns != 0) {
    access.outcome = Outcome::kPrefetchLate;
    wait_ns += std::min(found->second.arrival_ns - access.time, latencies_.miss_ns);
    install(access.key, Origin::kDemand);
  } else {
    const bool first_use = std::exchange(found->second.unused, false);
    access.outcome = first_use ? Outcome::kPrefetchHit : Outcome::kHit;
    eviction_->touch(found->second.frame);
  }
  if (predictor_ != nullptr) plan(access);

  ++totals_.accesses;
  totals_.time_ns += access.write ? latencies_.write_ns : wait_ns;
  if (!access.write) {
    totals_.stall_ns += wait_ns;
    totals_.misses += access.outcome == Outcome::kMiss ? 1 : 0;
    totals_.late += access.outcome == Outcome::kPrefetchLate ? 1 : 0;
    totals_.used += access.outcome >= Outcome::kPrefetchHit ? 1 : 0;
  }
  return access.outcome;
}

void JobModel::land_arrivals() {
  for (; !flights_.empty() && flights_[0].arrival_ns <= totals_.time_ns; flights_.pop_front()) {
    const auto found = blocks_.find(flights_[0].key);
    if (found != blocks_.end() && found->second.arrival_ns == flights_[0].arrival_ns) {
      install(flights_[0].key, Origin::kPrefetch);
    }
  }
}

void JobModel::install(BlockKey key, Origin origin) {
  auto frame = static_cast<Frame>(frames_.size());
  if (frames_.size() < cache_blocks_) {
    frames_.push_back(key);
  } else {
    frame = eviction_->evict(origin);
    blocks_.erase(std::exchange(frames_[frame], key));
  }
  blocks_[key] = {.frame = frame, .unused = origin == Origin::kPrefetch};
  eviction_->admit(frame, key, origin);
}

void JobModel::plan(const Access& access) {
  region_blocks_[access.key.region] = access.region_blocks;
  proposals_.clear();
  predictor_->observe(access, conditions_, *this, proposals_);
  if (predictor_->wants_due_blocks()) eviction_->take_due(proposals_);

  // Proposals that are made while the agent is sending share its next round of calls.
  const bool shares_round =
      planner_free_ns_ > access.time + Nanos{kServers} * latencies_.request_ns;
  std::uint32_t servers = 0;
  for (const BlockKey key : proposals_) {
    // Only the oracle names a region before it is read.
    const auto blocks = region_blocks_.find(key.region);
    if ((blocks != region_blocks_.end() && key.block >= blocks->second) || contains(key)) continue;
    if (flights_.size() >= cache_blocks_) return;
    const std::uint32_t server =
        1U << mix(BlockKey{key.region, key.block / kExtentBlocks}.bits()) % kServers;
    if ((servers & server) == 0 && !shares_round) {
      planner_free_ns_ = std::max(planner_free_ns_, access.time) + latencies_.request_ns;
    }
    servers |= server;
    const Nanos ready_ns = planner_free_ns_ + latencies_.prefetch_ns - latencies_.request_ns;
    link_free_ns_ = std::max(link_free_ns_ + latencies_.block_ns, ready_ns);
    conditions_.round_trip_ns += (link_free_ns_ - access.time - conditions_.round_trip_ns) / 16;
    const auto queued_ns = static_cast<float>(conditions_.round_trip_ns - latencies_.prefetch_ns);
    conditions_.pressure = std::clamp(queued_ns / kMillisecond, 0.0F, 1.0F);
    blocks_[key].arrival_ns = link_free_ns_;
    flights_.push_back({key, link_free_ns_});
    ++totals_.prefetched;
  }
}

}  // namespace ff
