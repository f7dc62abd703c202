#include "controller/slow_servers.h"

#include "controller/invariants.h"
#include "controller/placement.h"
#include "protocol/lateness.h"

namespace ff {
namespace {

constexpr Nanos kRoundsToForgive = 7200;  // An hour, by default.

// kNoServer if there is none.
ServerId sound_peer(const ClusterMap& map, std::uint64_t turn) {
  for (std::size_t step = 0; step < map.servers.size(); ++step) {
    const std::size_t id = (turn + step) % map.servers.size();
    if (map.servers[id].up && !map.servers[id].slow) return static_cast<ServerId>(id);
  }
  return kNoServer;
}

class Reliever {
 public:
  Reliever(const ClusterMap& map, const Holdings& holdings, const News& news)
      : map_(map), news_(news), placement_(map.servers, map.shards, holdings) {}

  void relieve(ShardId id, ShardConfig& shard) {
    if (shard.backup == kNoServer || shard.merging || !is_ready(shard.primary) ||
        !is_ready(shard.backup) || !(is_slow(shard.primary) || is_slow(shard.backup))) {
      return;
    }
    placement_.remove(id, shard);
    if (!shard.filling && !is_slow(shard.backup)) std::swap(shard.primary, shard.backup);
    if (is_slow(shard.backup)) replace_backup(id, shard);
    placement_.add(id, shard);
  }

 private:
  [[nodiscard]] bool is_ready(ServerId server) const {
    return map_.servers[server].takes_copies() &&
           (is_slow(server) || !news_.silent.contains(server));
  }
  [[nodiscard]] bool is_slow(ServerId server) const { return map_.servers[server].slow; }

  void replace_backup(ShardId id, ShardConfig& shard) const {
    const ServerId to = placement_.partner_for(id, shard.group, shard.primary);
    if (to == kNoServer || is_slow(to) || !is_ready(to) || map_.servers[to].draining) return;
    const auto closeness = [&](ServerId other) {
      return placement_.domains().closeness(other, shard.primary);
    };
    if (closeness(to) > closeness(shard.backup)) return;
    // The rack may have died unnoticed, as in a repair.
    const bool shares_rack = map_.servers[to].rack == map_.servers[shard.primary].rack;
    if (shares_rack && news_.behind.contains(to)) return;
    if (placement_.room().fullness_with(id, to) > kUsableTenths / 10.0) return;
    retire_backup(shard, map_.epoch);
    shard.backup = to;
    shard.filling = true;
  }

  const ClusterMap& map_;
  const News& news_;
  Placement placement_;
};

}  // namespace

void SlowServers::on_heartbeat(LinkId link, const Heartbeat& heartbeat) {
  servers_[heartbeat.server].link = link;
  servers_[heartbeat.server].link_gbps = heartbeat.link_gbps;
  outliers_.add(heartbeat);
}

void SlowServers::on_checkup(LinkId link, const Checkup& answer, Nanos now) {
  for (auto& [id, probation] : probations_) {
    probation.on_answer(answer.id, link != servers_[id].link, now);
  }
}

void SlowServers::on_map(const ClusterMap& map, Nanos now) {
  relieve_at_ = now;
  for (std::size_t index = 0; index < map.servers.size(); ++index) {
    const auto id = static_cast<ServerId>(index);
    const ServerEntry& entry = map.servers[id];
    Server& server = servers_[id];
    const bool is_new = std::exchange(server.incarnation, entry.incarnation) != entry.incarnation;
    if (is_new) outliers_.acquit(id);
    if (entry.slow == probations_.contains(id)) continue;
    outliers_.acquit(id);
    if (entry.slow) {
      if (now >= server.forgiven_at) server.spells = 0;
      probations_.emplace(id, Probation(timing_, server.spells++));
    } else {
      probations_.erase(id);
      server.forgiven_at = now + kRoundsToForgive * latency_round_ns(timing_);
    }
  }
}

void SlowServers::advance(const ClusterMap& map, Nanos now) {
  outliers_.advance(map, now);
  for (auto& [id, probation] : probations_) {
    auto checkup = probation.next_checkup(checkups_ + 1, servers_[id].link_gbps, now);
    if (!checkup) continue;
    const Message message = std::move(*checkup);
    for (const ServerId to : {id, sound_peer(map, ++checkups_)}) {
      if (to == kNoServer || servers_[to].link == kNoLink) continue;
      network_.send(servers_[to].link, Lane::kDemand, message);
    }
  }
}

MapPtr SlowServers::remark(const ClusterMap& map) const {
  const auto up = std::ranges::count(map.servers, true, &ServerEntry::up);
  std::ptrdiff_t free_marks =
      most_slow_of(up) -
      std::ranges::count_if(map.servers, [](const ServerEntry& one) { return one.up && one.slow; });
  std::shared_ptr<ClusterMap> next;
  for (std::size_t index = 0; index < map.servers.size(); ++index) {
    const auto id = static_cast<ServerId>(index);
    const bool was_slow = map.servers[id].slow;
    const bool is_slow = was_slow ? outliers_.is_slow(id) || !probations_.at(id).is_passed()
                                  : outliers_.is_slow(id) && free_marks-- > 0;
    if (is_slow == was_slow) continue;
    if (!next) next = std::make_shared<ClusterMap>(map);
    next->epoch = map.epoch + 1;
    next->servers[id].slow = is_slow;
  }
  return next;
}

MapPtr SlowServers::next_map(const ClusterMap& map, const Holdings& holdings, const News& news,
                             Nanos now) {
  if (MapPtr next = remark(map)) return next;
  if (probations_.empty() || now < relieve_at_) return nullptr;
  auto next = std::make_shared<ClusterMap>(relieve_slow_servers(map, holdings, news));
  if (next->epoch != map.epoch) return next;
  relieve_at_ = now + timing_.suspect_ns;
  return nullptr;
}

ClusterMap relieve_slow_servers(const ClusterMap& map, const Holdings& holdings, const News& news) {
  ClusterMap next = map;
  Reliever reliever(map, holdings, news);
  for (std::size_t id = 0; id < next.shards.size(); ++id) {
    ShardConfig& shard = next.shards[id];
    reliever.relieve(static_cast<ShardId>(id), shard);
    if (shard != map.shards[id]) shard.epoch = next.epoch = map.epoch + 1;
  }
  check_step(map, {}, next);
  return next;
}

}  // namespace ff
