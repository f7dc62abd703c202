#include <nlohmann/json.hpp>

#include "base/parallel.h"
#include "bench/progress.h"
#include "lab/scenario_options.h"
#include "report/comparison.h"
#include "report/output.h"
#include "sim/replay/figures.h"

namespace ff {
namespace {

// Fewer hosts than this give a thread too little to do between two waits for the others.
constexpr std::size_t kHostsPerThread = 16;

struct SimArguments {
  ScenarioArguments common;
  sim::SimulationOptions options{.threads = 0};
  bool unprotected = false;
};

sim::Outcomes run_once(const Scenario& scenario, sim::SimulationOptions options,
                       std::string_view policy) {
  options.policy = find_policy(policy);
  Progress progress(fmt::format("prefetch {}", policy), count_steps(scenario));
  options.progress = [&](std::uint64_t done) { progress.report(done); };
  return sim::simulate(scenario, options);
}

void write_page(const std::filesystem::path& file, const sim::Outcomes& run,
                const std::vector<Table>& tables, const std::vector<Promise>& promises) {
  HtmlReport page = report_runs({&run.results, 1});
  LinePlot plot{
      "Blocks fetched over the network", "simulated seconds", "million blocks/s", {{"all jobs"}}};
  Nanos at = 0;
  for (const double rate : run.cluster.blocks_per_second) {
    plot.series[0].points.emplace_back(to_seconds(at += sim::ClusterFigures::kBinNs), rate / 1e6);
  }
  page.plot(plot);
  for (const Table& table : tables) page.table(table);
  add_verdicts(promises, page);
  if (promises.empty() && run.lost_writes != 0) {
    page.alert(fmt::format("A promise was broken: {} blocks were lost", run.lost_writes));
  }
  page.write(file);
}

void run_sim(SimArguments arguments) {
  const ScenarioArguments& common = arguments.common;
  const Scenario scenario = common.load();
  sim::SimulationOptions& options = arguments.options;
  options.seed = common.overrides.seed;
  options.protect = !arguments.unprotected;
  if (options.threads == 0) {
    const std::size_t hosts = scenario.cluster.servers + scenario.cluster.nodes;
    options.threads = std::clamp<std::size_t>(hosts / kHostsPerThread, 1, usable_cores());
  }

  const sim::Outcomes run = run_once(scenario, options, common.prefetch);
  std::vector<Table> tables{sim::cluster_table(run.cluster)};
  std::vector<LatencyRatio> ratios;
  std::vector<Promise> promises;
  if (options.probes) {
    ratios = latency_ratios(run, run_once(scenario, options, "off"));
    promises = judge(run, ratios, !scenario.faults.empty());
    tables.push_back(ratios_table(ratios));
    if (options.charges_work) tables.push_back(sim::slow_reads_table(run, ratios));
  }
  fmt::print("{}", format_results(run.results));
  for (const Table& table : tables) fmt::print("\n{}", format_table(table));
  if (!promises.empty()) fmt::print("\n{}", format_table(promises_table(promises)));
  if (!common.json.empty()) write_json(common.json, sim::to_json(run, ratios));
  if (!common.html.empty()) write_page(common.html, run, tables, promises);

  if (run.wrong_reads + run.lost_writes != 0) {
    fail(FF_INTERNAL, "{} reads were wrong, and {} blocks were lost", run.wrong_reads,
         run.lost_writes);
  }
  require_held(promises);
}

void add_sim(CLI::App& app) {
  const auto arguments = std::make_shared<SimArguments>();
  CLI::App& command = *app.add_subcommand(
      "sim", "Replay a scenario's jobs on a simulated cluster, checking every read");
  add_scenario_options(command, arguments->common);
  command.add_flag("--promises", arguments->options.probes,
                   "Also run with prefetching off, and judge all five promises");
  command.add_flag("--unprotected", arguments->unprotected,
                   "First come, first served, with no admission control");
  command.add_flag("!--free-work", arguments->options.charges_work,
                   "Let the daemons' work take no time, to see what the links alone allow");
  command
      .add_option("--threads", arguments->options.threads,
                  "Changes the speed, never the results (default: by the cores)")
      ->check(CLI::Range(1, 256));
  command.callback([arguments] { run_sim(*arguments); });
}

const Command kSim(add_sim);

}  // namespace
}  // namespace ff
