// Backlogged tenants on one link, with mixed weights and accuracies that change, coming and going.
#include "base/clock.h"
#include "bench/drills/evidence.h"
#include "bench/drills/stage.h"
#include "report/results.h"

namespace ff {
namespace {

constexpr std::size_t kThreads = 3;
constexpr std::size_t kParts = 6;
// From this many, each has one job, and turns are short, which costs more for each block.
constexpr std::size_t kManyTenants = 100;
constexpr double kPoor = 0.15;
constexpr double kRecovered = 0.95;
constexpr Nanos kWarmUpNs = 500 * kMillisecond;  // Caches touch their pages for the first time.
constexpr Nanos kActNs = 1300 * kMillisecond;
// From a tenant's first hint until it counts as backlogged.
constexpr Nanos kJoinNs = 20 * kMillisecond;

// Tenant i's part in the play. The first two are the extremes: 1 x 15% against 16 x 100%.
struct Part {
  std::size_t index = 0;

  [[nodiscard]] double weight() const { return static_cast<double>(1 + index * 15 % 16); }
  [[nodiscard]] double accuracy() const {
    return improves() ? kPoor : kPoor + 0.085 * static_cast<double>(index * 10 % 11);
  }
  [[nodiscard]] bool improves() const { return index % kParts == 0; }
  [[nodiscard]] bool worsens() const { return index % kParts == 1; }
  [[nodiscard]] bool joins_late() const { return index % kParts == 2; }
  [[nodiscard]] bool leaves_early() const { return index % kParts == 3; }
};

class Share {
 public:
  Share(const DrillOptions& options, std::size_t tenants)
      : stage_(options, {.threads = kThreads, .prefetch_links = tenants < kManyTenants ? 1 : 1.4}),
        act_ns_(std::max(kActNs, static_cast<Nanos>(kActNs * options.length))) {
    // On a very slow link, as many tenants as leave each the blocks that it would have had.
    if (stage_.is_sleeping())
      tenants = std::max<std::size_t>(tenants / stage_.slowdown(), std::min(tenants, kParts));
    std::vector<double> weights(tenants);
    for (std::size_t i = 0; i < tenants; ++i) weights[i] = Part{i}.weight();
    // One of a few tenants may be due much of the link, which is more than one agent takes in.
    const std::size_t jobs_each = tenants < kManyTenants ? stage_.nodes() : 1;
    const auto cache_blocks = std::clamp<std::uint64_t>(
        262144 / std::max<std::size_t>(tenants * jobs_each * stage_.slowdown(), 1), 512, 32768);
    Cast cast;
    for (const Guest& tenant : stage_.add_tenants("tenant", weights)) {
      contenders_.push_back({tenant.id, tenant.weight, kNever});
      for (std::size_t job = 0; job < jobs_each; ++job) {
        // Parts repeat every few tenants, so the places are shifted to mix them.
        const std::size_t at = cast.size() + (jobs_each > 1 ? 0 : cast.size() / (16 * kParts));
        cast.push_back({tenant, {at % stage_.nodes(), at % kThreads, cache_blocks}});
      }
    }
    jobs_.resize(tenants);
    for (std::size_t i = 0; Prefetcher * job : stage_.add_all<Prefetcher>(cast)) {
      jobs_[i++ / jobs_each].push_back(job);
    }
  }

  CaseResult run() {
    for (const Part part : parts()) set_accuracy(part, part.accuracy());
    stage_.start();
    for (const Part part : parts()) {
      if (!part.joins_late()) join(part);
    }
    sleep_ns(kWarmUpNs);
    const Nanos from = clock_now();
    sleep_ns(act_ns_);
    const Nanos changed_at = clock_now();
    for (const Part part : parts()) {
      if (part.improves() || part.worsens()) set_accuracy(part, part.improves() ? 1 : kPoor);
    }
    sleep_ns(act_ns_);
    for (const Part part : parts()) {
      if (part.joins_late()) join(part);
      if (part.leaves_early()) leave(part);
    }
    sleep_ns(act_ns_);
    const Period whole{from, clock_now()};
    for (const Part part : parts()) leave(part);
    stage_.stop();
    return judge(whole, changed_at);
  }

 private:
  [[nodiscard]] std::vector<Part> parts() const {
    std::vector<Part> all(jobs_.size());
    for (std::size_t i = 0; i < all.size(); ++i) all[i].index = i;
    return all;
  }

  void set_accuracy(Part part, double accuracy) {
    for (Prefetcher* job : jobs_[part.index]) job->set_accuracy(accuracy);
  }
  void join(Part part) {
    for (Prefetcher* job : jobs_[part.index]) job->set_rate(kFlatOut);
    contenders_[part.index].from = clock_now() + kJoinNs;
  }
  void leave(Part part) {
    contenders_[part.index].until = std::min(contenders_[part.index].until, clock_now());
    for (Prefetcher* job : jobs_[part.index]) job->set_rate(0);
  }

  // Until the last tenant that improved counts as accurate, and so is due its full share.
  [[nodiscard]] double recovery_ms(const ShareLedger& ledger, Nanos changed_at) const {
    Nanos last_poor = changed_at;
    for (const Part part : parts()) {
      if (!part.improves()) continue;
      const ShareTrack& track = ledger.tracks()[part.index];
      for (std::size_t step = 0; step < ledger.times().size(); ++step) {
        const Nanos at = ledger.times()[step];
        if (at < changed_at) continue;
        if (track.accuracy[step] >= kRecovered) break;
        last_poor = std::max(last_poor, at);
      }
    }
    return to_seconds(last_poor - changed_at) * 1000;
  }

  [[nodiscard]] CaseResult judge(Period whole, Nanos changed_at) const {
    CaseResult result = stage_.result();
    result.conditions += fmt::format(" {} tenants.", contenders_.size());
    const Timeline& link = stage_.record().servers[0];
    const ShareLedger ledger(link, stage_.record().agents, contenders_);
    report_share_errors(ledger.errors(whole.from), result);
    double backlogged = 1;
    for (const Part part : parts()) {
      const Contender& contender = contenders_[part.index];
      backlogged = std::min(
          backlogged, backlogged_part(jobs_[part.index],
                                      {std::max(contender.from, whole.from), contender.until}));
    }
    result.figures.push_back(backlog_figure(backlogged));
    result.figures.push_back(utilization_figure(traffic_in(link, {whole}).all / stage_.gbps()));
    result.figures.push_back(
        {"recovery_ms", recovery_ms(ledger, changed_at), Better::kLower, {}, 1000});
    add_plots(ledger, result);
    return result;
  }

  void add_plots(const ShareLedger& ledger, CaseResult& result) const {
    constexpr std::size_t kStride = 20;
    LinePlot rates{"Prefetched blocks of the first tenants", "seconds", "blocks/s"};
    rates.log_y = true;
    LinePlot accuracies{"Their accuracy, from the record of uses", "seconds", "accuracy"};
    const std::vector<Nanos>& times = ledger.times();
    for (std::size_t i = 0; i < std::min<std::size_t>(contenders_.size(), 4); ++i) {
      const ShareTrack& track = ledger.tracks()[i];
      const std::string name = fmt::format("weight {:g}", track.contender.weight);
      LinePlot::Series got{name + " got"};
      LinePlot::Series due{name + " due"};
      LinePlot::Series accuracy{name};
      for (std::size_t step = kStride; step < times.size(); step += kStride) {
        const std::size_t before = step - kStride;
        if (times[before] < track.contender.from || times[step] > track.contender.until) continue;
        const double at = to_seconds(times[step] - stage_.started_at());
        const double seconds = to_seconds(times[step] - times[before]);
        got.points.emplace_back(at, (track.got[step] - track.got[before]) / seconds);
        due.points.emplace_back(at, (track.due[step] - track.due[before]) / seconds);
        accuracy.points.emplace_back(at, track.accuracy[step]);
      }
      rates.series.insert(rates.series.end(), {got, due});
      accuracies.series.push_back(accuracy);
    }
    result.plots.insert(result.plots.end(), {rates, accuracies});
  }

  Stage stage_;
  Nanos act_ns_;
  std::vector<Contender> contenders_;           // By part.
  std::vector<std::vector<Prefetcher*>> jobs_;  // By part.
};

}  // namespace

std::vector<DrillCase> share_cases() {
  std::vector<DrillCase> cases;
  for (const std::size_t tenants : {2, 30, 900}) {
    cases.push_back({std::to_string(tenants), true, [tenants](const DrillOptions& options) {
                       return Share(options, tenants).run();
                     }});
  }
  return cases;
}

}  // namespace ff
