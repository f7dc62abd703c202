#include "bench/drills/faults/absence.h"

#include <nlohmann/json.hpp>

#include "base/interrupt.h"
#include "base/wait_until.h"

namespace ff {
namespace {

constexpr double kListedBytes = 24;  // For each block that a fill leaves out.

struct Count {
  std::map<pid_t, double> copied_bytes;  // By process, since a new one counts from 0.
  double held_bytes = 0;                 // By the average server.
};

Count count(const LocalCluster& cluster) {
  Count all;
  const std::size_t servers = cluster.config().servers.size();
  for (std::size_t id = 0; id < servers; ++id) {
    const Json stats = cluster.stats(Role::kServer, id);
    const auto get = [&](const char* key) { return stats.at(key).get<double>(); };
    all.copied_bytes[cluster.pid(Role::kServer, id)] =
        (get("fills_sent_total") + get("whole_blocks_replicated_total")) * kBlockBytes +
        get("fills_spared_total") * kListedBytes + get("segment_bytes_sent_total");
    all.held_bytes += get("used_blocks") * kBlockBytes / static_cast<double>(servers);
  }
  return all;
}

double percent_copied_since(Count before, const LocalCluster& cluster) {
  double bytes = 0;
  for (const auto& [pid, total] : count(cluster).copied_bytes) {
    bytes += total - before.copied_bytes[pid];
  }
  return 100 * bytes / before.held_bytes;
}

}  // namespace

void strike_absences(LocalCluster& cluster, Nemesis& nemesis, std::vector<FaultRecord>& faults,
                     CaseResult& result) {
  const auto strike = [&](std::string_view kind) {
    throw_if_interrupted();
    faults.push_back(nemesis.strike(kind));
  };
  for (const auto& [key, kind] :
       {std::pair("pause_copied_percent", "pause a server past its lease"),
        std::pair("cut_copied_percent", "cut off a server past its lease"),
        std::pair("restart_copied_percent", "restart a server cleanly")}) {
    const Count before = count(cluster);
    strike(kind);
    std::ignore =
        wait_until(60 * kSecond, [&] { return cluster.status().value("balanced", false); });
    result.figures.push_back(
        {.key = key, .value = percent_copied_since(before, cluster), .target = 5});
  }
  const auto suspicions = [&] {
    return cluster.stats(Role::kController, 0).at("suspicions_total").get<double>();
  };
  const double before = suspicions();
  strike("cut a server from one controller");
  result.figures.push_back({.key = "lone_evictions", .value = suspicions() - before, .target = 0});
  strike("pause one server and kill another");
  strike("kill a server as another returns");
}

}  // namespace ff
