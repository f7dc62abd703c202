// The changes to the map that no failure forces.
#include "controller/groups.h"
#include "controller/invariants.h"
#include "controller/placement.h"
#include "controller/transitions.h"

namespace ff {
namespace {

// Enough that a dead server's load and rebuild spread widely, and few enough to keep the map small.
constexpr std::size_t kShardsPerServer = 32;
constexpr std::size_t kMinShards = 256;
// Copies that one server takes on in a round.
constexpr int kMovesPerRound = 32;
constexpr double kUsable = kUsableTenths / 10.0;

bool misses_data(const ShardConfig& shard) { return shard.eras.size() > 1; }

// Each move or swap lessens the imbalance, so the rounds come to an end.
class Balancer {
 public:
  Balancer(const ClusterMap& map, const Holdings& holdings, std::uint64_t reserved_blocks)
      : epoch_(map.epoch),
        servers_(map.servers),
        placement_(map.servers, map.shards, holdings, reserved_blocks),
        taken_(map.servers.size()),
        busy_(busy_groups(map)),
        emptying_(busy_.size()),
        misses_data_(std::ranges::any_of(map.shards, misses_data)) {
    for (std::size_t id = 0; id < servers_.size(); ++id) {
      if (servers_[id].draining && placement_.load(static_cast<ServerId>(id)) > 0)
        emptying_[servers_[id].group] = true;
    }
  }

  // True if it changed the shard.
  bool improve(ShardId id, ShardConfig& shard) {
    if (shard.backup == kNoServer || is_busy(shard.primary) || is_busy(shard.backup)) return false;
    placement_.remove(id, shard);
    const bool changed = move(id, shard, shard.backup, shard.primary) ||
                         move(id, shard, shard.primary, shard.backup) || swap(id, shard);
    placement_.add(id, shard);
    return changed;
  }

 private:
  bool is_busy(ServerId server) const { return busy_[servers_[server].group]; }

  bool is_better(ShardId id, const ShardConfig& shard, ServerId to, ServerId from,
                 ServerId keeper) const {
    if (servers_[to].draining) return false;
    // Loads shift while a server empties, so evening them out meanwhile would move copies twice.
    if (emptying_[servers_[from].group]) {
      return servers_[from].draining && !awaits_a_farther_server(to, from, keeper);
    }
    const int closeness = placement_.domains().closeness(from, keeper);
    if (const int then = placement_.domains().closeness(to, keeper); then != closeness)
      return then < closeness && can_keep_promises(to);
    const Room& room = placement_.room();
    const double fullness = room.lasting_fullness_with(id, from);
    if (servers_[to].group != shard.group) {
      return fullness > Room::kFull && !room.is_empty(id) && room.fullness_with(id, to) < fullness;
    }
    if (servers_[from].group != shard.group && room.fullness_with(id, to) <= kUsable) return true;
    // A primary stays while it has no more than can be promised, since regions may be pinned to it.
    const double limit = from == shard.primary ? kUsable : Room::kCrowded;
    if (fullness > limit && !room.is_empty(id)) return room.fullness_with(id, to) < fullness;
    // Servers that came without their disks may be started again together, with them.
    if (misses_data_ && !misses_data(shard) && !servers_[from].came_empty &&
        servers_[to].came_empty && servers_[keeper].came_empty) {
      return false;
    }
    return room.fullness_with(id, to) <= Room::kCrowded &&
           std::pair(placement_.band_load(id, to), placement_.load(to, 2)) <
               std::pair(placement_.band_load(id, from), placement_.load(from, 1));
  }

  // A drain brings no copies into one rack, or onto one host, while a server that would keep them
  // apart may come back or get room. That rack may have just died, and the move would then lose the
  // shard.
  bool awaits_a_farther_server(ServerId to, ServerId from, ServerId keeper) const {
    const Domains& domains = placement_.domains();
    const int closeness = domains.closeness(to, keeper);
    return closeness > domains.closeness(from, keeper) &&
           placement_.has_a_farther_server(keeper, closeness);
  }

  // A host that is too small for a copy of everything takes only shards that have room to grow.
  bool can_keep_promises(ServerId to) const {
    return placement_.promised_with_one_more(to) <= Room::kCrowded;
  }

  bool move(ShardId id, ShardConfig& shard, ServerId from, ServerId keeper) {
    const ServerId to = placement_.partner_for(id, shard.group, keeper);
    if (to == kNoServer || to == from || is_busy(to)) return false;
    if (!is_better(id, shard, to, from, keeper) || taken_[to] == kMovesPerRound) return false;
    ++taken_[to];
    shard.primary = keeper;
    shard.backup = to;
    shard.filling = true;
    shard.bases = {from};
    shard.base_epoch = epoch_;
    return true;
  }

  bool swap(ShardId id, ShardConfig& shard) const {
    const auto leading = [&](ServerId server, int more) {
      return std::pair(placement_.band_primaries(id, server), placement_.primaries(server) + more);
    };
    if (servers_[shard.backup].draining || leading(shard.primary, 0) <= leading(shard.backup, 1)) {
      return false;
    }
    std::swap(shard.primary, shard.backup);
    return true;
  }

  Epoch epoch_;
  const std::vector<ServerEntry>& servers_;
  Placement placement_;
  std::vector<int> taken_;
  std::vector<bool> busy_;      // By group.
  std::vector<bool> emptying_;  // Those with a draining server that still has copies.
  bool misses_data_;
};

// Gives servers to the shards from `first` on. They are empty, so both copies are full at once.
void seat_new_shards(ClusterMap& map, std::size_t first) {
  std::vector<std::vector<ServerId>> takers(map.group_count());
  std::vector<ServerId> all;
  for (std::size_t id = 0; id < map.servers.size(); ++id) {
    if (!map.servers[id].takes_copies() || map.servers[id].draining) continue;
    takers[map.servers[id].group].push_back(all.emplace_back(static_cast<ServerId>(id)));
  }
  Placement placement(map.servers, map.shards, {});
  for (std::size_t index = first; index < map.shards.size(); ++index) {
    const auto id = static_cast<ShardId>(index);
    ShardConfig& shard = map.shards[id];
    const std::vector<ServerId>& choice = takers[shard.group].empty() ? all : takers[shard.group];
    shard.epoch = map.epoch;
    shard.primary = choice[id % choice.size()];
    shard.backup = placement.partner_for(id, shard.group, shard.primary);
    shard.solo = shard.backup == kNoServer;
    placement.add(id, shard);
  }
}

}  // namespace

ClusterMap rebalance(const ClusterMap& map, const Holdings& holdings,
                     std::uint64_t reserved_blocks) {
  ClusterMap next = map;
  if (map.copies == 1) return next;
  regroup(next);
  if (next != map) {
    ++next.epoch;
    next.added_shards += next.shards.size() - map.shards.size();
    seat_new_shards(next, map.shards.size());
  } else {
    Balancer balancer(map, holdings, reserved_blocks);
    for (std::size_t id = 0; id < next.shards.size(); ++id) {
      ShardConfig& shard = next.shards[id];
      if (balancer.improve(static_cast<ShardId>(id), shard))
        shard.epoch = next.epoch = map.epoch + 1;
    }
  }
  check_step(map, {}, next);
  return next;
}

ClusterMap first_map(std::uint64_t cluster_id, std::vector<ServerEntry> servers, std::size_t shards,
                     std::uint16_t group_size) {
  ClusterMap map{.cluster_id = cluster_id, .epoch = 1, .servers = std::move(servers)};
  const std::size_t count = map.servers.size();
  map.copies = count > 1 ? 2 : 1;
  map.group_size = group_size;
  for (ServerEntry& server : map.servers) {
    server.up = true;
    server.joined = map.epoch;
  }
  map.longest_lease_ns = longest_lease_in_use(map);
  if (shards == 0)
    shards = std::clamp(count * kShardsPerServer, kMinShards, ClusterMap::kMaxShards);

  map.shards.resize(shards);
  regroup(map);
  seat_new_shards(map, 0);
  // There is no data yet, so moves finish at once.
  for (ClusterMap next = rebalance(map); next.epoch != 1; next = rebalance(map)) {
    for (std::size_t id = 0; id < map.shards.size(); ++id) {
      map.shards[id].primary = next.shards[id].primary;
      map.shards[id].backup = next.shards[id].backup;
    }
  }
  return map;
}

}  // namespace ff
