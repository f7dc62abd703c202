// What operators see of a tenant's work on one thread of the agent. It outlives the tenant's jobs.
#pragma once

#include <map>

#include "base/histogram.h"
#include "base/latency_buckets.h"

namespace ff {

struct TenantMeter {
  std::uint64_t reads = 0;
  std::uint64_t misses = 0;
  std::uint64_t writes = 0;
  std::uint64_t errors = 0;
  // Of requests. The last three are in blocks.
  std::uint64_t corrupt_answers = 0;
  std::uint64_t skipped_hints = 0;
  std::uint64_t skipped_unavailable = 0;
  std::uint64_t dropped_by_server = 0;
  Histogram demand_ns;  // From the program and back, since the last percentile was taken.
  LatencyBuckets miss_times;
  LatencyBuckets write_times;

  void add(const TenantMeter& other) {
    using Meter = TenantMeter;
    for (const auto count :
         {&Meter::reads, &Meter::misses, &Meter::writes, &Meter::errors, &Meter::corrupt_answers,
          &Meter::skipped_hints, &Meter::skipped_unavailable, &Meter::dropped_by_server}) {
      this->*count += other.*count;
    }
    demand_ns.merge(other.demand_ns);
    miss_times.merge(other.miss_times);
    write_times.merge(other.write_times);
  }
};

// Adds `meters` to `totals`, and starts their latencies afresh if asked to. `lock()` returns their
// guard, which is held for one tenant at a time, since a histogram is large.
template <typename Lock>
void add_each_meter(std::map<TenantId, TenantMeter>& meters,
                    std::map<TenantId, TenantMeter>& totals, bool takes_latencies, Lock lock) {
  for (TenantId next = 0;; ++next) {
    TenantMeter meter;
    {
      const auto guard = lock();
      const auto found = meters.lower_bound(next);
      if (found == meters.end()) return;
      next = found->first;
      meter = found->second;
      if (takes_latencies) found->second.demand_ns = {};
    }
    totals[next].add(meter);
  }
}

}  // namespace ff
