// A busy link suddenly has 8 Gb/s free instead of 25, and nobody tells its scheduler.
#include "base/clock.h"
#include "bench/drills/evidence.h"
#include "bench/drills/stage.h"
#include "report/results.h"

namespace ff {
namespace {

constexpr std::size_t kTenantThreads = 3;
constexpr double kFreePart = 8.0 / 25;
constexpr Nanos kShrinkDrainNs = 200 * kMillisecond;
constexpr double kBinTolerance = 0.1;

// The time from one change to the next, and what the wire could carry in it.
struct Spell {
  Period period;
  double gbps = 0;
};

// Three backlogged tenants and two probes on the link of server 0.
class Shrink {
 protected:
  Shrink(const DrillOptions& options, const StagePlan& plan) : stage_(options, plan) {
    stage_.add_probe("probe-0", 0);
    stage_.add_probe("probe-1", 1);
    constexpr std::array kAccuracies{1.0, 0.6, 0.15};
    tenants_ = stage_.add_tenants("tenant", {1, 2, 4});
    for (std::size_t i = 0; i < tenants_.size(); ++i) {
      for (std::size_t node = 0; node < stage_.nodes(); ++node) {
        jobs_.push_back(
            &stage_.add<Prefetcher>(tenants_[i], {node, 1 + node % kTenantThreads, 4096}));
        jobs_.back()->set_accuracy(kAccuracies.at(i));
      }
    }
  }

  void set_prefetching(bool on) {
    for (Prefetcher* job : jobs_) job->set_rate(on ? kFlatOut : 0);
    sleep_ns(kShrinkDrainNs);
  }

  // `busy` are the periods in which the tenants were backlogged, each of a second or more.
  [[nodiscard]] CaseResult judge(const Periods& busy, P99Comparison comparison = {}) const {
    CaseResult result = stage_.result();
    double utilization = 1;
    std::vector<double> rates;
    for (const Spell& spell : loaded_) {
      if (std::ranges::count(rates, spell.gbps) != 0) continue;
      rates.push_back(spell.gbps);
      const Slices slices{after_grace(baseline_, spell.gbps), after_grace(loaded_, spell.gbps),
                          after_grace(control_, spell.gbps)};
      for (const Reader* probe : stage_.probes()) {
        comparison.add(fmt::format("{} at {:g} Gb/s", probe->spec().name, spell.gbps), {probe},
                       slices);
      }
      utilization = std::min(utilization, traffic_in(link(), slices.loaded).all / spell.gbps);
    }
    comparison.report(1.5, result);
    result.figures.push_back(utilization_figure(utilization));
    report_shares(stage_.record(), tenants_, jobs_, busy, result);
    report_settling(result);
    return result;
  }

  [[nodiscard]] Periods after_grace(const std::vector<Spell>& spells, double gbps) const {
    Periods periods;
    for (const Spell& spell : spells) {
      if (spell.gbps == gbps)
        periods.push_back({spell.period.from + grace_ns_, spell.period.until});
    }
    return periods;
  }

  [[nodiscard]] const Timeline& link() const { return stage_.record().servers[0]; }

  Stage stage_;
  // On a very slow link, 20 ms holds too few blocks to judge.
  Nanos bin_ns_ = 20 * kMillisecond * (stage_.is_sleeping() ? 5 : 1);
  Nanos grace_ns_ = bin_ns_ * 5 / 2;
  std::vector<Spell> baseline_;
  std::vector<Spell> loaded_;
  std::vector<Spell> control_;

 private:
  // How far prefetch throughput in the bin is from what demand and rebuild left free.
  [[nodiscard]] double bin_error(const Spell& spell, Nanos from) const {
    const Traffic traffic = traffic_in(link(), {{from, from + bin_ns_}});
    return std::abs(traffic.prefetch / (spell.gbps - traffic.demand - traffic.rebuild) - 1);
  }

  // Until the first bin in which both the throughput and the probes' p99 are right.
  [[nodiscard]] Nanos settle_ns(const Spell& spell) const {
    const Nanos idle_p99 =
        demand_waits(stage_.probes(), after_grace(baseline_, spell.gbps)).quantile(0.99);
    Nanos from = spell.period.from;
    for (; from + bin_ns_ <= spell.period.until; from += bin_ns_ / 4) {
      if (bin_error(spell, from) > kBinTolerance) continue;
      if (2 * demand_waits(stage_.probes(), {{from, from + bin_ns_}}).quantile(0.99) <=
          3 * idle_p99)
        break;
    }
    return from - spell.period.from;
  }

  void report_settling(CaseResult& result) const {
    Nanos slowest = 0;
    std::vector<double> errors;
    for (const Spell& spell : loaded_) {
      slowest = std::max(slowest, settle_ns(spell));
      for (Nanos from = spell.period.from + grace_ns_; from + bin_ns_ <= spell.period.until;
           from += bin_ns_) {
        errors.push_back(bin_error(spell, from));
      }
    }
    const auto off =
        std::ranges::count_if(errors, [](double error) { return error > kBinTolerance; });
    result.figures.insert(
        result.figures.end(),
        {{"settle_ms",
          to_seconds(slowest) * 1000,
          Better::kLower,
          {},
          to_seconds(grace_ns_) * 1000},
         {"worst_bin_error", std::ranges::max(errors), Better::kLower, {}, kBinTolerance},
         {"bins_off", static_cast<double>(off)},
         {"bins", static_cast<double>(errors.size())}});
  }

  std::vector<Guest> tenants_;
  std::vector<Prefetcher*> jobs_;
};

// The wire itself slows down, and later recovers.
class Throttle final : Shrink {
 public:
  explicit Throttle(const DrillOptions& options)
      : Shrink(options, {.threads = 1 + kTenantThreads}), rounds_(std::ceil(3 * options.length)) {}

  CaseResult run() {
    stage_.start();
    set_prefetching(true);  // Caches touch their pages for the first time.
    Periods busy;
    for (int round = 0; round < rounds_; ++round) {
      cycle(false, baseline_);
      busy.push_back(cycle(true, loaded_));
      cycle(false, control_);
    }
    stage_.stop();
    return judge(busy);
  }

 private:
  Period cycle(bool prefetching, std::vector<Spell>& spells) {
    set_prefetching(prefetching);
    const Nanos began = clock_now();
    for (const double gbps : {stage_.gbps() * kFreePart, stage_.gbps()}) {
      const Nanos from = clock_now();
      stage_.cluster().throttle(0, gbps);
      sleep_ns(700 * kMillisecond);
      spells.push_back({{from, clock_now()}, gbps});
    }
    return {began, clock_now()};
  }

  double rounds_;
};

// Server 1 dies and comes back empty. Server 0 takes over its demand reads, and fills it again.
// Both of those are copied, where prefetches are spliced, so the link costs more to fill.
class Kill final : Shrink {
 public:
  explicit Kill(const DrillOptions& options)
      : Shrink(options, {.servers = 2,
                         .threads = 1 + kTenantThreads,
                         .regions = {{"scanned", 65536, true, 0}, {"moved", 720'000, true, 1}},
                         .prefetch_links = 1.5}) {
    const Guest tenant = stage_.add_tenant("moved");
    for (std::size_t node = 0; node < stage_.nodes(); ++node) {
      stage_.add<Probe>(tenant, {node, 1 + node % kTenantThreads, 64, 1})
          .set_rate(kMovedPart * stage_.link_blocks_per_second() /
                    static_cast<double>(stage_.nodes()));
    }
  }

  CaseResult run() {
    stage_.start();
    set_prefetching(true);  // Caches touch their pages for the first time.
    const Period baseline = cycle(false, baseline_);
    const Period loaded = cycle(true, loaded_);
    const Period control = cycle(false, control_);
    stage_.stop();

    // Late in a rebuild the link is no longer full, but the new copy is serving reads.
    P99Comparison comparison;
    for (const Reader* probe : stage_.probes()) {
      comparison.add(probe->spec().name + " until rebuilt", {probe},
                     {{baseline}, {loaded}, {control}});
    }
    const Periods busy = after_grace(loaded_, stage_.gbps());
    CaseResult result = judge(busy, comparison);
    const Traffic traffic = traffic_in(link(), busy);
    result.figures.push_back({"free_gbps", stage_.gbps() - traffic.demand - traffic.rebuild});
    result.figures.push_back({"rebuild_ms", to_seconds(grace_ns_ + loaded.length()) * 1000});
    return result;
  }

 private:
  // With the probes and a rebuild at its cap, this leaves kFreePart.
  static constexpr double kMovedPart = 0.35;

  // Returns the time from the end of the grace until every shard had two copies again, and throws
  // if that never happens.
  Period cycle(bool prefetching, std::vector<Spell>& spells) {
    set_prefetching(prefetching);
    const Nanos from = clock_now();
    stage_.cluster().kill(Role::kServer, 1);
    stage_.cluster().start(Role::kServer, 1);
    sleep_ns(grace_ns_ + 1200 * kMillisecond);
    spells.push_back({{from, clock_now()}, stage_.gbps()});
    stage_.cluster().wait_healthy();
    return {from + grace_ns_, clock_now()};
  }
};

}  // namespace

std::vector<DrillCase> shrink_cases() {
  return {{"throttle", true, [](const DrillOptions& options) { return Throttle(options).run(); }},
          {"kill", true, [](const DrillOptions& options) { return Kill(options).run(); }}};
}

}  // namespace ff
