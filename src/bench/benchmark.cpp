#include "bench/benchmark.h"

#include <cmath>
#include <future>
#include <nlohmann/json.hpp>
#include <set>

#include "base/interrupt.h"
#include "base/own_core.h"
#include "base/parallel.h"
#include "bench/fault_plan.h"
#include "bench/instruments.h"
#include "bench/loader.h"
#include "bench/row_replay.h"
#include "bench/trace_replay.h"

namespace ff {
namespace {

constexpr std::size_t kSetupThreads = 16;
constexpr double kTimeoutMs = 10'000;
constexpr double kMaxTimeoutMs = 600'000;  // The library's limit.
constexpr double kMuchSlower = 20;         // A system call is then nothing beside a job's step.

// Daemons that are short of threads slow the jobs more than sharing threads does, up to a few jobs
// on each. So the daemons' cores come first, if they leave that many.
std::size_t choose_threads(const ClusterSpec& cluster, std::size_t jobs,
                           std::size_t other_threads) {
  constexpr std::size_t kJobsOnAThread = 3;
  const std::size_t cores = usable_cores();
  for (const std::size_t server_threads : {3, 2}) {
    const std::size_t daemons =
        server_threads * cluster.servers + 2 * cluster.nodes + other_threads;
    if (cores > daemons && jobs <= kJobsOnAThread * (cores - daemons)) {
      if (jobs <= cores - daemons) return jobs;
      // They share threads anyway, and polling on every core leaves the kernel none.
      const std::size_t fewest = (jobs + kJobsOnAThread - 1) / kJobsOnAThread;
      return std::max(daemons + fewest, cores - cores / 8) - daemons;
    }
  }
  return jobs <= cores / 2 ? jobs : std::max<std::size_t>(cores / 4, 1);
}

// A flooder checks blocks against what was loaded, and needs more of them than it can cache.
const Scenario& with_usable_flooders(const Scenario& scenario) {
  constexpr std::uint64_t kLeastBlocks = 1024;
  const std::vector<BlockKey> written = written_blocks(scenario);
  for (const FlooderSpec& flooder : scenario.flooders) {
    const RegionSpec& region = scenario.regions[flooder.region];
    if (region.blocks < kLeastBlocks ||
        std::ranges::count(written, flooder.region + 1, &BlockKey::region) != 0) {
      fail(FF_INVALID, "region '{}' has a flooder, so it needs {} blocks or more, and no writer",
           region.name, kLeastBlocks);
    }
  }
  return scenario;
}

// One for all that flood blocks, and one for all that flood rows.
std::size_t count_flooder_threads(const Scenario& scenario) {
  std::set<bool> kinds;
  for (const FlooderSpec& flooder : scenario.flooders) {
    kinds.insert(scenario.regions[flooder.region].row_bytes != 0);
  }
  return kinds.size();
}

// The most jobs that read rows, or that don't, in any group that runs together.
std::size_t most_at_once(const Scenario& scenario, std::size_t at_once, bool read_rows) {
  std::vector<std::size_t> counts(scenario.jobs.size() / at_once + 1);
  for (std::size_t i = 0; i < scenario.jobs.size(); ++i) {
    if ((scenario.jobs[i].rows != nullptr) == read_rows) ++counts[i / at_once];
  }
  return std::ranges::max(counts);
}

// A gather holds up its thread, so each job that reads rows has its own.
std::size_t count_other_threads(const Scenario& scenario, const BenchmarkOptions& options,
                                std::size_t at_once) {
  return most_at_once(scenario, at_once, true) + count_flooder_threads(scenario) +
         (options.probes.empty() ? 0 : 1);
}

LocalOptions cluster_options(const ClusterSpec& spec, const std::filesystem::path& program,
                             std::size_t job_threads) {
  LocalOptions options{.program = program,
                       .servers = spec.servers,
                       .nodes = spec.nodes,
                       .emulate = true,
                       .delay_ns = std::llround(spec.delay_us * kMicrosecond),
                       .jitter_ns = std::llround(spec.jitter_us * kMicrosecond),
                       .slowdown = std::llround(spec.slowdown),
                       .job_threads = job_threads};
  options.link.gbps = spec.link_gbps;
  options.racks = spec.racks;
  return options;
}

std::uint32_t timeout_ms(const Scenario& scenario) {
  return static_cast<std::uint32_t>(
      std::min(kTimeoutMs * scenario.cluster.slowdown, kMaxTimeoutMs));
}

Epoch map_epoch(const LocalCluster& cluster) {
  return cluster.stats(Role::kController, 0).at("epoch");
}

// Timers are tens of microseconds late, so only the bulk of a long wait is slept.
void pause_until(Nanos wake_ns) {
  constexpr Nanos kSpinNs = 200 * kMicrosecond;
  constexpr Nanos kMaxSleepNs = 20 * kMillisecond;
  const Nanos sleep_ns = wake_ns - clock_now() - kSpinNs;
  if (sleep_ns > 0)
    std::this_thread::sleep_for(std::chrono::nanoseconds(std::min(sleep_ns, kMaxSleepNs)));
}

// Runs jobs on this thread until they end. Each job's think time passes as if it had its own core.
void drive(std::vector<JobReplay*> jobs, const std::atomic<bool>& stop, bool shares_core) {
  constexpr int kIdleRoundsBeforePause = 16;
  for (int idle_rounds = 0; !jobs.empty() && !stop.load(std::memory_order_relaxed);) {
    Nanos wake_ns = kNever;
    Nanos last_due_ns = 0;
    ++idle_rounds;
    std::erase_if(jobs, [&](JobReplay* job) {
      const std::size_t before = job->steps_done();
      const Nanos next_ns = job->advance();
      if (job->steps_done() != before) idle_rounds = 0;
      wake_ns = std::min(wake_ns, next_ns);
      last_due_ns = std::max(last_due_ns, next_ns);
      return next_ns == kNever;
    });
    // A daemon that is woken onto this core would otherwise wait out a time slice.
    if (shares_core) std::this_thread::yield();
    if (idle_rounds < kIdleRoundsBeforePause) continue;
    idle_rounds = 0;
    // With every job waiting for the daemons, they may need this core.
    if (last_due_ns == JobReplay::kPollAgain) std::this_thread::yield();
    if (wake_ns != kNever) pause_until(wake_ns);
  }
}

}  // namespace

Benchmark::Benchmark(const Scenario& scenario, const BenchmarkOptions& options)
    : scenario_(with_usable_flooders(scenario)),
      at_once_(options.at_once == 0 ? scenario.jobs.size()
                                    : std::min(options.at_once, scenario.jobs.size())),
      traces_at_once_(most_at_once(scenario, at_once_, false)),
      threads_(options.threads == 0
                   ? choose_threads(scenario.cluster, traces_at_once_,
                                    count_other_threads(scenario, options, at_once_))
                   : std::min(options.threads, traces_at_once_)),
      stop_after_ns_(options.stop_after_ns),
      probes_(options.probes),
      cluster_(cluster_options(scenario.cluster, options.program,
                               threads_ + count_other_threads(scenario, options, at_once_))),
      guests_(scenario.tenants.size()) {
  parallel_for(guests_.size(), kSetupThreads, [&](std::size_t i) {
    throw_if_interrupted();
    const TenantSpec& tenant = scenario.tenants[i];
    const std::string credential = add_guest(cluster_, fmt::format("tenant-{}", i), tenant.weight);
    guests_[i] = {tenant.name, tenant.weight, credential, tenant_id(cluster_, credential)};
  });
  load_regions(cluster_, scenario.regions);
  // It grows with the regions, so it waits until the cluster has accepted their sizes.
  checker_.emplace(scenario.regions, count_writes(scenario) * options.runs);
}

Results Benchmark::run(const PrefetchPolicy& policy,
                       const std::filesystem::path& record_directory) {
  if (record_directory.empty()) return replay_all(policy, nullptr).results;
  AccessLog log(record_directory, scenario_);
  start_link_record(cluster_);
  Results results = replay_all(policy, &log).results;
  heal();
  write_link_record(end_link_record(cluster_), guests_, 0, record_directory);
  return results;
}

Evidence Benchmark::examine(const PrefetchPolicy& policy) {
  Evidence evidence = replay_all(policy, nullptr);
  evidence.lost_writes = count_lost_writes();
  return evidence;
}

// A server that a fault has killed stays dead for this, so the answers come from the other copies.
std::uint64_t Benchmark::count_lost_writes() {
  return audit_blocks(cluster_, written_blocks(scenario_), *checker_, timeout_ms(scenario_));
}

Evidence Benchmark::replay_all(const PrefetchPolicy& policy, AccessLog* log) {
  const ReplaySetup common{.directory = cluster_.directory(),
                           .policy = policy,
                           .timeout_ms = timeout_ms(scenario_),
                           .checker = &*checker_,
                           .own_thread = threads_ == traces_at_once_,
                           .record = log != nullptr};
  Progress progress(fmt::format("prefetch {}", policy.name), count_steps(scenario_));

  Results results{.scenario = scenario_.name, .policy = std::string(policy.name)};
  std::optional<Instruments> instruments;
  std::uint64_t steps_done = 0;
  for (std::span<const JobSpec> waiting = scenario_.jobs; !waiting.empty();) {
    const auto jobs = waiting.first(std::min(at_once_, waiting.size()));
    waiting = waiting.subspan(jobs.size());
    std::map<std::string, Barrier> barriers;
    const Replays replays = attach(jobs, common, barriers);
    const Epoch first_epoch = map_epoch(cluster_);
    if (!instruments)
      instruments.emplace(cluster_, scenario_, guests_, probes_, has_flooders(policy));
    results.elapsed_ns += replay(replays, progress, steps_done);
    results.map_changes += map_epoch(cluster_) - first_epoch;
    for (std::size_t i = 0; i < jobs.size(); ++i) {
      results.jobs.push_back(replays[i]->result());
      steps_done += jobs[i].steps();
      if (first_failure_.empty()) first_failure_ = replays[i]->first_failure();
      if (log != nullptr) log->add(jobs[i], replays[i]->record());
    }
  }
  Evidence evidence{results};
  if (instruments) instruments->finish(evidence);
  if (evidence.wrong_reads != 0)
    fail(FF_INTERNAL, "{} reads of flooders or probes were wrong", evidence.wrong_reads);
  evidence.wrong_reads = results.total(&JobResult::wrong_reads);
  return evidence;
}

void Benchmark::heal() {
  if (!scenario_.faults.empty()) FaultPlan(cluster_, {}).heal();
}

Benchmark::Replays Benchmark::attach(std::span<const JobSpec> jobs, const ReplaySetup& common,
                                     std::map<std::string, Barrier>& barriers) {
  heal();
  std::vector<ReplaySetup> setups(jobs.size(), common);
  for (std::size_t i = 0; i < jobs.size(); ++i) {
    setups[i].credential = guests_[jobs[i].tenant].credential;
    if (!jobs[i].barrier.empty()) setups[i].barrier = &barriers[jobs[i].barrier];
  }
  Replays replays(jobs.size());
  parallel_for(jobs.size(), kSetupThreads, [&](std::size_t i) {
    throw_if_interrupted();
    if (jobs[i].rows) {
      replays[i] = std::make_unique<RowReplay>(scenario_, jobs[i], setups[i]);
    } else {
      replays[i] = std::make_unique<TraceReplay>(scenario_, jobs[i], setups[i]);
    }
  });
  return replays;
}

// Returns the time from the common start until the last job ended.
Nanos Benchmark::replay(const Replays& replays, Progress& progress, std::uint64_t steps_before) {
  constexpr Nanos kThreadStartNs = 20 * kMillisecond;
  constexpr std::chrono::milliseconds kTick(5);
  const Nanos start_ns = clock_now() + kThreadStartNs;
  std::vector<std::vector<JobReplay*>> shares(threads_);
  std::size_t traces = 0;
  for (const auto& job : replays) {
    job->start(start_ns, stop_after_ns_ == 0 ? kNever : start_ns + stop_after_ns_);
    (job->spec().rows ? shares.emplace_back() : shares[traces++ % threads_]).push_back(job.get());
  }
  std::erase(shares, std::vector<JobReplay*>());

  std::atomic<bool> stop = false;
  Nanos end_ns = 0;
  const bool is_slowed = scenario_.cluster.slowdown >= kMuchSlower;
  std::future<void> running = std::async(std::launch::async, [&] {
    parallel_for(shares.size(), shares.size(), [&](std::size_t i) {
      // Woken onto a daemon's core, it would stall reads for longer than a p99 can hide.
      OwnCore core;
      core.want(!probes_.empty() && cluster_.config().agent_cpu.spin);
      try {
        drive(shares[i], stop, is_slowed && !cluster_.config().agent_cpu.spin);
      } catch (...) {
        stop = true;
        throw;
      }
    });
    end_ns = clock_now();
  });
  try {
    FaultPlan faults(cluster_, scenario_.faults);
    do {
      throw_if_interrupted();
      faults.advance(clock_now() - start_ns);
      std::uint64_t steps = steps_before;
      for (const auto& job : replays) steps += job->steps_done();
      progress.report(steps);
    } while (running.wait_for(kTick) == std::future_status::timeout);
  } catch (...) {
    stop = true;
    throw;
  }
  running.get();
  return std::max<Nanos>(end_ns - start_ns, 0);
}

}  // namespace ff
