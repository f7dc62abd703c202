// What a run of a scenario must show for the five promises to hold, on real processes or simulated.
#pragma once

#include <functional>
#include <map>
#include <optional>
#include <set>

#include "checkers/share.h"
#include "report/html.h"
#include "report/results.h"
#include "workload/policy.h"

namespace ff {

// Accuracy starts at 1 and takes this long to be measured.
inline constexpr Nanos kShareWarmUpNs = 300 * kMillisecond;

struct ProbeSpec {
  std::size_t tenant;
  std::size_t region;
  NodeId node;
  Nanos period_ns;
};

// Adds a tenant and a region for each open-loop probe: one on each server that a region is pinned
// to, and one over all servers.
std::vector<ProbeSpec> add_probes(Scenario& scenario);

inline bool has_flooders(const PrefetchPolicy& policy) {
  return policy.prefetch != FF_PREFETCH_OFF || policy.oracle;
}

// The flooders' tenants, for each link that several of them fill.
std::map<ServerId, std::vector<Contender>> rival_contenders(
    const Scenario& scenario, const std::function<TenantId(std::size_t tenant)>& id_of);

struct ProbeResult {
  std::string name;
  Histogram latency_ns;
};

struct Evidence {
  Results results;
  std::uint64_t wrong_reads = 0;  // Flooders' and probes' too.
  std::uint64_t lost_writes = 0;  // Blocks that are stale or missing at the end.
  std::vector<ProbeResult> probes;
  // Among flooders that share a pinned server. Empty if none do.
  std::optional<ShareErrors> shares;

  // Keeps the worst link's.
  void add_shares(const ShareErrors& errors);
  // Pools the waits of another run of the same scenario.
  void add_waits(const Evidence& other);
};

// A tenant's or a probe's name, and the rows in a batch or 0.
using ReaderId = std::pair<std::string, std::size_t>;

inline constexpr std::size_t kRatiosShown = 12;

struct LatencyRatio {
  std::string name;  // A tenant, a class of smaller tenants, or a probe.
  double off_us = 0;
  double on_us = 0;
  // With prefetching.
  double p999_us = 0;
  double longest_us = 0;
  // They explain a ratio: a reader that prefetching leaves few demand reads may have a higher p99,
  // and fewer slow reads.
  std::uint64_t slow_off = 0;
  std::uint64_t slow_on = 0;
  std::set<ReaderId> readers;

  // A read that takes longer is slow.
  [[nodiscard]] Nanos slow_ns() const;
  [[nodiscard]] double ratio() const { return on_us / off_us; }
};

struct Promise {
  std::string name;
  std::optional<bool> held;  // Empty if the run did not put it to the test.
  std::string evidence;
};

// Demand p99 with prefetching against without, the worst first.
std::vector<LatencyRatio> latency_ratios(const Evidence& run, const Evidence& off);

std::vector<Promise> judge(const Evidence& run, const std::vector<LatencyRatio>& ratios,
                           bool had_faults);

// Throws for the first that is broken.
void require_held(const std::vector<Promise>& promises);

// Adds the verdicts, and an alert for each promise that is broken.
void add_verdicts(const std::vector<Promise>& promises, HtmlReport& page);

Table promises_table(const std::vector<Promise>& promises);
// The first few. `controls` are those of two sets of runs without prefetching, if there are any.
Table ratios_table(std::span<const LatencyRatio> ratios,
                   std::span<const LatencyRatio> controls = {});
// The fixed form of the results, with the evidence added.
nlohmann::ordered_json to_json(const Evidence& run, const std::vector<LatencyRatio>& ratios);

}  // namespace ff
