#include "cluster/job_activity.h"

#include "account/causes.h"
#include "base/pack.h"

namespace ff {
namespace {

using nlohmann::json;

json or_null(std::optional<double> value) { return value ? json(*value) : json(); }

json figures_of(const JobAccount& job, const TableAccount& table) {
  const auto rate = [&](Count what) { return static_cast<double>(table[what]) / job.seconds; };
  const ServerAccount* slowest = job.slowest_server(table);
  return {{"waiting", table.wait_seconds() / job.seconds},
          {"read_bytes_per_s", rate(Count::kReadBytes)},
          {"hit_rate", or_null(table.hit_rate())},
          {"fetched_bytes_per_s", rate(Count::kFetchedBytes)},
          {"prefetched_bytes_per_s", rate(Count::kPrefetchedBytes)},
          {"used", or_null(table.used_part())},
          {"written_bytes_per_s", rate(Count::kWrittenBytes)},
          {"slowest_server", slowest != nullptr ? json(slowest->id) : json()}};
}

json describe_job(const JobAccount& job) {
  json row = figures_of(job, job.total());
  row.update({{"name", job.name}, {"id", job.id}, {"table", nullptr}, {"cause", nullptr}});
  row["tables"] = row["advice"] = json::array();
  for (const TableAccount* table : job.by_wait()) {
    row["tables"].emplace_back(figures_of(job, *table))["name"] = table->name;
  }
  if (!row["tables"].empty()) row["table"] = row["tables"][0]["name"];
  for (const auto& [label, advice] : find_causes(job)) {
    if (row["cause"].is_null()) row["cause"] = label;
    row["advice"].push_back(advice);
  }
  return row;
}

std::vector<JobAccount> accounts_in(const json& agent) {
  return unpack<std::vector<JobAccount>>(agent.get_ref<const std::string&>());
}

}  // namespace

Snapshot take_snapshot_of_jobs(const ClusterConfig& config) {
  return take_snapshot(config, kJobAccountsPath, /*asks_servers=*/false);
}

json describe_jobs(const Snapshot& before, const Snapshot& after) {
  const auto name_of = tenant_names(after);
  json jobs = json::array();
  json silent = json::array();
  for (std::size_t node = 0; node < after.agents.size(); ++node) {
    if (before.agents[node].is_null() || after.agents[node].is_null()) {
      silent.push_back(fmt::format("agent {}", node));
      continue;
    }
    const auto earlier = accounts_in(before.agents[node]);
    for (const JobAccount& job : accounts_in(after.agents[node])) {
      const auto old = std::ranges::find_if(earlier, [&](const JobAccount& each) {
        return each.id == job.id && each.began_at == job.began_at;
      });
      json& row = jobs.emplace_back(describe_job(old != earlier.end() ? job.since(*old) : job));
      row.update({{"node", node}, {"tenant", name_of(job.tenant)}});
    }
  }
  return {{"jobs", busiest_first(std::move(jobs), "waiting")}, {"silent", std::move(silent)}};
}

}  // namespace ff
