#include "report/comparison.h"

#include <fmt/core.h>

#include <algorithm>
#include <cmath>

namespace ff {
namespace {

using Measure = double (*)(const JobResult&);

double seconds(const JobResult& job) { return to_seconds(job.elapsed_ns); }
double stall(const JobResult& job) { return to_seconds(job.stall_ns); }
double fetched(const JobResult& job) { return static_cast<double>(job.fetched_blocks); }
double p99_us(const JobResult& job) { return job.demand_ns.quantile_us(0.99); }

// One policy's runs.
struct Policy {
  std::string name;
  std::vector<std::vector<const JobResult*>> jobs;  // Each job's runs, the fastest first.

  [[nodiscard]] const JobResult& median(std::size_t job) const {
    return *jobs[job][jobs[job].size() / 2];
  }
  // The geometric mean. Zeros, as from a job with no reads, are left out.
  [[nodiscard]] double mean(const JobGroup& group, Measure measure) const {
    double sum = 0;
    int count = 0;
    for (const std::size_t job : group.jobs) {
      if (measure(median(job)) <= 0) continue;
      sum += std::log(measure(median(job)));
      ++count;
    }
    return count == 0 ? 0 : std::exp(sum / count);
  }
};

std::vector<Policy> group_by_policy(std::span<const Results> runs) {
  std::vector<Policy> policies;
  for (const Results& run : runs) {
    auto policy = std::ranges::find(policies, run.policy, &Policy::name);
    if (policy == policies.end()) policy = policies.insert(policy, {.name = run.policy});
    policy->jobs.resize(run.jobs.size());
    for (std::size_t job = 0; job < run.jobs.size(); ++job) {
      policy->jobs[job].push_back(&run.jobs[job]);
      std::ranges::sort(policy->jobs[job], {}, &JobResult::elapsed_ns);
    }
  }
  return policies;
}

std::string format_ratio(double above, double below) {
  return below > 0 ? fmt::format("{:.2f}x", above / below) : "-";
}

Table job_table(const Results& first, const std::vector<Policy>& policies) {
  const Policy& base = policies.front();
  Table table{{{"job", "prefetch", "time s", "slowest run", "speed-up", "stall s", "accuracy",
                "traffic", "demand p99 us"}},
              2};
  for (const JobGroup& group : group_for_display(first)) {
    for (const Policy& policy : policies) {
      JobResult sum;
      for (const std::size_t job : group.jobs) {
        sum.used_prefetches += policy.median(job).used_prefetches;
        sum.prefetched_blocks += policy.median(job).prefetched_blocks;
        sum.elapsed_ns = std::max(sum.elapsed_ns, policy.jobs[job].back()->elapsed_ns);
      }
      table.rows.push_back({&policy == &base ? group.name : "", policy.name,
                            fmt::format("{:.3f}", policy.mean(group, seconds)),
                            fmt::format("{:.3f}", seconds(sum)),
                            format_ratio(base.mean(group, seconds), policy.mean(group, seconds)),
                            fmt::format("{:.3f}", policy.mean(group, stall)), format_accuracy(sum),
                            format_ratio(policy.mean(group, fetched), base.mean(group, fetched)),
                            fmt::format("{:.1f}", policy.mean(group, p99_us))});
    }
  }
  return table;
}

Table class_table(const Results& first, const std::vector<Policy>& policies) {
  const Policy& base = policies.front();
  std::vector<JobGroup> groups = group_by_class(first);
  JobGroup all{.name = "all"};
  while (all.jobs.size() < first.jobs.size()) all.jobs.push_back(all.jobs.size());
  groups.push_back(all);

  Table table{
      {{"class", "prefetch", "speed-up over " + base.name, "traffic", "worst job", "its speed-up"}},
      2};
  for (const JobGroup& group : groups) {
    for (const Policy& policy : std::span(policies).subspan(1)) {
      const std::size_t worst = std::ranges::min(group.jobs, {}, [&](std::size_t job) {
        return seconds(base.median(job)) / std::max(seconds(policy.median(job)), 1e-9);
      });
      table.rows.push_back(
          {&policy == &policies[1] ? group.name : "", policy.name,
           format_ratio(base.mean(group, seconds), policy.mean(group, seconds)),
           format_ratio(policy.mean(group, fetched), base.mean(group, fetched)),
           first.jobs[worst].name,
           format_ratio(seconds(base.median(worst)), seconds(policy.median(worst)))});
    }
  }
  return table;
}

BarChart chart_of(const Results& first, const std::vector<Policy>& policies, std::string title,
                  std::string unit, Measure measure) {
  BarChart chart{.title = std::move(title), .unit = std::move(unit)};
  for (const Policy& policy : policies) chart.series.push_back({.name = policy.name});
  for (const JobGroup& group : group_for_display(first)) {
    chart.categories.push_back(group.name);
    for (std::size_t i = 0; i < policies.size(); ++i) {
      chart.series[i].values.push_back(policies[i].mean(group, measure));
    }
  }
  return chart;
}

LinePlot latency_plot(const std::vector<Policy>& policies) {
  LinePlot plot{.title = "Demand read latency, all jobs",
                .x_label = "percentile, in nines (1 is p90, 2 is p99, 3 is p99.9)",
                .y_label = "µs",
                .log_y = true};
  for (const Policy& policy : policies) {
    Histogram all;
    for (std::size_t job = 0; job < policy.jobs.size(); ++job)
      all.merge(policy.median(job).demand_ns);
    plot.series.push_back({.name = policy.name});
    for (int tenths = 1; tenths <= 40; ++tenths) {
      const double nines = tenths / 10.0;
      plot.series.back().points.emplace_back(nines, all.quantile_us(1 - std::pow(10, -nines)));
    }
  }
  return plot;
}

}  // namespace

std::string format_comparison(std::span<const Results> runs) {
  const std::vector<Policy> policies = group_by_policy(runs);
  std::string jobs = format_table(job_table(runs.front(), policies));
  if (policies.size() == 1) return jobs;
  return jobs + '\n' + format_table(class_table(runs.front(), policies));
}

HtmlReport report_runs(std::span<const Results> runs) {
  const Results& first = runs.front();
  const std::vector<Policy> policies = group_by_policy(runs);
  HtmlReport report("fairfetch: " + first.scenario);
  report.text(fmt::format("{}. Figures for several jobs are geometric means of their median runs.",
                          first.simulated ? "Simulated" : "Real processes on one machine"));
  if (policies.size() > 1) report.table(class_table(first, policies));
  report.plot(chart_of(first, policies, "Job time", "seconds", seconds));
  report.plot(chart_of(first, policies, "Stall", "seconds", stall));
  report.plot(chart_of(first, policies, "Traffic", "blocks fetched", fetched));
  report.plot(latency_plot(policies));
  report.heading("Jobs");
  for (const Table& table :
       runs.size() == 1 ? results_tables(first) : std::vector{job_table(first, policies)}) {
    report.table(table);
  }
  report.heading("Runs");
  for (const Results& run : runs) {
    report.text(summarize(run));
    if (const std::uint64_t wrong = run.total(&JobResult::wrong_reads)) {
      report.alert(fmt::format("A promise was broken: {} reads were wrong with prefetch {}", wrong,
                               run.policy));
    }
  }
  return report;
}

}  // namespace ff
