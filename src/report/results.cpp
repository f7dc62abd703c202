#include "report/results.h"

#include <fmt/core.h>

#include <algorithm>
#include <nlohmann/json.hpp>

namespace ff {
namespace {

constexpr std::size_t kMaxJobRows = 40;

nlohmann::ordered_json job_json(const JobResult& job) {
  nlohmann::ordered_json json = {
      {"name", job.name},
      {"tenant", job.tenant},
      {"class", job.job_class},
      {"cache_blocks", job.cache_blocks},
      {"reads", job.reads},
      {"writes", job.writes},
      {"wrong_reads", job.wrong_reads},
      {"errors", job.errors},
      {"seconds", to_seconds(job.elapsed_ns)},
      {"stall_seconds", to_seconds(job.stall_ns)},
      {"write_seconds", to_seconds(job.write_ns)},
      {"think_seconds", to_seconds(job.think_ns)},
      {"demand_reads", job.demand_reads},
      {"demand_p50_us", job.demand_ns.quantile_us(0.5)},
      {"demand_p99_us", job.demand_ns.quantile_us(0.99)},
      {"demand_p999_us", job.demand_ns.quantile_us(0.999)},
      {"demand_max_us", job.demand_ns.quantile_us(1)},
      {"fetched_blocks", job.fetched_blocks},
      {"fetched_bytes", job.fetched_blocks * kBlockBytes},
      {"prefetched_blocks", job.prefetched_blocks},
      {"used_prefetches", job.used_prefetches},
      {"late_prefetches", job.late_prefetches},
      {"dropped_prefetches", job.dropped_prefetches},
      {"predictor_seconds", to_seconds(static_cast<Nanos>(job.predictor_ns))},
      {"predictor_bytes", job.predictor_bytes}};
  if (job.row_bytes == 0) return json;
  json["row_bytes"] = job.row_bytes;
  json["missed_rows"] = job.missed_rows;
  json["batches"] = nlohmann::ordered_json::array();
  for (const auto& [rows, waits] : job.batch_ns) {
    json["batches"].push_back({{"rows", rows},
                               {"demand_reads", waits.count()},
                               {"p50_us", waits.quantile_us(0.5)},
                               {"p99_us", waits.quantile_us(0.99)},
                               {"p999_us", waits.quantile_us(0.999)},
                               {"max_us", waits.quantile_us(1)}});
  }
  return json;
}

// Times are means over the jobs, and counts are sums.
std::vector<std::string> row_of(const std::string& name,
                                const std::vector<const JobResult*>& jobs) {
  JobResult sum;
  for (const JobResult* job : jobs) {
    for (const auto counter :
         {&JobResult::reads, &JobResult::writes, &JobResult::demand_reads, &JobResult::missed_rows,
          &JobResult::fetched_blocks, &JobResult::prefetched_blocks, &JobResult::used_prefetches}) {
      sum.*counter += job->*counter;
    }
    sum.elapsed_ns += job->elapsed_ns / std::ssize(jobs);
    sum.stall_ns += job->stall_ns / std::ssize(jobs);
    sum.demand_ns.merge(job->demand_ns);
  }
  const bool reads_rows = jobs.front()->row_bytes != 0;
  const auto amount = [&](std::uint64_t blocks) {
    return reads_rows ? fmt::format("{:.1f}", static_cast<double>(blocks * kBlockBytes) / 1e6)
                      : std::to_string(blocks);
  };
  return {name,
          fmt::format("{:.3f}", to_seconds(sum.elapsed_ns)),
          fmt::format("{:.3f}", to_seconds(sum.stall_ns)),
          std::to_string(sum.reads),
          std::to_string(sum.writes),
          std::to_string(reads_rows ? sum.missed_rows : sum.demand_reads),
          amount(sum.fetched_blocks),
          amount(sum.prefetched_blocks),
          format_accuracy(sum),
          fmt::format("{:.1f}", sum.demand_ns.quantile_us(0.5)),
          fmt::format("{:.1f}", sum.demand_ns.quantile_us(0.99))};
}

}  // namespace

std::uint64_t Results::total(std::uint64_t JobResult::*counter) const {
  std::uint64_t sum = 0;
  for (const JobResult& job : jobs) sum += job.*counter;
  return sum;
}

JobResult blank_result(const Scenario& scenario, const JobSpec& job) {
  return {.name = job.name,
          .tenant = scenario.tenants[job.tenant].name,
          .job_class = job.job_class,
          .cache_blocks = job.cache_blocks,
          .row_bytes = job.rows ? scenario.regions[job.rows->region].row_bytes : 0};
}

std::string format_accuracy(const JobResult& job) {
  if (job.prefetched_blocks == 0) return "-";
  return fmt::format("{:.0f}%", 100.0 * static_cast<double>(job.used_prefetches) /
                                    static_cast<double>(job.prefetched_blocks));
}

std::vector<JobGroup> group_by_class(const Results& results) {
  std::vector<JobGroup> groups;
  for (std::size_t i = 0; i < results.jobs.size(); ++i) {
    const std::string& name = results.jobs[i].job_class;
    auto group = std::ranges::find(groups, name, &JobGroup::name);
    if (group == groups.end()) group = groups.insert(group, {.name = name});
    group->jobs.push_back(i);
  }
  return groups;
}

std::vector<JobGroup> group_for_display(const Results& results) {
  if (results.jobs.size() > kMaxJobRows) return group_by_class(results);
  std::vector<JobGroup> groups;
  groups.reserve(results.jobs.size());
  for (std::size_t i = 0; i < results.jobs.size(); ++i)
    groups.push_back({results.jobs[i].name, {i}});
  return groups;
}

nlohmann::ordered_json to_json(const Results& results) {
  nlohmann::ordered_json json = {{"scenario", results.scenario},
                                 {"prefetch", results.policy},
                                 {"simulated", results.simulated},
                                 {"wrong_reads", results.total(&JobResult::wrong_reads)},
                                 {"errors", results.total(&JobResult::errors)},
                                 {"map_changes", results.map_changes},
                                 {"seconds", to_seconds(results.elapsed_ns)}};
  for (const JobResult& job : results.jobs) json["jobs"].push_back(job_json(job));
  return json;
}

std::vector<Table> results_tables(const Results& results) {
  const char* first = results.jobs.size() > kMaxJobRows ? "class (mean times)" : "job";
  Table blocks{{{first, "time s", "stall s", "reads", "writes", "demand", "fetched", "prefetched",
                 "accuracy", "p50 us", "p99 us"}}};
  Table rows{{{first, "time s", "stall s", "rows read", "written", "missed", "fetched MB",
               "prefetched MB", "accuracy", "batch p50 us", "p99 us"}}};
  for (const JobGroup& group : group_for_display(results)) {
    for (const bool reads_rows : {false, true}) {
      std::vector<const JobResult*> jobs;
      for (const std::size_t job : group.jobs) {
        if ((results.jobs[job].row_bytes != 0) == reads_rows) jobs.push_back(&results.jobs[job]);
      }
      if (!jobs.empty()) (reads_rows ? rows : blocks).rows.push_back(row_of(group.name, jobs));
    }
  }
  std::vector<Table> tables{blocks, rows};
  std::erase_if(tables, [](const Table& table) { return table.rows.size() == 1; });
  return tables;
}

std::string summarize(const Results& results) {
  const double seconds = to_seconds(std::max<Nanos>(results.elapsed_ns, 1));
  return fmt::format(
      "prefetch {}: {:.3f} {}s, {:.0f} blocks/s fetched, {} reads checked, {} wrong, {} errors{}",
      results.policy, seconds, results.simulated ? "simulated " : "",
      static_cast<double>(results.total(&JobResult::fetched_blocks)) / seconds,
      results.total(&JobResult::reads), results.total(&JobResult::wrong_reads),
      results.total(&JobResult::errors),
      results.map_changes == 0 ? "" : fmt::format(", {} map changes", results.map_changes));
}

std::string format_results(const Results& results) {
  std::string text;
  for (const Table& table : results_tables(results)) {
    text += (text.empty() ? "" : "\n") + format_table(table);
  }
  return text + summarize(results) + '\n';
}

}  // namespace ff
