// One job alone on one link, in virtual time, with the real predictors and eviction rules.
#pragma once

#include <absl/container/flat_hash_map.h>

#include <deque>

#include "cache/eviction.h"
#include "predict/predictor.h"

namespace ff {

struct Latencies {
  Nanos hit_ns = 600;
  Nanos miss_ns = 42 * kMicrosecond;
  Nanos write_ns = 70 * kMicrosecond;
  Nanos prefetch_ns = 48 * kMicrosecond;  // From proposal to arrival, on an idle link.
  Nanos request_ns = 6 * kMicrosecond;    // The agent's time to send to one server.
  Nanos block_ns = 2000;                  // On the link.
};

struct JobTotals {
  Nanos time_ns = 0;
  Nanos stall_ns = 0;
  std::uint64_t accesses = 0;
  std::uint64_t misses = 0;
  std::uint64_t late = 0;
  std::uint64_t prefetched = 0;
  std::uint64_t used = 0;

  [[nodiscard]] std::uint64_t fetched() const { return misses + prefetched; }
};

class JobModel final : Residency {
 public:
  // The predictor may be null.
  JobModel(std::size_t cache_blocks, Predictor* predictor, Eviction& eviction,
           Latencies latencies = {});

  void think(Nanos duration_ns) { totals_.time_ns += duration_ns; }
  // Fills in the access's time and outcome, and returns the outcome.
  Outcome access(Access access);
  [[nodiscard]] const JobTotals& totals() const { return totals_; }

 private:
  struct Block {
    Frame frame = 0;
    Nanos arrival_ns = 0;  // Zero once it is cached.
    bool unused = false;
  };
  struct Flight {
    BlockKey key;
    Nanos arrival_ns = 0;
  };

  [[nodiscard]] bool contains(BlockKey key) const override { return blocks_.contains(key); }
  void land_arrivals();
  void install(BlockKey key, Origin origin);
  void plan(const Access& access);

  std::size_t cache_blocks_;
  Predictor* predictor_;
  Eviction* eviction_;
  Latencies latencies_;
  Conditions conditions_;
  JobTotals totals_;

  absl::flat_hash_map<BlockKey, Block> blocks_;
  absl::flat_hash_map<RegionId, std::uint32_t> region_blocks_;
  std::vector<BlockKey> frames_;
  std::deque<Flight> flights_;
  std::vector<BlockKey> proposals_;
  Nanos planner_free_ns_ = 0;
  Nanos link_free_ns_ = 0;
};

}  // namespace ff
