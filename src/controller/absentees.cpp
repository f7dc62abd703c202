#include "controller/absentees.h"

namespace ff {
namespace {

// To save a block and load it again: 5 s for each GiB, where 3 s have been measured.
constexpr Nanos kRestartNsPerBlock = 19 * kMicrosecond;
constexpr Nanos kLongestRestartNs = 1800 * kSecond;

constexpr Nanos kMostLapses = 8;
constexpr Nanos kSuspicionsToForgive = 100;  // One lapse, while it stays up.

// Whether some call may be waiting for a server that is down.
bool is_short_of_servers(const ClusterMap& map, const Holdings& holdings) {
  const auto is_up = [&](ServerId id) { return id != kNoServer && map.servers[id].up; };
  const auto is_served = [&](const ShardConfig& shard) {
    return !shard.merging && is_up(shard.primary) && is_up(shard.backup);
  };
  const auto needs_help = [](const Holding& held) { return held.is_short || held.is_damaged; };
  return !std::ranges::all_of(map.shards, is_served) ||
         std::ranges::any_of(holdings,
                             [&](const auto& own) { return std::ranges::any_of(own, needs_help); });
}

}  // namespace

void Absentees::heard(const Heartbeat& heartbeat, bool was_missed, Nanos now) {
  Record& record = records_[heartbeat.server];
  record.has_crashed = false;
  record.saving_blocks = heartbeat.goes_on ? 0 : heartbeat.used_blocks;
  if (std::exchange(record.incarnation, heartbeat.entry.incarnation) !=
      heartbeat.entry.incarnation) {
    record.lapses = 0;
    record.steady_since = now;
  } else if (was_missed && now - record.heard_at >= timing_.suspect_ns) {
    const Nanos forgiven = record.steady_ns() / (kSuspicionsToForgive * timing_.suspect_ns);
    record.lapses = std::clamp<Nanos>(record.lapses - forgiven + 1, 1, kMostLapses);
    record.steady_since = now;
  }
  record.heard_at = now;
}

void Absentees::on_map(const ClusterMap& map, Nanos now) {
  for (std::size_t id = 0; id < map.servers.size(); ++id) {
    const Epoch since = map.servers[id].awaited_since;
    if (std::exchange(records_[id].awaited_since, since) != since) records_[id].awaited_at = now;
  }
}

Nanos Absentees::wait_ns(const Record& record) const {
  const auto blocks =
      std::min<std::uint64_t>(record.saving_blocks, kLongestRestartNs / kRestartNsPerBlock);
  return timing_.absence_ns + static_cast<Nanos>(blocks) * kRestartNsPerBlock;
}

Nanos Absentees::probation_ns(const Record& record) const {
  return record.lapses < 2 ? 0 : timing_.suspect_ns << (record.lapses - 2);
}

void Absentees::amend(const ClusterMap& map, const Holdings& holdings, News& news,
                      Nanos now) const {
  for (std::size_t index = 0; index < map.servers.size(); ++index) {
    const auto id = static_cast<ServerId>(index);
    const ServerEntry& server = map.servers[id];
    const Record& record = records_[id];
    const bool is_expected =
        timing_.absence_ns != 0 && !record.has_crashed && keeps_its_copies(server);
    if (server.awaited_since != 0 && (!is_expected || now - record.awaited_at >= wait_ns(record))) {
      news.awaited[id] = false;
    }
    const auto change = news.up.find(id);
    if (change == news.up.end()) continue;
    if (!change->second) {
      // One that is heard is kept out for a broken path, which seldom mends by itself.
      if (is_expected && server.awaited_since == 0 && news.silent.contains(id)) {
        news.awaited[id] = true;
      }
    } else if (record.steady_ns() < probation_ns(record) && !is_short_of_servers(map, holdings)) {
      news.up.erase(change);
    }
  }
}

}  // namespace ff
