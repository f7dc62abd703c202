// The changes to the map that no failure forces.
#include "controller/invariants.h"
#include "controller/placement.h"
#include "controller/transitions.h"

namespace ff {
namespace {

// Enough that a dead server's load and rebuild spread widely, and few enough to keep the map small.
constexpr std::size_t kShardsPerServer = 32;
constexpr std::size_t kMinShards = 256;
constexpr std::size_t kMaxShards = 16384;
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
        placement_(map.servers, map.shards, holdings),
        taken_(map.servers.size()),
        hosts_have_room_(room_for_two_copies(map.servers) >= reserved_blocks),
        misses_data_(std::ranges::any_of(map.shards, misses_data)),
        reserved_per_shard_(static_cast<double>(reserved_blocks) /
                            static_cast<double>(map.shards.size())) {
    for (std::size_t id = 0; id < servers_.size(); ++id) {
      emptying_ |= servers_[id].draining && placement_.load(static_cast<ServerId>(id)) > 0;
    }
  }

  // True if it changed the shard, which must have two full copies.
  bool improve(ShardId id, ShardConfig& shard) {
    placement_.remove(id, shard);
    const bool changed = move(id, shard, shard.backup, shard.primary) ||
                         move(id, shard, shard.primary, shard.backup) || swap(shard);
    placement_.add(id, shard);
    return changed;
  }

 private:
  bool is_better(ShardId id, const ShardConfig& shard, ServerId to, ServerId from,
                 ServerId keeper) const {
    if (servers_[to].draining) return false;
    // Loads shift while a server empties, so evening them out meanwhile would move copies twice.
    if (emptying_) return servers_[from].draining;
    const bool together = placement_.share_host(from, keeper);
    if (together != placement_.share_host(to, keeper)) return together && can_keep_promises(to);
    const Room& room = placement_.room();
    // A primary stays while it has no more than can be promised, since regions may be pinned to it.
    const double limit = from == shard.primary ? kUsable : Room::kCrowded;
    const double fullness = room.lasting_fullness_with(id, from);
    if (fullness > limit && !room.is_empty(id)) return room.fullness_with(id, to) < fullness;
    // Servers that came without their disks may be started again together, with them.
    if (misses_data_ && !misses_data(shard) && !servers_[from].came_empty &&
        servers_[to].came_empty && servers_[keeper].came_empty) {
      return false;
    }
    return room.fullness_with(id, to) <= Room::kCrowded &&
           placement_.load(to, 2) < placement_.load(from, 1);
  }

  // A host that is too small for a copy of everything takes only shards that have room to grow.
  bool can_keep_promises(ServerId to) const {
    return hosts_have_room_ ||
           (placement_.copies(to) + 1) * reserved_per_shard_ <=
               Room::kCrowded * static_cast<double>(servers_[to].capacity_blocks);
  }

  bool move(ShardId id, ShardConfig& shard, ServerId from, ServerId keeper) {
    const ServerId to = placement_.partner_for(id, keeper);
    if (to == kNoServer || to == from) return false;
    if (!is_better(id, shard, to, from, keeper) || taken_[to] == kMovesPerRound) return false;
    ++taken_[to];
    shard.primary = keeper;
    shard.backup = to;
    shard.filling = true;
    shard.bases = {from};
    shard.base_epoch = epoch_;
    return true;
  }

  bool swap(ShardConfig& shard) const {
    if (servers_[shard.backup].draining ||
        placement_.primaries(shard.primary) <= placement_.primaries(shard.backup) + 1) {
      return false;
    }
    std::swap(shard.primary, shard.backup);
    return true;
  }

  Epoch epoch_;
  const std::vector<ServerEntry>& servers_;
  Placement placement_;
  std::vector<int> taken_;
  bool hosts_have_room_;
  bool misses_data_;
  double reserved_per_shard_;
  bool emptying_ = false;
};

}  // namespace

ClusterMap rebalance(const ClusterMap& map, const Holdings& holdings,
                     std::uint64_t reserved_blocks) {
  // A shard that found no backup is no reason to wait: moving others may make room for it.
  const auto is_steady = [&](const ShardConfig& shard) {
    return shard.backup == kNoServer ? map.servers[shard.primary].up : is_whole(map, shard);
  };
  ClusterMap next = map;
  if (map.copies == 1 || !std::ranges::all_of(map.shards, is_steady)) return next;
  Balancer balancer(map, holdings, reserved_blocks);
  for (std::size_t id = 0; id < next.shards.size(); ++id) {
    ShardConfig& shard = next.shards[id];
    if (shard.backup != kNoServer && balancer.improve(static_cast<ShardId>(id), shard)) {
      shard.epoch = next.epoch = map.epoch + 1;
    }
  }
  check_step(map, {}, next);
  return next;
}

ClusterMap first_map(std::uint64_t cluster_id, std::vector<ServerEntry> servers,
                     std::size_t shards) {
  ClusterMap map{.cluster_id = cluster_id, .epoch = 1, .servers = std::move(servers)};
  const std::size_t count = map.servers.size();
  map.copies = count > 1 ? 2 : 1;
  for (ServerEntry& server : map.servers) {
    server.up = true;
    server.joined = map.epoch;
  }
  map.longest_lease_ns = longest_lease_in_use(map);
  if (shards == 0) shards = std::clamp(count * kShardsPerServer, kMinShards, kMaxShards);

  map.shards.resize(shards);
  Placement placement(map.servers, map.shards, {});
  for (std::size_t index = 0; index < shards; ++index) {
    const auto id = static_cast<ShardId>(index);
    const auto primary = static_cast<ServerId>(id % count);
    map.shards[id] = {.epoch = 1,
                      .primary = primary,
                      .backup = placement.partner_for(id, primary),
                      .solo = count == 1};
    placement.add(id, map.shards[id]);
  }
  // There is no data yet, so moves finish at once.
  for (ClusterMap next = rebalance(map); next.epoch != 1; next = rebalance(map)) {
    for (std::size_t id = 0; id < shards; ++id) {
      map.shards[id].primary = next.shards[id].primary;
      map.shards[id].backup = next.shards[id].backup;
    }
  }
  return map;
}

}  // namespace ff
