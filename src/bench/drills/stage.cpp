#include "bench/drills/stage.h"

#include <fstream>

#include "base/clock.h"
#include "base/interrupt.h"
#include "base/own_core.h"
#include "base/parallel.h"
#include "bench/access_log.h"
#include "bench/drills/evidence.h"
#include "bench/loader.h"

namespace ff {
namespace {

// 1.3% of the link, and few enough that 64 outstanding reads cover a wait of 6 ms.
constexpr double kProbeRate = 10'000;
constexpr std::uint64_t kProbeCacheBlocks = 64;
constexpr std::size_t kProbeLogBytes = 32 << 20;  // A minute of its reads.
constexpr std::size_t kSetUpThreads = 16;

// With fewer cores than this, threads sleep and take tens of microseconds to wake, so the link is
// slowed until that is small beside its delay.
constexpr std::size_t kCoresToSpin = 14;
constexpr Nanos kSleepingSlowdown = 20;
constexpr Nanos kTwoCoreSlowdown = 50;

// For how long a hypervisor has kept this machine's cores waiting, all added up.
double withheld_seconds() {
  constexpr int kFieldsBeforeSteal = 8;
  std::ifstream totals("/proc/stat");
  for (int i = 0; i < kFieldsBeforeSteal; ++i) totals.ignore(32, ' ') >> std::ws;
  double ticks = 0;
  totals >> ticks;
  return ticks / static_cast<double>(sysconf(_SC_CLK_TCK));
}

// How many full-rate links this machine can fill with actors of one kind.
template <typename Kind>
double trial(const StagePlan& plan, std::uint64_t cache_blocks) {
  // The narrowest place is a single server, or else a single node.
  Stage stage({.slowdown = 1}, {.servers = plan.nodes == 1 ? plan.servers : 1,
                                .nodes = plan.nodes,
                                .threads = plan.threads,
                                .regions = {{"trial", 32768, true}},
                                .gbps = 2 * kFullGbps});
  const Guest tenant = stage.add_tenant("trial");
  for (std::size_t job = 0; job < plan.loaded_nodes * plan.trial_jobs; ++job) {
    stage.add<Kind>(tenant, {job % plan.loaded_nodes, job % plan.threads, cache_blocks})
        .set_rate(kFlatOut);
  }
  stage.start();
  sleep_ns(200 * kMillisecond);
  const Nanos from = clock_now();
  sleep_ns(400 * kMillisecond);
  const Period period{from, clock_now()};
  stage.stop();
  return std::max(stage.gbps_of_all_servers({period}) / kFullGbps, 0.03);
}

// The promises are about a full link, so one that the machine can't fill proves nothing.
Nanos choose_slowdown(const StagePlan& plan) {
  if (usable_cores() < kCoresToSpin)
    return usable_cores() >= 6 ? kSleepingSlowdown : kTwoCoreSlowdown;
  double filled = trial<Prefetcher>(plan, 4096) / plan.prefetch_links;
  if (plan.demand_links > 0) {
    filled = std::min(filled, trial<Probe>(plan, kProbeCacheBlocks) / plan.demand_links);
  }
  constexpr double kHeadroom = 1.25;
  return filled >= 1 ? 1 : static_cast<Nanos>(std::ceil(kHeadroom / filled));
}

LocalOptions cluster_options(const DrillOptions& options, const StagePlan& plan, Nanos slowdown) {
  LocalOptions local{.servers = plan.servers,
                     .nodes = plan.nodes,
                     .link = {plan.gbps / static_cast<double>(slowdown), !options.unprotected},
                     .emulate = true,
                     .delay_ns = static_cast<Nanos>(options.delay_us * kMicrosecond) * slowdown,
                     .jitter_ns = static_cast<Nanos>(options.jitter_us * kMicrosecond) * slowdown,
                     .job_threads = plan.threads + 1};
  if (slowdown >= kSleepingSlowdown) {
    local.server_cpu = local.agent_cpu = {.bulk_threads = 0, .spin = false};
  } else if (usable_cores() >= 20) {
    // A node that takes in the whole link needs threads for that.
    local.agent_cpu = {.bulk_threads = plan.nodes == 1 ? 2 : 0};
    // By default each agent would take threads as if it had the machine to itself.
    if (plan.nodes > 1) local.agent_cpu->partitions = 1;
    // Two bulk threads fill 80% of 25 Gb/s towards many nodes.
    if (usable_cores() >= 12 + 8 * plan.servers) local.server_cpu = {.bulk_threads = 3};
    if (usable_cores() >= 20 + 5 * plan.servers) local.server_cpu = kFullRateServer;
  }
  return local;
}

}  // namespace

std::size_t nodes_for_machine() {
  constexpr std::size_t kOtherCores = 10;
  return (std::clamp<std::size_t>(usable_cores(), 16, 24) - kOtherCores) / 2;
}

Stage::Stage(const DrillOptions& options, const StagePlan& plan)
    : options_(options),
      slowdown_(options.slowdown != 0 ? options.slowdown : choose_slowdown(plan)),
      sleeping_threads_(plan.sleeping_threads),
      cluster_(cluster_options(options, plan, slowdown_)),
      regions_(plan.regions),
      thread_groups_(plan.threads),
      failures_(plan.threads) {
  // A slower link needs less data to stay busy. Runs of up to 1024 blocks never cross the end.
  for (RegionSpec& region : regions_)
    region.blocks = std::max<std::uint64_t>(region.blocks / slowdown_ / 1024, 8) * 1024;
  load_regions(cluster_, regions_);
}

bool Stage::is_sleeping() const { return slowdown_ >= kSleepingSlowdown; }

double Stage::gbps_of_all_servers(const Periods& periods) const {
  double gbps = 0;
  for (const Timeline& link : record_.servers) gbps += traffic_in(link, periods).all;
  return gbps;
}

double Stage::link_blocks_per_second() const { return gbps() * 1e9 / 8 / kBlockBytes; }

std::vector<Guest> Stage::add_tenants(const std::string& prefix,
                                      const std::vector<double>& weights) {
  std::vector<Guest> added(weights.size());
  parallel_for(added.size(), kSetUpThreads, [&](std::size_t i) {
    added[i] = enrol(fmt::format("{}-{}", prefix, i), weights[i]);
  });
  guests_.insert(guests_.end(), added.begin(), added.end());
  return added;
}

Guest Stage::add_tenant(const std::string& name) { return guests_.emplace_back(enrol(name, 1)); }

Guest Stage::enrol(const std::string& name, double weight) {
  throw_if_interrupted();
  const std::string credential = add_guest(cluster_, name, weight);
  return {name, weight, credential, tenant_id(cluster_, credential)};
}

ReaderSpec Stage::spec_for(const Guest& tenant, const Seat& place) {
  const std::size_t earlier = jobs_of_[tenant.id]++;
  const std::uint64_t blocks = regions_.at(place.region).blocks;
  return {.name = earlier == 0 ? tenant.name : fmt::format("{}.{}", tenant.name, earlier),
          .directory = cluster_.directory(),
          .credential = tenant.credential,
          .node = static_cast<NodeId>(place.node),
          .cache_blocks = std::min(place.cache_blocks, blocks / 2),
          .region = place.region,
          .blocks = static_cast<std::uint32_t>(blocks),
          .log_hits = !options_.record.empty(),
          .log_bytes = place.is_probe ? kProbeLogBytes : kBlockBytes};
}

void Stage::seat(const Cast& cast,
                 const std::function<std::unique_ptr<Actor>(std::size_t, ReaderSpec)>& make) {
  std::vector<ReaderSpec> specs;
  for (const auto& [tenant, place] : cast) specs.push_back(spec_for(tenant, place));
  ThreadGroup actors(cast.size());
  parallel_for(cast.size(), kSetUpThreads, [&](std::size_t i) {
    throw_if_interrupted();
    actors[i] = make(i, std::move(specs[i]));
  });
  for (std::size_t i = 0; i < cast.size(); ++i) {
    thread_groups_.at(cast[i].second.thread).push_back(std::move(actors[i]));
  }
}

Probe& Stage::add_probe(const std::string& name, std::size_t node, double weight) {
  auto& probe = add<Probe>(guests_.emplace_back(enrol(name, weight)),
                           {node, kProbeThread, kProbeCacheBlocks, 0, true});
  // On a slow link it takes a larger part, to have enough reads for a p99.
  probe.set_rate(std::min(kProbeRate, 3 * scaled(kProbeRate)));
  probes_.push_back(&probe.reader());
  return probe;
}

void Stage::start() {
  start_link_record(cluster_);
  started_at_ = clock_now();
  withheld_s_ = -withheld_seconds();
  const std::size_t threads =
      is_sleeping() ? std::min(thread_groups_.size(), sleeping_threads_) : thread_groups_.size();
  for (std::size_t thread_group = threads; thread_group < thread_groups_.size(); ++thread_group) {
    std::ranges::move(std::exchange(thread_groups_[thread_group], {}),
                      std::back_inserter(thread_groups_[threads - 1]));
  }
  for (std::size_t thread_group = 0; thread_group < threads; ++thread_group) {
    threads_.emplace_back([this, thread_group](const std::stop_token& stop) {
      try {
        work(thread_groups_[thread_group], stop);
      } catch (...) {
        failures_[thread_group] = std::current_exception();
      }
    });
  }
}

void Stage::work(const ThreadGroup& thread_group, const std::stop_token& stop) const {
  pthread_setname_np(pthread_self(), "ff-actors");
  OwnCore core;
  core.want(!is_sleeping());
  while (!stop.stop_requested()) {
    for (const auto& actor : thread_group) actor->step(clock_now());
    if (is_sleeping()) std::this_thread::sleep_for(std::chrono::microseconds(slowdown_));
  }
  // A read that never ends must reach the log, as an error.
  for (const auto& actor : thread_group) {
    while (actor->reader().poll() > 0) std::this_thread::yield();
  }
}

void Stage::stop() {
  for (std::jthread& thread : threads_) thread.request_stop();
  threads_.clear();
  withheld_s_ += withheld_seconds();
  for (const std::exception_ptr& failure : failures_) {
    if (failure) std::rethrow_exception(failure);
  }
  record_ = end_link_record(cluster_);
}

std::vector<const Reader*> Stage::readers() const {
  std::vector<const Reader*> all;
  for (const ThreadGroup& thread_group : thread_groups_) {
    for (const auto& actor : thread_group) all.push_back(&actor->reader());
  }
  return all;
}

CaseResult Stage::result() const {
  if (!options_.record.empty()) write_record();
  const auto count = [&](AccessOutcome outcome) {
    double total = 0;
    for (const Reader* reader : readers()) {
      total +=
          static_cast<double>(std::ranges::count(reader->log(), outcome, &RecordedAccess::outcome));
    }
    return total;
  };
  const ClusterConfig& config = cluster_.config();
  CaseResult result;
  result.conditions = fmt::format(
      "Real processes {} on {} cores: servers {}, nodes {}, {:g} Gb/s, {:g} us each way, {:g} us "
      "of jitter.",
      slowdown_ == 1 ? "at full rate" : fmt::format("slowed {} times", slowdown_), usable_cores(),
      config.servers.size(), config.nodes.size(), gbps(),
      static_cast<double>(config.delay_ns) / kMicrosecond,
      static_cast<double>(config.jitter_ns) / kMicrosecond);
  double lost = 0;
  for (const Reader* reader : readers()) lost += static_cast<double>(reader->lost());
  result.figures = {{"link_gbps", gbps(), Better::kHigher, {}, kFullGbps},
                    {"wrong_reads", count(AccessOutcome::kWrong), Better::kLower, 0},
                    {"lost_writes", lost, Better::kLower, 0},
                    {"errors", count(AccessOutcome::kError), Better::kLower, 0}};
  const Timeline& link = record_.servers[0];
  result.figures.push_back(
      {"cores_withheld", withheld_s_ / to_seconds(link.back().at - started_at_)});
  result.plots.push_back(traffic_plot("The link of server 0", link, started_at_));
  if (!probes_.empty()) {
    const Nanos bin_ns = (is_sleeping() ? 250 : 50) * kMillisecond;
    result.plots.push_back(p99_plot(probes_, {started_at_, link.back().at}, bin_ns));
  }
  return result;
}

void Stage::write_record() const {
  write_link_record(record_, guests_, started_at_, options_.record);
  AccessLog log(options_.record, {.regions = regions_});
  for (const Reader* reader : readers()) {
    std::vector<RecordedAccess> accesses(reader->log().begin(), reader->log().end());
    for (RecordedAccess& access : accesses) {
      access.start_ns -= started_at_;
      access.end_ns -= started_at_;
    }
    log.add({.name = reader->spec().name}, accesses);
  }
}

void sleep_ns(Nanos period) {
  std::this_thread::sleep_for(std::chrono::nanoseconds(period));
  throw_if_interrupted();
}

}  // namespace ff
