#include <nlohmann/json.hpp>

#include "base/interrupt.h"
#include "bench/benchmark.h"
#include "lab/scenario_options.h"
#include "report/comparison.h"
#include "report/output.h"

namespace ff {
namespace {

struct BenchArguments : ScenarioArguments {
  std::vector<std::string> compare;
  std::size_t repeats = 1;
  std::filesystem::path record;
  bool promises = false;
  BenchmarkOptions options;
};

// Policies alternate, so that a slow spell of the machine falls on them all.
std::vector<PrefetchPolicy> plan_runs(const BenchArguments& arguments) {
  std::vector<PrefetchPolicy> plan;
  for (std::size_t i = 0; i < arguments.repeats; ++i) {
    if (arguments.promises) plan.push_back(find_policy("off"));
    if (arguments.compare.empty()) plan.push_back(find_policy(arguments.prefetch));
    for (const std::string& name : arguments.compare) plan.push_back(find_policy(name));
  }
  return plan;
}

void report(const BenchArguments& arguments, const std::vector<Results>& runs,
            const std::vector<Promise>& verdicts = {}) {
  fmt::print("{}",
             runs.size() == 1 ? format_results(runs.front()) : '\n' + format_comparison(runs));
  if (!arguments.json.empty()) {
    nlohmann::ordered_json all;
    for (const Results& run : runs) all["runs"].push_back(to_json(run));
    write_json(arguments.json, runs.size() == 1 ? all["runs"].front() : all);
  }
  if (arguments.html.empty()) return;
  HtmlReport page = report_runs(runs);
  add_verdicts(verdicts, page);
  page.write(arguments.html);
}

// A fault moves shards for good, so each run of a scenario that has one gets a new cluster.
class Clusters {
 public:
  Clusters(const Scenario& scenario, const BenchmarkOptions& options)
      : scenario_(scenario), options_(options) {}

  Benchmark& for_next_run() {
    if (benchmark_ && scenario_.faults.empty()) return *benchmark_;
    const Nanos start_ns = clock_now();
    benchmark_.emplace(scenario_, options_);
    fmt::print(stderr, "started and loaded the cluster in {:.1f} s\n",
               to_seconds(clock_now() - start_ns));
    return *benchmark_;
  }

 private:
  const Scenario& scenario_;
  const BenchmarkOptions& options_;
  std::optional<Benchmark> benchmark_;
};

// The plan is pairs of runs, each with prefetching off and then on.
void judge_runs(const BenchArguments& arguments, const Scenario& scenario, Clusters& clusters,
                const std::vector<PrefetchPolicy>& plan) {
  std::vector<Results> runs;
  std::vector<Promise> verdicts;
  Evidence all_off;
  Evidence all_on;
  std::array<Evidence, 2> halves;  // Of the runs without prefetching.
  // A cluster's first run is slow, and would flatter the run that it is the baseline of.
  Evidence warm_up;
  if (scenario.faults.empty()) warm_up = clusters.for_next_run().examine(plan[1]);
  for (std::size_t i = 0; i < plan.size(); i += 2) {
    const Evidence off = clusters.for_next_run().examine(plan[i]);
    Evidence on = clusters.for_next_run().examine(plan[i + 1]);
    on.wrong_reads += off.wrong_reads + std::exchange(warm_up.wrong_reads, 0);
    on.lost_writes += off.lost_writes + std::exchange(warm_up.lost_writes, 0);
    const std::vector<LatencyRatio> ratios = latency_ratios(on, off);
    const std::vector<Promise> promises = judge(on, ratios, !scenario.faults.empty());
    fmt::print("{}\n{}\n\n{}\n{}\n", summarize(off.results), summarize(on.results),
               format_table(ratios_table(ratios)), format_table(promises_table(promises)));
    std::fflush(stdout);
    runs.insert(runs.end(), {off.results, on.results});
    verdicts.insert(verdicts.end(), promises.begin(), promises.end());
    all_off.add_waits(off);
    all_on.add_waits(on);
    if (i / 2 < arguments.repeats / 2 * 2) halves[i / 2 % 2].add_waits(off);
  }
  if (arguments.repeats > 1) {
    fmt::print("All runs together. The control is off against off.\n{}",
               format_table(ratios_table(latency_ratios(all_on, all_off),
                                         latency_ratios(halves[1], halves[0]))));
  }
  report(arguments, runs, verdicts);
  require_held(verdicts);
}

void run_bench(BenchArguments& arguments) {
  const std::vector<PrefetchPolicy> plan = plan_runs(arguments);
  Scenario scenario = arguments.load();
  if (arguments.promises) arguments.options.probes = add_probes(scenario);
  if (!arguments.record.empty()) std::filesystem::create_directories(arguments.record);

  catch_interrupts();
  arguments.options.runs = plan.size() + (arguments.promises ? 1 : 0);
  Clusters clusters(scenario, arguments.options);
  if (arguments.promises) return judge_runs(arguments, scenario, clusters, plan);
  std::vector<Results> runs;
  std::optional<std::string> failure;
  for (const PrefetchPolicy& policy : plan) {
    Benchmark& benchmark = clusters.for_next_run();
    const Results& run = runs.emplace_back(benchmark.run(policy, arguments.record));
    if (plan.size() > 1) fmt::print("{}\n", summarize(run));
    std::fflush(stdout);
    // A fault may make an access fail, but never makes one wrong.
    const bool failed = run.total(&JobResult::wrong_reads) > 0 ||
                        (run.total(&JobResult::errors) > 0 && scenario.faults.empty());
    if (failed && !failure) failure = benchmark.first_failure();
  }
  report(arguments, runs);
  if (failure) fail(FF_INTERNAL, "accesses failed or were wrong. First: {}", *failure);
}

void add_bench(CLI::App& app) {
  const auto arguments = std::make_shared<BenchArguments>();
  CLI::App& command = *app.add_subcommand(
      "bench", "Replay a scenario's jobs on a fresh cluster on this machine, checking every read");
  add_scenario_options(command, *arguments);
  auto* compare = command
                      .add_option("--compare", arguments->compare,
                                  "Policies to run in turn, such as off,leap,auto")
                      ->delimiter(',')
                      ->allow_extra_args(false)
                      ->excludes("--prefetch");
  auto* repeats = command.add_option("--repeats", arguments->repeats, "Runs of each policy")
                      ->check(CLI::Range(1, 1000));
  auto* promises = command
                       .add_flag("--promises", arguments->promises,
                                 "Also run with prefetching off, and judge all five promises")
                       ->excludes(compare);
  command
      .add_option("--record", arguments->record,
                  "Keep every operation, and the links' bytes, in this folder")
      ->excludes(compare, repeats, promises);
  command.add_option("--at-once", arguments->options.at_once, "Run the jobs this many at a time")
      ->check(CLI::Range(1, 1 << 20));
  command
      .add_option("--threads", arguments->options.threads,
                  "Threads for the jobs (default: by the cores)")
      ->check(CLI::Range(1, 4096));
  command
      .add_option_function<double>(
          "--stop-after",
          [arguments](double seconds) {
            arguments->options.stop_after_ns = std::llround(seconds * kSecond);
          },
          "End the jobs after this many seconds, to measure a sustained rate")
      ->check(CLI::Range(0.001, 1e6));
  command.callback([arguments] { run_bench(*arguments); });
}

const Command kBench(add_bench);

}  // namespace
}  // namespace ff
