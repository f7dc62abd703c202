// Many jobs cross a barrier together, and all prefetch over one link.
#include <fstream>

#include "base/clock.h"
#include "base/parallel.h"
#include "bench/drills/evidence.h"
#include "bench/drills/stage.h"
#include "report/results.h"

namespace ff {
namespace {

constexpr double kBystanderWeight = 4;
constexpr std::uint32_t kCacheBlocks = 512;
constexpr std::uint32_t kHotBlocks = 192;
constexpr std::uint32_t kScanBlocks = 1024;
constexpr std::size_t kJobsToUseEveryPartition = 32;

// Four threads can only just read a link's worth of blocks and the hot sets as well.
std::size_t job_threads() { return usable_cores() >= 30 ? 8 : 4; }

struct IncastPlan {
  std::size_t servers = 1;
  std::size_t nodes = 1;
  std::size_t jobs = 0;
  // A job that has caught up with its prefetches makes demand reads. At one agent, a read from each
  // of many jobs costs more than the same reads from a few.
  [[nodiscard]] double demand_links() const { return nodes == 1 ? 1.5 : 1; }
};

// In a phase it scans new blocks, and reads one of its hot set after each. The cache has room for
// that under any eviction rule, but not for the whole scan, which it hints at the barrier.
class PhasedJob final : public SerialJob {
 public:
  using SerialJob::SerialJob;

  static constexpr std::uint32_t kWarmReads = 3 * kHotBlocks;
  static constexpr std::uint32_t kPhaseReads = 2 * kScanBlocks;

  // Only while it is idle.
  void warm_up() { order(false, kWarmReads); }
  void cross_barrier() { order(true, kPhaseReads); }
  [[nodiscard]] bool is_idle() const { return progress() == ordered_; }

  // Its misses among the hot set in the periods.
  [[nodiscard]] double hot_misses(const Periods& periods) const {
    return static_cast<double>(
        std::ranges::count_if(reader().log(), [&](const RecordedAccess& read) {
          return read.outcome == AccessOutcome::kDemand && read.step.block < kHotBlocks &&
                 contains(periods, read.start_ns);
        }));
  }

 private:
  void order(bool scanning, std::uint32_t reads) {
    scanning_ = scanning;
    ordered_ += reads;
  }

  std::optional<std::uint32_t> next_block(Nanos /*now*/) override {
    if (is_idle()) return std::nullopt;
    const std::uint64_t left = ordered_ - progress();
    if (!scanning_ || left % 2 == 1) return hot_reads_++ % kHotBlocks;
    if (left == kPhaseReads) {
      const std::uint32_t runs = reader().spec().blocks / kScanBlocks - 1;
      run_ = (run_ + 1 + random_block() % (runs - 1)) % runs;  // Never the same twice running.
      cursor_ = (1 + run_) * kScanBlocks;
      hint_run(cursor_, kScanBlocks);
    }
    return cursor_++;
  }

  std::atomic<bool> scanning_ = false;
  std::atomic<std::uint64_t> ordered_ = 0;
  std::uint32_t hot_reads_ = 0;
  std::uint32_t run_ = 0;
  std::uint32_t cursor_ = 0;
};

// The most memory that the process has ever held.
double peak_mb(pid_t process) {
  std::ifstream status(fmt::format("/proc/{}/status", process));
  std::string word;
  while (status >> word && word != "VmHWM:") {
  }
  double kilobytes = 0;
  if (!(status >> kilobytes)) fail(FF_INTERNAL, "can't read the memory of process {}", process);
  return kilobytes / 1024;
}

class Incast {
 public:
  Incast(const DrillOptions& options, const IncastPlan& plan)
      : stage_(options, {.servers = plan.servers,
                         .nodes = plan.nodes,
                         .threads = 1 + job_threads(),
                         .trial_jobs = plan.nodes == 1 ? kJobsToUseEveryPartition : 1,
                         .demand_links = plan.demand_links()}),
        rounds_(std::ceil(4 * options.length)) {
    const std::size_t jobs =
        stage_.is_sleeping() ? std::max<std::size_t>(plan.jobs / stage_.slowdown(), 8) : plan.jobs;
    // Stalled jobs fill the link with demand, so a bystander is one that keeps within its share.
    stage_.add_probe("bystander", 0, kBystanderWeight)
        .set_rate(stage_.link_blocks_per_second() * kBystanderWeight / 2 /
                  static_cast<double>(jobs));
    // Alone, a job would take the time that the link needs for them all.
    const auto think_ns = static_cast<Nanos>(link_seconds(jobs) * kSecond / PhasedJob::kPhaseReads);
    Cast cast;
    for (const Guest& tenant : stage_.add_tenants("job", std::vector<double>(jobs, 1))) {
      cast.push_back(
          {tenant, {cast.size() % plan.nodes, 1 + cast.size() % job_threads(), kCacheBlocks}});
    }
    jobs_ = stage_.add_all<PhasedJob>(cast, think_ns);
  }

  CaseResult run() {
    stage_.start();
    phase(false);  // Caches touch their pages for the first time.
    const pid_t server = stage_.cluster().pid(Role::kServer, 0);
    const double peak_before_mb = peak_mb(server);
    for (int round = 0; round < rounds_; ++round) {
      slices_.baseline.push_back(phase(false));
      slices_.loaded.push_back(phase(true));
      if (round % 2 == 0) slices_.control.push_back(phase(false));
      const Nanos from = clock_now();
      sleep_ns(200 * kMillisecond);
      idle_.push_back({from, clock_now()});
    }
    const double growth_mb = peak_mb(server) - peak_before_mb;
    stage_.stop();
    return judge(growth_mb);
  }

 private:
  [[nodiscard]] double link_seconds(std::size_t jobs) const {
    return static_cast<double>(jobs) * kScanBlocks / stage_.link_blocks_per_second();
  }

  void wait_until_idle() const {
    for (const PhasedJob* job : jobs_) {
      while (!job->is_idle()) sleep_ns(kMillisecond);
    }
  }

  Period phase(bool prefetching) {
    for (PhasedJob* job : jobs_) {
      job->set_hinting(prefetching);
      job->warm_up();
    }
    wait_until_idle();
    const Nanos from = clock_now();
    for (PhasedJob* job : jobs_) job->cross_barrier();
    wait_until_idle();
    return {from, clock_now()};
  }

  // In points, for the worst job, from the 100% that it has before the barrier.
  [[nodiscard]] double hot_set_loss(const Periods& phases) const {
    double most = 0;
    for (const PhasedJob* job : jobs_) most = std::max(most, job->hot_misses(phases));
    return 100 * most / (rounds_ * kScanBlocks);
  }

  [[nodiscard]] CaseResult judge(double growth_mb) const {
    CaseResult result = stage_.result();
    result.conditions += fmt::format(" {} jobs.", jobs_.size());
    P99Comparison comparison;
    comparison.add(*stage_.probes()[0], slices_);
    comparison.report(1.2, result);
    const auto p99_us = [&](const Periods& periods) {
      return demand_waits(stage_.probes(), periods).quantile_us(0.99);
    };
    const auto over_link_time = [&](const Periods& periods) {
      return to_seconds(total_length(periods)) / rounds_ / link_seconds(jobs_.size());
    };
    result.figures.insert(
        result.figures.end(),
        {{"p99_over_idle", p99_us(slices_.loaded) / p99_us(idle_)},
         {"link_utilization",
          stage_.gbps_of_all_servers(slices_.loaded) / stage_.gbps(),
          Better::kHigher,
          {},
          0.9},
         {"phase_time_ratio", over_link_time(slices_.loaded), Better::kLower, {}, 1.15},
         {"unprefetched_phase_time_ratio", over_link_time(slices_.baseline)},
         {"hot_set_loss_points", hot_set_loss(slices_.loaded), Better::kLower, {}, 1},
         {"unprefetched_hot_set_loss_points", hot_set_loss(slices_.baseline)},
         {"server_growth_mb", growth_mb}});
    return result;
  }

  Stage stage_;
  double rounds_;
  std::vector<PhasedJob*> jobs_;
  Slices slices_;
  Periods idle_;
};

DrillCase incast_case(const std::string& name, const IncastPlan& plan) {
  return {name, true, [plan](const DrillOptions& options) { return Incast(options, plan).run(); }};
}

}  // namespace

std::vector<DrillCase> incast_cases() {
  return {incast_case("one-server", {.servers = 1, .nodes = nodes_for_machine(), .jobs = 300}),
          incast_case("one-node", {.servers = 4, .nodes = 1, .jobs = 100})};
}

}  // namespace ff
