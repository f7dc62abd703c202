// Six rivals and a probe on a path with hidden hops, for the tests and the study alike.
#pragma once

#include "link/link_rig.h"

namespace ff {

struct PathShape {
  double gbps = 0;  // As configured.
  Nanos delay_ns = 0;
  Nanos jitter_ns = 0;
};

// Each round trip is the least that real processes manage there.
inline constexpr PathShape kDataCentre{25, 30 * kMicrosecond, 20 * kMicrosecond};
inline constexpr PathShape kTunnel{0.25, 750 * kMicrosecond, 1500 * kMicrosecond};
inline constexpr PathShape kOneMachine{0.25, 25 * kMicrosecond, 200 * kMicrosecond};

// Rival i is tenant i on node i, and floods server 0. Server 1 is idle.
class SixRivals : public LinkRig {
 public:
  static constexpr std::size_t kRivals = 6;

  struct Outcome {
    double p99_ratio = 0;
    double used = 0;  // Of the rate that was named.
    double share_error = 0;
    double least_bin = 0;  // The same as `used`, in the worst 100 ms.
  };

  SixRivals(const PathShape& shape, Watchers watchers = Watchers::kAll,
            std::size_t probe_node = kRivals)
      : LinkRig({.servers = 2,
                 .nodes = kRivals + 1,
                 .wire_gbps = shape.gbps,
                 .server_link = {shape.gbps},
                 .node_link = {shape.gbps},
                 .delay_ns = shape.delay_ns,
                 .patience_ns = 200 * kMillisecond,
                 .watchers = watchers,
                 .jitter_ns = shape.jitter_ns}) {
    for (TenantId tenant = 0; tenant < kRivals; ++tenant) {
      add_job({.tenant = tenant, .node = tenant, .server = 0});
      weights_.push_back({tenant, 1.0 + tenant});
    }
    set_weights(weights_);
    start_probe(probe_node, static_cast<Nanos>(2.5 * kMillisecond / shape.gbps));
  }

  // Lets a change settle, and then watches for a second or more.
  Outcome watch(Nanos settle_ns, Nanos period, double gbps) {
    constexpr Nanos kBinNs = 100 * kMillisecond;
    run_for(settle_ns);
    take_p99_ratio();
    std::vector<Claim> claims;
    claims.reserve(weights_.size());
    for (const TenantWeight& entry : weights_)
      claims.push_back({entry.tenant, entry.weight, now()});
    double least_bin = 1;
    for (Nanos done = 0; done < period; done += kBinNs) {
      run_for(kBinNs);
      least_bin = std::min(least_bin, utilization(kBinNs, gbps));
    }
    return {take_p99_ratio(), utilization(period, gbps), ledger(claims).errors().promised,
            least_bin};
  }

  // Someone else fills server 0's hop in bursts, for this part of its time.
  double watch_beside_bursts(Nanos burst_ns, double part, Nanos period, double gbps) {
    const auto gap_ns = static_cast<Nanos>(static_cast<double>(burst_ns) / part);
    for (Nanos done = 0; done < period; done += gap_ns) {
      server_hop(0).carry(static_cast<std::uint64_t>(static_cast<double>(burst_ns) * gbps / 8),
                          now());
      run_for(gap_ns);
    }
    return utilization(period / 2, gbps * (1 - part));
  }

 private:
  std::vector<TenantWeight> weights_;
};

}  // namespace ff
