// Compares prefetch policies and eviction rules over a scenario's jobs, each alone and in virtual
// time. A development tool: its figures are simulated, and `fairfetch bench` gives the real ones.
#include <absl/strings/str_split.h>
#include <fmt/format.h>

#include <CLI/CLI.hpp>
#include <cmath>

#include "base/clock.h"
#include "base/error.h"
#include "base/parallel.h"
#include "job_model.h"
#include "predict/ensemble.h"
#include "rival_evictions.h"
#include "wait_causes.h"
#include "workload/scenario.h"

namespace ff {
namespace {

constexpr std::array<std::string_view, kSourceCount> kSourceNames = {
    "stride", "delta", "replay", "sweep", "offset", "markov", "footprint"};
constexpr std::array<std::string_view, 4> kBaselines = {"off", "leap", "leap64", "readahead"};

struct Result {
  JobTotals totals;
  double memory_share = 0;  // Of the cache's bytes.
  double cpu_ns = 0;        // For each access.
  std::array<Nanos, WaitCauses::kCount> waits_ns{};
};

// "auto", then any of "-SOURCE" to leave one out, "-due" to fetch no due blocks and "-learning" for
// fixed rules.
std::unique_ptr<Predictor> predictor_named(std::string_view name, std::size_t cache_blocks) {
  if (name == "off") return nullptr;
  if (name == "leap") return make_predictor(FF_PREFETCH_LEAP, cache_blocks);
  if (name == "leap64") return make_predictor(FF_PREFETCH_LEAP64, cache_blocks);
  if (name == "readahead") return make_predictor(FF_PREFETCH_READAHEAD, cache_blocks);
  EnsembleOptions options;
  for (const std::string& part : std::vector<std::string>(absl::StrSplit(std::string(name), '-'))) {
    const auto* source = std::ranges::find(kSourceNames, part);
    if (source != kSourceNames.end()) {
      options.left_out.set(source - kSourceNames.begin());
    } else if (part == "learning") {
      options.gate = Gate::kFixed;
    } else if (part == "due") {
      options.fetches_due_blocks = false;
    } else if (part != "auto") {
      fail(FF_INVALID, "no policy is called {}", name);
    }
  }
  return std::make_unique<Ensemble>(cache_blocks, options);
}

std::unique_ptr<Eviction> eviction_named(std::string_view name, const JobSpec& job,
                                         const std::size_t& step) {
  const std::size_t cache_blocks = job.cache_blocks;
  if (name.empty()) return make_eviction(cache_blocks, true);
  if (name == "lru") return make_eviction(cache_blocks, false);
  if (name == "s3fifo") return make_s3_fifo(cache_blocks);
  if (name == "arc") return make_arc(cache_blocks);
  if (name == "tinylfu") return make_tiny_lfu(cache_blocks);
  if (name == "belady") return make_belady(cache_blocks, *job.trace, step);
  fail(FF_INVALID, "no eviction rule is called {}", name);
}

// Times one call in 16, less the cost of reading the clock.
class TimedPredictor final : public Predictor {
 public:
  explicit TimedPredictor(Predictor* inner) : inner_(inner) {}

  void observe(const Access& access, const Conditions& conditions, const Residency& residency,
               std::vector<BlockKey>& proposals) override {
    if (mix(++calls_) % 16 != 0) return inner_->observe(access, conditions, residency, proposals);
    const Nanos first = clock_now();
    const Nanos second = clock_now();
    inner_->observe(access, conditions, residency, proposals);
    // Anything longer was the scheduler's doing.
    total_ns_ += std::clamp(clock_now() - second - (second - first), Nanos{0}, 100 * kMicrosecond);
    ++timed_;
  }
  [[nodiscard]] std::size_t memory_bytes() const override { return inner_->memory_bytes(); }
  [[nodiscard]] bool wants_due_blocks() const override { return inner_->wants_due_blocks(); }
  [[nodiscard]] double mean_ns() const { return static_cast<double>(total_ns_) / timed_; }

 private:
  Predictor* inner_;
  std::uint64_t calls_ = 0;
  Nanos total_ns_ = 0;
  double timed_ = 0;
};

Result run(const Scenario& scenario, const JobSpec& job, const std::string& policy,
           const Latencies& latencies, bool find_causes) {
  const std::pair<std::string, std::string> names = absl::StrSplit(policy, '/');
  const auto predictor = predictor_named(names.first, job.cache_blocks);
  std::size_t index = 0;
  const auto eviction = eviction_named(names.second, job, index);
  WaitCauses causes;
  TimedPredictor timed(predictor.get());
  JobModel model(job.cache_blocks, predictor ? &timed : nullptr, *eviction, latencies);
  for (; index < job.trace->size(); ++index) {
    const Step& step = (*job.trace)[index];
    model.think(step.think_ns);
    if (!step.is_access()) continue;
    const Nanos stall_ns = model.totals().stall_ns;
    const Outcome outcome = model.access(
        {.key = step.key(),
         .region_blocks = static_cast<std::uint32_t>(scenario.regions[step.region].blocks),
         .stream = step.stream,
         .write = step.op == Op::kWrite});
    if (find_causes) causes.note(step.key(), outcome, model.totals().stall_ns - stall_ns);
  }
  if (!predictor) return {.totals = model.totals(), .waits_ns = causes.waits_ns()};
  const auto cache_bytes = static_cast<double>(job.cache_blocks * kBlockBytes);
  return {model.totals(), static_cast<double>(timed.memory_bytes()) / cache_bytes, timed.mean_ns(),
          causes.waits_ns()};
}

template <typename Count>
double ratio(Count count, Count base) {
  return static_cast<double>(count) / static_cast<double>(std::max<Count>(base, 1));
}

// Prints one row of ratios for each job, and then their geometric means.
class Table {
 public:
  explicit Table(const std::vector<std::string>& columns) : logs_(columns.size()) {
    fmt::print("{:18}", "");
    for (const std::string& column : columns) {
      widths_.push_back(std::max<std::size_t>(column.size(), 6));
      fmt::print(" {:>6}", column);
    }
    fmt::print("\n");
  }

  void row(std::string_view name, const std::vector<double>& ratios, std::string_view note = "") {
    fmt::print("{:18}", name);
    for (std::size_t i = 0; i < ratios.size(); ++i) {
      fmt::print(" {:{}.3f}", ratios[i], widths_[i]);
      logs_[i] += std::log(ratios[i]);
    }
    fmt::print("{}\n", note);
    ++rows_;
  }

  void finish() {
    std::vector<double> means;
    means.reserve(logs_.size());
    for (const double log : logs_) means.push_back(std::exp(log / rows_));
    row("geometric mean", means);
  }

 private:
  std::vector<std::size_t> widths_;
  std::vector<double> logs_;
  double rows_ = 0;
};

// Each job's results are those of kBaselines, then that of the policy.
void print_against_baselines(const Scenario& scenario, const std::vector<Result>& results) {
  Table table({"t/off", "t/leap", "t/best", "s/leap", "s/best", "traffic"});
  for (std::size_t j = 0; j < scenario.jobs.size(); ++j) {
    const auto all = std::span(results).subspan(j * (kBaselines.size() + 1), kBaselines.size() + 1);
    const JobTotals& own = all.back().totals;
    const JobTotals& off = all[0].totals;
    const JobTotals& leap = all[1].totals;
    const auto time_of = [](const Result& result) { return result.totals.time_ns; };
    const JobTotals best = std::ranges::min(all.first(kBaselines.size()), {}, time_of).totals;
    table.row(
        scenario.jobs[j].name,
        {ratio(own.time_ns, off.time_ns), ratio(own.time_ns, leap.time_ns),
         ratio(own.time_ns, best.time_ns), ratio(own.stall_ns, leap.stall_ns),
         ratio(own.stall_ns, best.stall_ns), ratio(own.fetched(), off.fetched())},
        fmt::format("  {:4} ms miss {:6}/{:<6} late {:5} used {:.2f} {:4.0f} ns {:.1f}% memory",
                    own.time_ns / kMillisecond, own.misses, off.misses, own.late,
                    ratio(own.used, own.prefetched), all.back().cpu_ns,
                    100 * all.back().memory_share));
  }
  table.finish();
}

// Job time and traffic under each policy, over those of the first.
void print_against_first(const Scenario& scenario, const std::vector<std::string>& policies,
                         const std::vector<Result>& results) {
  std::vector<std::string> columns;
  for (const std::string& policy : std::span(policies).subspan(1)) {
    columns.insert(columns.end(), {policy, "traffic"});
  }
  Table table(columns);
  for (std::size_t j = 0; j < scenario.jobs.size(); ++j) {
    const JobTotals& first = results[j * policies.size()].totals;
    std::vector<double> ratios;
    for (std::size_t p = 1; p < policies.size(); ++p) {
      const JobTotals& other = results[j * policies.size() + p].totals;
      ratios.push_back(ratio(other.time_ns, first.time_ns));
      ratios.push_back(ratio(other.fetched(), first.fetched()));
    }
    table.row(scenario.jobs[j].name, ratios);
  }
  table.finish();
}

// The percent of each job's time, and the mean.
void print_causes(const Scenario& scenario, const std::vector<Result>& results) {
  fmt::print("{:18} {:>8}\n", "", fmt::join(WaitCauses::kNames, " "));
  std::array<double, WaitCauses::kCount> means{};
  for (std::size_t j = 0; j < results.size(); ++j) {
    fmt::print("{:18}", scenario.jobs[j].name);
    for (std::size_t i = 0; i < means.size(); ++i) {
      const double percent = 100 * ratio(results[j].waits_ns[i], results[j].totals.time_ns);
      means[i] += percent / static_cast<double>(results.size());
      fmt::print(" {:8.1f}", percent);
    }
    fmt::print("\n");
  }
  fmt::print("{:18} {:8.1f}\n", "mean", fmt::join(means, " "));
}

int evaluate(int argc, char** argv) {
  CLI::App app("Compares prefetch policies and eviction rules in virtual time.");
  std::filesystem::path file;
  std::vector<std::string> policies = {"auto"};
  ScenarioOverrides overrides;
  Latencies latencies;
  bool causes = false;
  app.add_option("scenario", file)->required();
  app.add_option(
      "policies", policies,
      "PREFETCH[/EVICTION]. One is compared with the baselines, several with the first. "
      "PREFETCH: off, leap, leap64, readahead, auto, auto-SOURCE, auto-due, auto-learning. "
      "EVICTION: lru, s3fifo, arc, tinylfu, belady.");
  app.add_option("--local", overrides.local, "The part of each job's data that its cache holds");
  app.add_option("--seed", overrides.seed);
  app.add_option("--length", overrides.length, "Shorten generated jobs and their data");
  app.add_option("--only", overrides.only, "The jobs to run")->delimiter(',');
  app.add_option("--prefetch-ns", latencies.prefetch_ns, "A prefetch's round trip");
  app.add_option("--miss-ns", latencies.miss_ns, "A demand read's round trip");
  app.add_option("--block-ns", latencies.block_ns, "A prefetched block's time on the link");
  app.add_flag("--causes", causes, "Sort the first policy's waiting time by cause");
  CLI11_PARSE(app, argc, argv);

  const Scenario scenario = load_scenario(file, overrides);
  if (causes) policies.resize(1);
  const bool alone = policies.size() == 1 && !causes;
  if (alone) policies.insert(policies.begin(), kBaselines.begin(), kBaselines.end());
  std::vector<Result> results(scenario.jobs.size() * policies.size());
  parallel_for(results.size(), usable_cores(), [&](std::size_t i) {
    const JobSpec& job = scenario.jobs[i / policies.size()];
    results[i] = run(scenario, job, policies[i % policies.size()], latencies, causes);
  });
  if (causes) {
    print_causes(scenario, results);
  } else if (alone) {
    print_against_baselines(scenario, results);
  } else {
    print_against_first(scenario, policies, results);
  }
  return 0;
}

}  // namespace
}  // namespace ff

int main(int argc, char** argv) {
  try {
    return ff::evaluate(argc, argv);
  } catch (const std::exception& error) {
    fmt::print(stderr, "evaluate: {}\n", error.what());
    return 1;
  }
}
