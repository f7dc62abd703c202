#include "controller/room.h"

#include "controller/capacity.h"

namespace ff {

Room::Room(const std::vector<ServerEntry>& servers, const std::vector<ShardConfig>& shards,
           const Holdings& holdings)
    : servers_(servers), shards_(shards.size()), taken_(servers.size()) {
  for (std::size_t index = 0; index < holdings.size(); ++index) {
    const auto server = static_cast<ServerId>(index);
    for (const Holding& holding : holdings[server]) {
      if (holding.shard >= shards.size() || !shards[holding.shard].has_role(server)) continue;
      Reports& reports = shards_[holding.shard];
      reports.blocks = std::max<std::int64_t>(reports.blocks, holding.blocks);
      reports.holders.emplace_back(server, holding);
    }
  }
}

Holding Room::holding(ShardId id, ServerId server) const {
  for (const auto& [holder, holding] : shards_[id].holders) {
    if (holder == server) return holding;
  }
  return {};
}

void Room::count(ShardId id, const ShardConfig& shard, int change) {
  const std::int64_t whole = change * shards_[id].blocks;
  if (!shard.primary_gone) taken_[shard.primary] += whole;
  if (shard.backup != kNoServer) taken_[shard.backup] += whole;
  for (const ServerId base : shard.bases) {
    if (base != shard.backup) taken_[base] += change * std::int64_t{holding(id, base).blocks};
  }
}

Room::Fit Room::fit(ShardId id, ServerId server) const {
  const Holding held = holding(id, server);
  if (held.is_short) return Fit::kNone;
  const auto needed = static_cast<std::uint64_t>(taken_[server] + shards_[id].blocks);
  if (needed <= usable_blocks(servers_[server])) return Fit::kEasy;
  const bool has_all = held.blocks == shards_[id].blocks;
  return has_all || needed <= servers_[server].capacity_blocks ? Fit::kTight : Fit::kNone;
}

std::size_t count_without_room(const ClusterMap& map, const Holdings& holdings) {
  if (std::ranges::count_if(map.servers, &ServerEntry::takes_copies) < 2) return 0;
  const Room room(map.servers, map.shards, holdings);
  std::size_t count = 0;
  for (std::size_t id = 0; id < map.shards.size(); ++id) {
    const ShardConfig& shard = map.shards[id];
    const bool is_alone = shard.backup == kNoServer && map.servers[shard.primary].up;
    count += is_alone || room.is_short(static_cast<ShardId>(id), shard.backup) ? 1 : 0;
  }
  return count;
}

}  // namespace ff
