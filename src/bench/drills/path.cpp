// Three backlogged tenants and a probe, on a path that may have a third of the configured rate.
// Nothing is left out for warming up or settling.
#include "base/clock.h"
#include "bench/drills/evidence.h"
#include "bench/drills/stage.h"

namespace ff {
namespace {

constexpr std::array kAccuracies{0.9, 0.15, 0.5};
constexpr Nanos kPathSliceNs = 2 * kSecond;
constexpr Nanos kPathDrainNs = 300 * kMillisecond;

struct PathPlan {
  bool is_slow = false;
  bool drops = false;  // It has the full rate for the first second of load.
};

class Path {
 public:
  Path(const DrillOptions& options, const PathPlan& plan)
      : stage_(options, {.threads = 1 + kAccuracies.size()}),
        plan_(plan),
        rounds_(std::ceil(3 * options.length)) {
    stage_.add_probe("probe-beside", 0);
    stage_.add_probe("probe", stage_.nodes() - 1);
    tenants_ = stage_.add_tenants("tenant", {1, 2, 4});
    // At full rate, the heaviest is due more than one agent takes in.
    const std::size_t jobs_each = stage_.is_sleeping() ? 1 : stage_.nodes();
    for (std::size_t i = 0; i < tenants_.size() * jobs_each; ++i) {
      const std::size_t tenant = i / jobs_each;
      jobs_.push_back(&stage_.add<Prefetcher>(
          tenants_[tenant], {i % stage_.nodes(), 1 + i % kAccuracies.size(), 32768}));
      jobs_.back()->set_accuracy(kAccuracies.at(tenant));
    }
  }

  CaseResult run() {
    const double gbps = stage_.gbps() / (plan_.is_slow ? 3 : 1);
    if (!plan_.drops) stage_.cluster().throttle(0, gbps);
    stage_.start();
    Slices slices;
    Periods settled;
    for (int round = 0; round < rounds_; ++round) {
      set_rate(kFlatOut);
      const Nanos from = clock_now();
      if (plan_.drops && round == 0) {
        sleep_ns(kPathSliceNs / 2);
        stage_.cluster().throttle(0, gbps);
      }
      const Period period = slice();
      slices.loaded.push_back({from, period.until});
      settled.push_back({period.from + (round == 0 ? kSecond : 0), period.until});
      set_rate(0);
      sleep_ns(kPathDrainNs);
      slices.baseline.push_back(slice());
      slices.control.push_back(slice());
    }
    stage_.stop();
    return judge(slices, settled, gbps);
  }

 private:
  static Period slice() {
    const Nanos from = clock_now();
    sleep_ns(kPathSliceNs);
    return {from, clock_now()};
  }

  void set_rate(double rate) {
    for (Prefetcher* job : jobs_) job->set_rate(rate);
  }

  [[nodiscard]] CaseResult judge(const Slices& slices, const Periods& settled, double gbps) const {
    CaseResult result = stage_.result();
    P99Comparison comparison;
    for (const Reader* probe : stage_.probes()) comparison.add(*probe, slices);
    comparison.report(1.2, result);
    report_shares(stage_.record(), tenants_, jobs_, slices.loaded, result);
    Figure used = utilization_figure(traffic_in(stage_.record().servers[0], settled).all / gbps);
    if (plan_.is_slow) used.promise = 0.85;
    result.figures.push_back(used);
    return result;
  }

  Stage stage_;
  PathPlan plan_;
  double rounds_;
  std::vector<Guest> tenants_;
  std::vector<Prefetcher*> jobs_;
};

DrillCase path_case(const std::string& name, const PathPlan& plan) {
  return {name, true, [plan](const DrillOptions& options) { return Path(options, plan).run(); }};
}

}  // namespace

std::vector<DrillCase> path_cases() {
  return {path_case("healthy", {}), path_case("slow", {.is_slow = true}),
          path_case("drops", {.is_slow = true, .drops = true})};
}

}  // namespace ff
