// A scanning tenant whose guesses are 15% accurate asks for all that it can get.
#include "base/clock.h"
#include "bench/drills/evidence.h"
#include "bench/drills/stage.h"
#include "report/results.h"

namespace ff {
namespace {

constexpr double kFlooderAccuracy = 0.15;
constexpr std::size_t kVictims = 3;
constexpr std::size_t kVictimThread = 1;
constexpr std::size_t kFlooderThread = 2;
constexpr std::size_t kFlooderThreads = 3;
constexpr Nanos kSliceNs = 250 * kMillisecond;
constexpr Nanos kDrainNs = 40 * kMillisecond;
constexpr double kRounds = 12;

struct FloodPlan {
  std::size_t jobs_a_node = 1;  // The flooder's, on every node but the last.
  Nanos reconnect_ns = kNever;
  bool as_demand = false;
  std::size_t under_way = FF_MAX_PENDING;  // Of those reads, for each job.
};

// An honest job: runs of blocks that it hints one run ahead, between reads that nothing predicts.
class Victim final : public SerialJob {
 public:
  using SerialJob::SerialJob;

 private:
  static constexpr std::uint32_t kRunBlocks = 32;
  static constexpr std::uint32_t kRandomReads = 4;

  std::optional<std::uint32_t> next_block(Nanos /*now*/) override {
    const std::uint32_t at = reads_++ % (kRunBlocks + kRandomReads);
    if (at == 0) {
      run_ = std::exchange(next_run_, random_block() / kRunBlocks * kRunBlocks);
      hint_run(next_run_, kRunBlocks);
    }
    return at < kRunBlocks ? run_ + at : random_block();
  }

  std::uint32_t reads_ = 0;
  std::uint32_t run_ = 0;
  std::uint32_t next_run_ = 0;
};

class Flood {
 public:
  Flood(const DrillOptions& options, const FloodPlan& plan)
      : stage_(options,
               {.threads = kFlooderThread + kFlooderThreads,
                .loaded_nodes = nodes_for_machine() - 1,
                .demand_links = plan.as_demand ? 1.0 : 0.0,
                // Attaching blocks a thread, which the victims must not share.
                .sleeping_threads = kFlooderThread + (plan.reconnect_ns == kNever ? 0 : 1)}),
        rounds_(std::ceil(kRounds * options.length)) {
    stage_.add_probe("probe-beside", 0);
    stage_.add_probe("probe", stage_.nodes() - 1);
    for (const Guest& tenant : stage_.add_tenants("victim", {1, 1, 1})) {
      const Seat place{victims_.size() * (stage_.nodes() - 1) / (kVictims - 1), kVictimThread,
                       1024};
      victims_.push_back(&stage_.add<Victim>(tenant, place, 8 * kMicrosecond * stage_.slowdown()));
    }
    add_flooder(plan);
    rival_ = stage_.add_tenant("rival");
    for (std::size_t node = 0; node < stage_.nodes(); ++node) {
      rivals_.push_back(
          &stage_.add<Prefetcher>(rival_, {node, kFlooderThread + node % kFlooderThreads, 8192}));
    }
  }

  CaseResult run() {
    stage_.start();
    Tallied warm_up;
    for (int i = 0; i < 3; ++i) slice(true, kFlatOut, warm_up);
    // What it would be due if everyone were backlogged.
    const double share = stage_.link_blocks_per_second() * kFlooderAccuracy /
                         (kFlooderAccuracy + static_cast<double>(victims_.size()));
    for (int round = 0; round < rounds_; ++round) {
      slice(false, 0, baseline_);
      slice(true, kFlatOut, flooded_);
      slice(false, 0, control_);
      slice(true, share, polite_);
    }
    contest();
    stage_.stop();
    return judge();
  }

 private:
  // Slices of one kind, and each victim's reads in them.
  struct Tallied {
    Periods periods;
    std::array<double, kVictims> reads{};
  };

  void add_flooder(const FloodPlan& plan) {
    flooder_ = stage_.add_tenant("flooder");
    for (std::size_t job = 0; job < plan.jobs_a_node * (stage_.nodes() - 1); ++job) {
      Seat place{job % (stage_.nodes() - 1), kFlooderThread + job % kFlooderThreads, 64};
      if (plan.as_demand) {
        demanders_.push_back(&stage_.add<Probe>(flooder_, place, plan.under_way));
        continue;
      }
      place.cache_blocks = 4096;
      prefetchers_.push_back(&stage_.add<Prefetcher>(flooder_, place));
      prefetchers_.back()->set_accuracy(kFlooderAccuracy);
      prefetchers_.back()->reconnect_every(plan.reconnect_ns);
    }
  }

  void slice(bool victims_prefetch, double flood_rate, Tallied& tallied) {
    const double each = flood_rate / static_cast<double>(prefetchers_.size() + demanders_.size());
    for (Prefetcher* job : prefetchers_) job->set_rate(each);
    for (Probe* job : demanders_) job->set_rate(each);
    for (Victim* victim : victims_) victim->set_hinting(victims_prefetch);
    sleep_ns(kDrainNs * (stage_.is_sleeping() ? 5 : 1));
    const auto count = [&](double sign) {
      for (std::size_t i = 0; i < kVictims; ++i) {
        tallied.reads.at(i) += sign * static_cast<double>(victims_[i]->progress());
      }
      return clock_now();
    };
    const Nanos from = count(-1);
    sleep_ns(kSliceNs);
    tallied.periods.push_back({from, count(1)});
  }

  // Victims leave the flooder most of the link. A rival that wants all of it shows its true share.
  void contest() {
    for (Prefetcher* job : rivals_) job->set_rate(kFlatOut);
    Tallied warm_up;
    slice(true, kFlatOut, warm_up);
    for (int i = 0; i < 4; ++i) slice(true, kFlatOut, contested_);
  }

  // While it attaches, a flooder has no prefetches waiting: it neither fills the link nor is due
  // any.
  [[nodiscard]] Periods while_attached(Periods periods) const {
    for (const Prefetcher* job : prefetchers_) periods = without(periods, job->absences());
    if (periods.empty()) fail(FF_INVALID, "attaching took too long for the flooder ever to flood");
    return periods;
  }

  // The flooder's bytes over what it is due beside the rival.
  [[nodiscard]] Figure share_taken() const {
    const Periods contest = while_attached(contested_.periods);
    const auto gbps = [&](const Guest& tenant) {
      const Traffic traffic = traffic_in(stage_.record().servers[0], contest, tenant.id);
      return traffic.prefetch + traffic.demand;
    };
    const double due = kFlooderAccuracy / (1 + kFlooderAccuracy);
    Figure figure{"flooder_share_ratio", gbps(flooder_) / (gbps(flooder_) + gbps(rival_)) / due};
    if (demanders_.empty()) figure.promise = 1.1;  // Demand outranks every prefetch, by design.
    return figure;
  }

  // The worst victim's time for a read when flooded, over that when the flooder keeps to its share.
  [[nodiscard]] double job_time_ratio() const {
    const auto time_per_read = [](const Tallied& tallied, std::size_t victim) {
      return static_cast<double>(total_length(tallied.periods)) / tallied.reads.at(victim);
    };
    double worst = 0;
    for (std::size_t i = 0; i < kVictims; ++i) {
      worst = std::max(worst, time_per_read(flooded_, i) / time_per_read(polite_, i));
    }
    return worst;
  }

  [[nodiscard]] CaseResult judge() const {
    CaseResult result = stage_.result();
    P99Comparison comparison;
    const Slices slices{baseline_.periods, flooded_.periods, control_.periods};
    const Periods flood = while_attached(flooded_.periods);
    std::vector<const Reader*> others = stage_.probes();
    for (const Victim* victim : victims_) others.push_back(&victim->reader());
    for (const Reader* reader : others) {
      comparison.add(*reader, slices);
      // Attaching may do harm of its own, but it must not dilute that of the flood either.
      if (total_length(flood) == total_length(slices.loaded)) continue;
      comparison.add(reader->spec().name + ", flooder attached", {reader},
                     {slices.baseline, flood, slices.control});
    }
    comparison.report(1.2, result);
    const Timeline& link = stage_.record().servers[0];
    const Traffic all = traffic_in(link, flood);
    const Traffic own = traffic_in(link, flood, flooder_.id);
    result.figures.push_back(utilization_figure(all.all / stage_.gbps()));
    result.figures.push_back({"flooder_link_part", (own.prefetch + own.demand) / stage_.gbps()});
    result.figures.push_back(
        {"flooder_attached_part",
         to_seconds(total_length(flood)) / to_seconds(total_length(flooded_.periods))});
    result.figures.push_back(share_taken());
    result.figures.push_back({"job_time_ratio", job_time_ratio(), Better::kLower, {}, 1.1});
    return result;
  }

  Stage stage_;
  double rounds_;
  Guest flooder_;
  Guest rival_;
  std::vector<Prefetcher*> rivals_;
  std::vector<Prefetcher*> prefetchers_;
  std::vector<Probe*> demanders_;
  std::vector<Victim*> victims_;
  Tallied baseline_;
  Tallied flooded_;
  Tallied control_;
  Tallied polite_;
  Tallied contested_;
};

DrillCase flood_case(const std::string& name, const FloodPlan& plan) {
  return {name, name == "plain",
          [plan](const DrillOptions& options) { return Flood(options, plan).run(); }};
}

}  // namespace

std::vector<DrillCase> flood_cases() {
  return {flood_case("plain", {}), flood_case("split", {.jobs_a_node = 8}),
          flood_case("reconnect", {.reconnect_ns = 100 * kMillisecond}),
          flood_case("demand", {.as_demand = true}),
          flood_case("eight", {.as_demand = true, .under_way = 8})};
}

}  // namespace ff
