#include "checkers/promises.h"

#include <bit>
#include <cmath>
#include <nlohmann/json.hpp>

#include "base/error.h"

namespace ff {
namespace {

constexpr double kMaxP99Ratio = 1.5;
constexpr double kMaxShareError = 0.1;
// A tenant with fewer demand reads is pooled with others of its class.
constexpr std::uint64_t kLeastTenantReads = 10'000;
constexpr std::uint64_t kLeastPoolReads = 1'000;
constexpr Nanos kProbePeriodNs = 200 * kMicrosecond;
constexpr std::uint64_t kProbeBlocks = 32768;
// On a slowed cluster a probe takes a larger part of its link, to have enough reads for a p99.
constexpr Nanos kLongestProbePeriodNs = 10 * kMillisecond;
constexpr std::uint64_t kLeastProbeBlocks = 4096;

// By the rows in a batch, or 0 for single blocks. Each size is compared only with itself.
std::map<std::size_t, Histogram> waits_of(const JobResult& job) {
  if (job.row_bytes != 0) return job.batch_ns;
  return {{0, job.demand_ns}};
}

std::uint64_t count_above(const Histogram& waits, Nanos limit_ns) {
  std::uint64_t within = 0;
  for (std::uint64_t step = std::bit_floor(waits.count()); step > 0; step /= 2) {
    const double middle =
        (static_cast<double>(within + step) - 0.5) / static_cast<double>(waits.count());
    if (within + step <= waits.count() && waits.quantile(middle) <= limit_ns) within += step;
  }
  return waits.count() - within;
}

struct ReaderGroup {
  Histogram off;
  Histogram on;
  std::set<ReaderId> readers;
};

}  // namespace

Nanos LatencyRatio::slow_ns() const {
  constexpr double kMostNs = static_cast<double>(kNever) / 2;
  return static_cast<Nanos>(std::min(kMaxP99Ratio * off_us * kMicrosecond, kMostNs));
}

// The probe of all servers shares a flooder's node, if there is one.
std::vector<ProbeSpec> add_probes(Scenario& scenario) {
  std::set<ServerId> servers{kNoServer};
  for (const RegionSpec& region : scenario.regions) servers.insert(region.server);
  const Nanos slowdown = std::llround(scenario.cluster.slowdown);
  const Nanos period_ns = std::min(kProbePeriodNs * slowdown, kLongestProbePeriodNs);
  const std::uint64_t blocks = std::max<std::uint64_t>(kProbeBlocks / slowdown, kLeastProbeBlocks);
  std::vector<ProbeSpec> probes;
  for (const ServerId server : servers) {
    const std::string name =
        server == kNoServer ? "probe of all servers" : fmt::format("probe of server {}", server);
    const std::size_t nodes = scenario.cluster.nodes;
    const bool joins_flooder = server == kNoServer && !scenario.flooders.empty();
    probes.push_back({scenario.tenants.size(), scenario.regions.size(),
                      joins_flooder ? scenario.flooders.front().node
                                    : static_cast<NodeId>(nodes - 1 - probes.size() % nodes),
                      period_ns});
    scenario.tenants.push_back({name});
    scenario.regions.push_back({name, blocks, true, server});
  }
  return probes;
}

std::map<ServerId, std::vector<Contender>> rival_contenders(
    const Scenario& scenario, const std::function<TenantId(std::size_t tenant)>& id_of) {
  std::map<ServerId, std::vector<Contender>> contenders;
  for (const FlooderSpec& flooder : scenario.flooders) {
    const RegionSpec& region = scenario.regions[flooder.region];
    // Backups serve a sealed region too, so it is not on one link.
    if (region.server == kNoServer || region.sealed) continue;
    std::vector<Contender>& rivals = contenders[region.server];
    if (std::ranges::count(rivals, id_of(flooder.tenant), &Contender::tenant) != 0) continue;
    rivals.push_back({id_of(flooder.tenant), scenario.tenants[flooder.tenant].weight});
  }
  std::erase_if(contenders, [](const auto& link) { return link.second.size() < 2; });
  return contenders;
}

void Evidence::add_shares(const ShareErrors& errors) {
  if (errors.windows != 0 && (!shares || errors.promised > shares->promised)) shares = errors;
}

void Evidence::add_waits(const Evidence& other) {
  results.jobs.insert(results.jobs.end(), other.results.jobs.begin(), other.results.jobs.end());
  probes.resize(other.probes.size());
  for (std::size_t i = 0; i < probes.size(); ++i) {
    probes[i].name = other.probes[i].name;
    probes[i].latency_ns.merge(other.probes[i].latency_ns);
  }
}

std::vector<LatencyRatio> latency_ratios(const Evidence& run, const Evidence& off) {
  std::map<ReaderId, std::uint64_t> tenant_reads;
  for (const JobResult& job : run.results.jobs) {
    for (const auto& [rows, waits] : waits_of(job))
      tenant_reads[{job.tenant, rows}] += waits.count();
  }
  std::map<std::string, ReaderGroup> groups;
  for (std::size_t i = 0; i < run.results.jobs.size(); ++i) {
    const JobResult& job = run.results.jobs[i];
    const auto group = [&](std::size_t rows) -> auto& {
      const std::string who = tenant_reads[{job.tenant, rows}] >= kLeastTenantReads
                                  ? "tenant " + job.tenant
                                  : "smaller tenants of class " + job.job_class;
      ReaderGroup& found = groups[rows == 0 ? who : fmt::format("{}, batches of {}", who, rows)];
      found.readers.emplace(job.tenant, rows);
      return found;
    };
    for (const auto& [rows, waits] : waits_of(off.results.jobs[i])) group(rows).off.merge(waits);
    for (const auto& [rows, waits] : waits_of(job)) group(rows).on.merge(waits);
  }
  for (std::size_t i = 0; i < run.probes.size(); ++i) {
    groups[run.probes[i].name] = {
        off.probes[i].latency_ns, run.probes[i].latency_ns, {{run.probes[i].name, 0}}};
  }

  std::vector<LatencyRatio> ratios;
  for (const auto& [name, group] : groups) {
    if (std::min(group.off.count(), group.on.count()) < kLeastPoolReads) continue;
    LatencyRatio& ratio = ratios.emplace_back(
        LatencyRatio{name, group.off.quantile_us(0.99), group.on.quantile_us(0.99),
                     group.on.quantile_us(0.999), group.on.quantile_us(1)});
    ratio.slow_off = count_above(group.off, ratio.slow_ns());
    ratio.slow_on = count_above(group.on, ratio.slow_ns());
    ratio.readers = group.readers;
  }
  std::ranges::stable_sort(ratios, std::greater{}, &LatencyRatio::ratio);
  return ratios;
}

std::vector<Promise> judge(const Evidence& run, const std::vector<LatencyRatio>& ratios,
                           bool had_faults) {
  const Results& results = run.results;
  const auto if_faults = [&](bool held) {
    return had_faults || !held ? std::optional(held) : std::nullopt;
  };
  Promise latency{"demand p99 within 1.5x", {}, "too few demand reads"};
  if (!ratios.empty()) {
    const auto over =
        std::ranges::count_if(ratios, [](const auto& each) { return each.ratio() > kMaxP99Ratio; });
    latency.held = over == 0;
    latency.evidence =
        fmt::format("worst {:.2f}x, median {:.2f}x, {} of {} over", ratios.front().ratio(),
                    ratios[ratios.size() / 2].ratio(), over, ratios.size());
  }
  Promise shares{"shares within 10%", {}, "no flooders shared a server for 1.3 s"};
  if (run.shares) {
    shares.held = run.shares->promised <= kMaxShareError;
    shares.evidence =
        fmt::format("worst {:.2f}% in {} windows", 100 * run.shares->promised, run.shares->windows);
  }
  return {{"reads see the latest write", run.wrong_reads == 0,
           fmt::format("{} wrong of {}, with {} writes", run.wrong_reads,
                       results.total(&JobResult::reads), results.total(&JobResult::writes))},
          {"writes survive a crash", if_faults(run.lost_writes == 0),
           fmt::format("{} blocks lost", run.lost_writes)},
          latency,
          shares,
          {"faults make no answer wrong", if_faults(run.wrong_reads == 0),
           fmt::format("{} accesses refused", results.total(&JobResult::errors))}};
}

void require_held(const std::vector<Promise>& promises) {
  for (const Promise& promise : promises) {
    if (promise.held == false) {
      fail(FF_INTERNAL, "a promise was broken: {} ({})", promise.name, promise.evidence);
    }
  }
}

void add_verdicts(const std::vector<Promise>& promises, HtmlReport& page) {
  if (promises.empty()) return;
  page.heading("Promises");
  page.table(promises_table(promises));
  for (const Promise& promise : promises) {
    if (promise.held == false) {
      page.alert(fmt::format("A promise was broken: {} ({})", promise.name, promise.evidence));
    }
  }
}

Table promises_table(const std::vector<Promise>& promises) {
  Table table{.rows = {{"promise", "verdict", "evidence"}}};
  for (const Promise& promise : promises) {
    const char* verdict = !promise.held ? "not tested" : *promise.held ? "held" : "BROKEN";
    table.rows.push_back({promise.name, verdict, promise.evidence});
  }
  return table;
}

Table ratios_table(std::span<const LatencyRatio> ratios, std::span<const LatencyRatio> controls) {
  Table table{.rows = {{"demand reads of", "p99 off (us)", "p99 on (us)", "ratio", "p99.9 on",
                        "longest", "slow off", "slow on"}}};
  if (!controls.empty()) table.rows[0].emplace_back("control");
  for (const LatencyRatio& each : ratios.first(std::min(ratios.size(), kRatiosShown))) {
    table.rows.push_back({each.name, fmt::format("{:.1f}", each.off_us),
                          fmt::format("{:.1f}", each.on_us), fmt::format("{:.2f}", each.ratio()),
                          fmt::format("{:.0f}", each.p999_us),
                          fmt::format("{:.0f}", each.longest_us), std::to_string(each.slow_off),
                          std::to_string(each.slow_on)});
    if (controls.empty()) continue;
    const auto control = std::ranges::find(controls, each.name, &LatencyRatio::name);
    table.rows.back().push_back(
        control == controls.end() ? "-" : fmt::format("{:.2f}", control->ratio()));
  }
  return table;
}

nlohmann::ordered_json to_json(const Evidence& run, const std::vector<LatencyRatio>& ratios) {
  nlohmann::ordered_json json = to_json(run.results);
  json["wrong_reads"] = run.wrong_reads;
  json["lost_writes"] = run.lost_writes;
  if (run.shares) json["share_error"] = run.shares->promised;
  if (!ratios.empty()) json["p99_ratio"] = ratios.front().ratio();
  for (const LatencyRatio& each : ratios) {
    json["p99_ratios"].push_back({{"name", each.name},
                                  {"off_us", each.off_us},
                                  {"on_us", each.on_us},
                                  {"slow_reads_off", each.slow_off},
                                  {"slow_reads_on", each.slow_on}});
  }
  return json;
}

}  // namespace ff
