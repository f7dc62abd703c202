#include "controller/disk_book.h"

#include <fmt/core.h>

#include "protocol/keepers.h"

namespace ff {

void DiskBook::heard(const Heartbeat& heartbeat, Nanos expires_at) {
  const std::lock_guard lock(mutex_);
  entries_[heartbeat.server] = {heartbeat.entry.incarnation, heartbeat.map_epoch, expires_at,
                                heartbeat.disk};
}

void DiskBook::forget(ServerId server) {
  const std::lock_guard lock(mutex_);
  entries_.erase(server);
}

DiskReport DiskBook::report(ServerId server, Nanos now) const {
  const std::lock_guard lock(mutex_);
  const auto found = entries_.find(server);
  const bool counts = found != entries_.end() && now < found->second.expires_at;
  return counts ? found->second.report : DiskReport{};
}

std::vector<RegionId> DiskBook::missing(Nanos now) const {
  const std::lock_guard lock(mutex_);
  std::set<RegionId> all;
  for (const auto& [server, entry] : entries_) {
    if (now >= entry.expires_at) continue;
    all.insert(entry.report.lost.begin(), entry.report.lost.end());
    all.insert(entry.report.stranded.begin(), entry.report.stranded.end());
  }
  return {all.begin(), all.end()};
}

bool DiskBook::take_reminder(ServerId server) {
  const std::lock_guard lock(mutex_);
  return reminders_.erase(server) != 0;
}

// Reports under different maps could each leave a segment to the other's sender.
SyncState DiskBook::judge(const Goal& goal, const ClusterMap& map, Nanos now) const {
  SyncState state{.up_to = goal.up_to};
  if (goal.up_to == 0) return state;
  const Keepers keepers(map);
  std::set<ServerId> servers;
  for (std::size_t at = 0; at < (goal.shards.empty() ? map.shards.size() : goal.shards.size());
       ++at) {
    const auto of_shard =
        keepers.of(goal.shards.empty() ? static_cast<ShardId>(at) : goal.shards[at]);
    servers.insert(of_shard.begin(), of_shard.end());
    if (of_shard.size() >= keepers.wanted()) continue;
    state.obstacle =
        fmt::format("sealed regions belong on {} servers' disks, and only {} can be used",
                    keepers.wanted(), of_shard.size());
    return state;
  }
  const std::lock_guard lock(mutex_);
  for (const ServerId server : servers) {
    const auto found = entries_.find(server);
    if (found == entries_.end() || now >= found->second.expires_at ||
        found->second.incarnation != map.servers[server].incarnation ||
        found->second.map_epoch != map.epoch) {
      if (state.is_done()) state.obstacle = fmt::format("server {} has not reported", server);
      continue;
    }
    const DiskReport& report = found->second.report;
    if (const auto lost = std::ranges::find_if(report.lost, goal.concerns);
        lost != report.lost.end()) {
      state.lost = *lost;
      state.obstacle = "part of a region is lost";
    }
    if (state.is_done() && std::ranges::any_of(report.stranded, goal.concerns)) {
      state.obstacle = "part of a region is only on servers that are down";
    }
    if (report.kept_below > goal.up_to) continue;
    reminders_.insert(server);
    state.progress +=
        report.written_bytes + report.unloaded_bytes + std::min(report.heard, goal.up_to);
    if (!report.problem.empty()) {
      state.failures += report.failures;
      state.obstacle = fmt::format("server {}'s disk: {}", server, report.problem);
    } else if (state.is_done()) {
      state.obstacle = fmt::format("server {} has not written its part", server);
    }
  }
  return state;
}

}  // namespace ff
