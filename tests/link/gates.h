// Three backlogged tenants and a probe on a path that may be slower than it was configured, judged
// from the first moment. For the tests and the study alike.
#pragma once

#include <array>

#include "link/link_rig.h"

namespace ff {

struct Path {
  const char* name = "";
  double gbps = 0;  // As configured.
  Nanos delay_ns = 0;
  Nanos jitter_ns = 0;
  Nanos even_jitter_ns = 0;
  double probe_part = kWireBlockBytes * 8 * 3 / 2.5e6;  // Of the configured rate: 4%.
};

inline constexpr std::array kPaths{
    Path{"Short", 25, 10 * kMicrosecond, 0},
    Path{"ShortAndNoisy", 25, 10 * kMicrosecond, 8 * kMicrosecond},
    Path{"Rack", 2.5, 100 * kMicrosecond, 0},
    Path{"RackAndNoisy", 2.5, 100 * kMicrosecond, 40 * kMicrosecond},
    Path{"Long", 0.3, 1500 * kMicrosecond, 0},
    Path{"LongAndNoisy", 0.3, 600 * kMicrosecond, 500 * kMicrosecond},
    Path{"LongAndFast", 10, 1500 * kMicrosecond, 300 * kMicrosecond},
    // A block takes longer than a round trip.
    Path{"Narrow", 0.3, 25 * kMicrosecond, 30 * kMicrosecond}};

// What becomes of a hop that no host can see. A slow one has a third of the configured rate.
enum class Hop : std::uint8_t { kHealthy, kSlow, kDrops, kRecovers };

struct Trial {
  Path path;
  Hop hop = Hop::kHealthy;
  double burst_bytes = kWireBurstBytes;  // The hop's. 0: it is a cable.
  std::uint64_t seed = 1;
  Nanos length_ns = 6 * kSecond;
};

struct Verdict {
  double p99_ratio = 0;  // Against the same reads on the same path, with no prefetching.
  double p999_ratio = 0;
  double late_part = 0;  // Of the reads: over 1.5 times the p99 without prefetching.
  double share_error = 0;
  double used = 0;  // Of what the path carries, from a second after its last change.
};

// Rival i is tenant i on node i, and floods server 0. Server 1 is idle.
class RivalRig : public LinkRig {
 public:
  static constexpr std::size_t kRivals = 3;

  static RigOptions options_for(const Path& path, std::uint64_t seed = 1) {
    return {.servers = 2,
            .nodes = kRivals + 1,
            .wire_gbps = path.gbps,
            .server_link = {path.gbps},
            .node_link = {path.gbps},
            .delay_ns = path.delay_ns,
            .patience_ns = kUseWindow,
            .jitter_ns = path.jitter_ns,
            .seed = seed,
            .even_jitter_ns = path.even_jitter_ns};
  }

  explicit RivalRig(const Path& path, bool prefetches = true, std::uint64_t seed = 1,
                    std::size_t probe_node = kRivals)
      : LinkRig(options_for(path, seed)) {
    constexpr std::array kAccuracies{0.9, 0.15, 0.5};
    std::vector<TenantWeight> weights;
    for (TenantId tenant = 0; tenant < kRivals; ++tenant) {
      add_job({tenant, tenant, kAccuracies.at(tenant), prefetches, 0});
      weights.push_back({tenant, static_cast<double>(1 << tenant)});
      contenders_.push_back({tenant, weights.back().weight, now()});
    }
    set_weights(weights);
    start_probe(probe_node, static_cast<Nanos>(kWireBlockBytes * 8 / path.gbps / path.probe_part));
  }

  [[nodiscard]] double share_error() const { return ledger(contenders_).errors().promised; }

 private:
  std::vector<Contender> contenders_;
};

inline double ratio_at(double part, const std::vector<Nanos>& on, const std::vector<Nanos>& off) {
  const auto at = [&](const std::vector<Nanos>& waits) {
    return static_cast<double>(
        waits.at(static_cast<std::size_t>(part * static_cast<double>(waits.size()))));
  };
  return at(on) / at(off);
}

inline Verdict judge(const Trial& trial) {
  const double full = trial.path.gbps;
  const double first = trial.hop == Hop::kSlow || trial.hop == Hop::kRecovers ? full / 3 : full;
  const double last = trial.hop == Hop::kSlow || trial.hop == Hop::kDrops ? full / 3 : full;
  const Nanos first_ns = first == last ? 0 : trial.length_ns / (last > first ? 2 : 6);
  const auto play = [&](RivalRig& rig) {
    rig.server_hop(0).limit(first, trial.burst_bytes);
    rig.run_for(first_ns);
    rig.server_hop(0).limit(last, trial.burst_bytes);
    rig.run_for(trial.length_ns - first_ns);
    return rig.take_waits();
  };
  RivalRig idle(trial.path, false, trial.seed);
  RivalRig loaded(trial.path, true, trial.seed);
  const std::vector<Nanos> off = play(idle);
  const std::vector<Nanos> on = play(loaded);
  const auto late = on.end() - std::ranges::upper_bound(on, off.at(off.size() * 99 / 100) * 3 / 2);
  return {ratio_at(0.99, on, off), ratio_at(0.999, on, off),
          static_cast<double>(late) / static_cast<double>(on.size()), loaded.share_error(),
          loaded.utilization(trial.length_ns - first_ns - kSecond, last)};
}

}  // namespace ff
