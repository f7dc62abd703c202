#include "sim/replay/simulation.h"

#include "sim/replay/costs.h"
#include "sim/replay/data.h"
#include "sim/replay/instruments.h"
#include "sim/replay/table_program.h"
#include "sim/replay/trace_program.h"
#include "sim/replay/watch.h"

namespace ff::sim {
namespace {

// Faults begin, and barriers open, on a tick.
constexpr Nanos kTickNs = kMillisecond;
constexpr Nanos kShareSampleNs = 5 * kMillisecond;
constexpr Nanos kTimeoutNs = 10 * kSecond;
constexpr std::uint64_t kMaxSimulatedBlocks = std::uint64_t{1} << 28;

Nanos slowdown_of(const Scenario& scenario) { return std::llround(scenario.cluster.slowdown); }

ClusterOptions cluster_options(const Scenario& scenario, const SimulationOptions& options) {
  std::uint64_t blocks = 0;
  for (const RegionSpec& region : scenario.regions) blocks += region.blocks;
  for (const JobSpec& job : scenario.jobs) blocks += job.cache_blocks;
  if (blocks > kMaxSimulatedBlocks) {
    fail(FF_LIMIT, "the regions and caches have {} blocks, and the simulator takes {} at most",
         blocks, kMaxSimulatedBlocks);
  }
  std::set<RegionId> tables;
  for (RegionId id = 1; id <= scenario.regions.size(); ++id) {
    if (scenario.regions[id - 1].row_bytes != 0) tables.insert(id);
  }
  const ClusterSpec& spec = scenario.cluster;
  return {.world = {.seed = options.seed,
                    .delay_ns = std::llround(spec.delay_us * kMicrosecond) + kStackNs,
                    .jitter_ns = kStackJitterNs,
                    .tailed_jitter_ns = std::llround(spec.jitter_us * kMicrosecond),
                    .threads = options.threads},
          .servers = spec.servers,
          .nodes = spec.nodes,
          .capacity_blocks = 2 * blocks + kExtentBlocks,
          .racks = spec.racks,
          .timing = Timing{}.slowed(slowdown_of(scenario)),
          .link = {.gbps = spec.link_gbps, .protect = options.protect},
          .server_costs = options.charges_work ? kServerCosts : DaemonCosts{},
          .agent_costs = options.charges_work ? kAgentCosts : DaemonCosts{},
          .worker_counts = options.charges_work ? kAgentWorkerCounts : WorkerCounts{},
          .whole_regions = std::move(tables)};
}

class Simulation {
 public:
  Simulation(const Scenario& scenario, const std::vector<ProbeSpec>& probes,
             const SimulationOptions& options)
      : scenario_(scenario),
        options_(options),
        cluster_(cluster_options(scenario, options)),
        setting_{scenario, load_regions(cluster_, scenario.regions),
                 ReadChecker(scenario.regions, count_writes(scenario)),
                 kTimeoutNs * slowdown_of(scenario)},
        occupants_(cluster_.nodes.size()) {
    cluster_.control.edit([&](ClusterMap& next) {
      for (std::size_t i = 0; i < scenario.tenants.size(); ++i) {
        if (scenario.tenants[i].weight != 1)
          next.weights.push_back({tenant_id(i), scenario.tenants[i].weight});
      }
    });
    for (const JobSpec& job : scenario.jobs) {
      if (job.rows) {
        place<TableProgram>(jobs_, job.node, job, options.policy);
        continue;
      }
      auto& program = place<TraceProgram>(jobs_, job.node, job, options.policy);
      if (!job.barrier.empty()) barriers_[job.barrier].push_back(&program);
    }
    if (has_flooders(options.policy)) add_flooders();
    for (const ProbeSpec& probe : probes) {
      place<Probe>(probes_, probe.node, probe.tenant, probe.region, probe.period_ns);
      probe_names_.push_back(scenario.tenants[probe.tenant].name);
    }
  }

  Outcomes run() {
    World& world = cluster_.world;
    world.run_until(world.now() + cluster_.options.timing.heartbeat_ns);  // Links and leases.
    started_ = world.now();
    for (const auto& job : jobs_) job->start(started_);
    Nanos staggered = started_;
    for (const auto& flooder : flooders_)
      flooder->start(staggered += cluster_.options.world.delay_ns);
    for (const auto& probe : probes_) probe->start(started_);
    plan_faults();

    ClusterWatch watch(cluster_);
    while (!std::ranges::all_of(jobs_, &JobProgram::has_finished)) {
      for (; !faults_.empty() && faults_.begin()->first <= world.now();
           faults_.erase(faults_.begin())) {
        faults_.begin()->second();
      }
      world.run_until(world.now() + kTickNs);
      open_barriers();
      sample(watch);
    }
    Outcomes outcomes = collect(watch.figures());
    cluster_.on_map = nullptr;
    return outcomes;
  }

 private:
  template <typename Kind, typename Base, typename... Arguments>
  Kind& place(std::vector<std::unique_ptr<Base>>& programs, NodeId node, Arguments&&... arguments) {
    auto made = std::make_unique<Kind>(setting_, cluster_.nodes[node],
                                       std::forward<Arguments>(arguments)...);
    Kind& program = *made;
    programs.push_back(std::move(made));
    occupants_[node].add(program);
    cluster_.nodes[node].host().occupy(occupants_[node]);
    return program;
  }

  void add_flooders() {
    for (const FlooderSpec& flooder : scenario_.flooders) {
      if (scenario_.regions[flooder.region].row_bytes != 0) {
        place<RowFlooder>(flooders_, flooder.node, flooder);
      } else {
        place<BlockFlooder>(flooders_, flooder.node, flooder);
      }
    }
    for (auto& [server, contenders] : rival_contenders(scenario_, tenant_id)) {
      shares_.emplace_back(cluster_, server, std::move(contenders));
    }
  }

  void plan_faults() {
    for (const FaultSpec& fault : scenario_.faults) {
      ServerHost& server = cluster_.servers[fault.server];
      const bool kills = fault.kind == FaultSpec::Kind::kKill;
      faults_.emplace(started_ + fault.at_ns, [&server, kills] {
        if (server.server() != nullptr) kills ? server.stop(true) : server.host().set_paused(true);
      });
      if (fault.duration_ns == kNever) continue;
      faults_.emplace(started_ + fault.at_ns + fault.duration_ns, [&server, kills] {
        if (kills && server.server() == nullptr) server.start(nullptr);
        if (!kills) server.host().set_paused(false);
      });
    }
  }

  void open_barriers() {
    const auto has_come = [](const TraceProgram* job) {
      return job->is_at_barrier() || job->has_finished();
    };
    for (const auto& [name, members] : barriers_) {
      if (!std::ranges::all_of(members, has_come)) continue;
      for (TraceProgram* job : members) {
        if (job->is_at_barrier()) job->pass_barrier();
      }
    }
  }

  void sample(ClusterWatch& watch) {
    std::uint64_t fetched_blocks = 0;
    std::uint64_t used_blocks = 0;
    std::uint64_t steps = 0;
    for (const auto& job : jobs_) {
      const FetchStats& stats = job->stats();
      fetched_blocks += stats.fetched_blocks;
      used_blocks += stats.fetched_blocks - stats.prefetched_blocks + stats.used_prefetches;
      steps += job->steps_done();
    }
    if (std::ranges::none_of(jobs_, &JobProgram::has_finished)) {
      used_blocks_per_second_ =
          static_cast<double>(used_blocks) / to_seconds(cluster_.world.now() - started_);
    }
    watch.sample(fetched_blocks);
    if ((cluster_.world.now() - started_) % kShareSampleNs == 0) {
      for (ShareWatch& share : shares_) share.sample();
    }
    if (options_.progress) options_.progress(steps);
  }

  Outcomes collect(ClusterFigures figures) {
    Outcomes outcomes{{.results = {scenario_.name, std::string(options_.policy.name), true},
                       .lost_writes = count_lost_writes(cluster_, setting_)},
                      std::move(figures)};
    Results& results = outcomes.results;
    for (const auto& job : jobs_) {
      const JobResult& result = results.jobs.emplace_back(job->result());
      results.elapsed_ns = std::max(results.elapsed_ns, job->spec().start_ns + result.elapsed_ns);
      outcomes.wrong_reads += job->wrong_reads();
    }
    outcomes.cluster.mean_blocks_per_second =
        static_cast<double>(results.total(&JobResult::fetched_blocks)) /
        to_seconds(std::max<Nanos>(results.elapsed_ns, 1));
    outcomes.cluster.used_blocks_per_second = used_blocks_per_second_;
    for (std::size_t i = 0; i < probes_.size(); ++i) {
      outcomes.probes.push_back({probe_names_[i], probes_[i]->latency_ns()});
      outcomes.wrong_reads += probes_[i]->wrong_reads();
    }
    for (const auto& flooder : flooders_) {
      double& most = outcomes.cluster.flooder_blocks_per_second;
      most = std::max(most, static_cast<double>(flooder->stats().fetched_blocks) /
                                to_seconds(cluster_.world.now() - started_));
      outcomes.wrong_reads += flooder->wrong_reads();
    }
    for (const NodeHost& node : cluster_.nodes) {
      for (const auto& [reader, waits] : node.host().trips().waits()) {
        const std::string& tenant = scenario_.tenants[reader.first - tenant_id(0)].name;
        outcomes.waits[{tenant, reader.second}].merge(waits);
      }
    }
    for (const ShareWatch& share : shares_) {
      outcomes.add_shares(share.errors(started_ + kShareWarmUpNs));
    }
    return outcomes;
  }

  const Scenario& scenario_;
  const SimulationOptions& options_;
  Cluster cluster_;
  Setting setting_;
  std::vector<NodePrograms> occupants_;
  std::vector<std::unique_ptr<JobProgram>> jobs_;
  std::vector<std::unique_ptr<Flooder>> flooders_;
  std::vector<std::unique_ptr<Probe>> probes_;
  std::vector<std::string> probe_names_;
  std::map<std::string, std::vector<TraceProgram*>> barriers_;
  std::multimap<Nanos, std::function<void()>> faults_;
  std::vector<ShareWatch> shares_;
  Nanos started_ = 0;
  double used_blocks_per_second_ = 0;
};

}  // namespace

Outcomes simulate(Scenario scenario, const SimulationOptions& options) {
  const std::vector<ProbeSpec> probes =
      options.probes ? add_probes(scenario) : std::vector<ProbeSpec>{};
  return Simulation(scenario, probes, options).run();
}

}  // namespace ff::sim
