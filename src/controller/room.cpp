#include "controller/room.h"

#include "controller/capacity.h"
#include "protocol/keepers.h"

namespace ff {
namespace {

bool is_in_one(std::string ServerEntry::*place, const ClusterMap& map, const ShardConfig& shard) {
  const std::string& name = map.servers[shard.primary].*place;
  const auto is_beside_primary = [&](ServerId other) {
    return other != kNoServer && !name.empty() && map.servers[other].*place == name;
  };
  return is_beside_primary(shard.backup) || std::ranges::any_of(shard.bases, is_beside_primary);
}

// The next death may leave shards with no copy that is up. Small servers give only a part.
std::uint64_t room_to_stand_in(const std::vector<ServerEntry>& servers) {
  std::uint64_t blocks = Keepers::kStandInBlocks;
  for (const ServerEntry& server : servers) {
    if (server.up) blocks = std::min(blocks, server.capacity_blocks / 16);
  }
  return blocks;
}

}  // namespace

Room::Room(const std::vector<ServerEntry>& servers, const std::vector<ShardConfig>& shards,
           const Holdings& holdings)
    : servers_(servers), shards_(shards.size()), taken_(servers.size()), leaving_(servers.size()) {
  for (std::size_t index = 0; index < holdings.size(); ++index) {
    const auto server = static_cast<ServerId>(index);
    for (const Holding& holding : holdings[server]) {
      if (holding.shard >= shards.size() || !shards[holding.shard].has_role(server)) continue;
      Reports& reports = shards_[holding.shard];
      reports.blocks = std::max<std::int64_t>(reports.blocks, holding.blocks);
      reports.holders.emplace_back(server, holding);
    }
  }
  for (std::size_t id = 0; id < shards.size(); ++id) {
    const ShardConfig& shard = shards[id];
    const std::int64_t served = holding(static_cast<ShardId>(id), shard.primary).blocks;
    if (served != 0 && !shard.merging && !shard.primary_gone) shards_[id].blocks = served;
  }
}

Holding Room::holding(ShardId id, ServerId server) const {
  for (const auto& [holder, holding] : shards_[id].holders) {
    if (holder == server) return holding;
  }
  return {};
}

std::int64_t Room::size_on(ShardId id, ServerId server) const {
  return std::max<std::int64_t>(shards_[id].blocks, holding(id, server).blocks);
}

void Room::count(ShardId id, const ShardConfig& shard, int change) {
  if (!shard.primary_gone) taken_[shard.primary] += change * size_on(id, shard.primary);
  if (shard.backup != kNoServer) taken_[shard.backup] += change * size_on(id, shard.backup);
  for (const ServerId base : shard.bases) {
    if (base != shard.backup) leaving_[base] += change * std::int64_t{holding(id, base).blocks};
  }
}

void Room::keep_for_loads(const std::vector<ShardConfig>& shards, std::uint64_t sealed_blocks,
                          const std::set<ServerId>& loaded) {
  const auto is_up = [&](ServerId server) { return server != kNoServer && servers_[server].up; };
  std::vector<ShardId> loading;
  std::size_t stranded = 0;
  for (std::size_t id = 0; id < shards.size(); ++id) {
    const ShardConfig& shard = shards[id];
    const bool has_copy = is_up(shard.primary) || (is_up(shard.backup) && !shard.filling) ||
                          std::ranges::any_of(shard.bases, is_up);
    stranded += has_copy ? 0 : 1;
    const ServerId server = is_up(shard.primary) ? shard.primary : shard.backup;
    const bool is_loaded = loaded.contains(server) && shard.is_full_copy(server);
    if (!has_copy || (shard.lost_below != 0 && !is_loaded))
      loading.push_back(static_cast<ShardId>(id));
  }
  const std::size_t takers = std::ranges::count_if(servers_, stays);
  kept_ = static_cast<std::int64_t>(std::min(sealed_blocks, room_to_stand_in(servers_)));
  if (loading.empty() || takers == 0) return;
  const std::size_t shards_each = (loading.size() + takers - 1) / takers;
  const std::uint64_t share = sealed_blocks * shards_each / shards.size();
  const std::uint64_t blocks = (share + unevenness(share, sealed_blocks)) / shards_each;
  kept_ = std::max(kept_, static_cast<std::int64_t>((stranded + takers - 1) / takers * blocks));
  for (const ShardId id : loading) {
    count(id, shards[id], -1);
    shards_[id].blocks = std::max(shards_[id].blocks, static_cast<std::int64_t>(blocks));
    count(id, shards[id], 1);
  }
}

bool Room::fits(ShardId id, ServerId server) const {
  const Holding held = holding(id, server);
  const bool has_all = held.blocks >= shards_[id].blocks;
  return !held.is_short && (has_all || fullness_with(id, server) + part_of(server, kept_) <= 1);
}

double Room::fullness_with(ShardId id, ServerId server) const {
  return part_of(server, taken_[server] + leaving_[server] + size_on(id, server));
}

double Room::lasting_fullness_with(ShardId id, ServerId server) const {
  return part_of(server, taken_[server] + size_on(id, server));
}

double Room::part_of(ServerId server, std::int64_t blocks) const {
  return static_cast<double>(blocks) /
         static_cast<double>(std::max<std::uint64_t>(servers_[server].capacity_blocks, 1));
}

std::size_t count_without_room(const ClusterMap& map, const Holdings& holdings) {
  if (map.copies == 1 || std::ranges::count_if(map.servers, &ServerEntry::takes_copies) < 2) {
    return 0;
  }
  const Room room(map.servers, map.shards, holdings);
  std::size_t count = 0;
  for (std::size_t id = 0; id < map.shards.size(); ++id) {
    const ShardConfig& shard = map.shards[id];
    const bool is_alone = shard.backup == kNoServer && map.servers[shard.primary].up;
    count += is_alone || room.is_short(static_cast<ShardId>(id), shard.backup) ? 1 : 0;
  }
  return count;
}

bool is_away(const ClusterMap& map, ShardId id) {
  const auto is_outside = [&](ServerId server) {
    return server != kNoServer && map.servers[server].group != map.home_of(band_of(id));
  };
  return is_outside(map.shards[id].primary) || is_outside(map.shards[id].backup);
}

bool is_on_one_host(const ClusterMap& map, const ShardConfig& shard) {
  return is_in_one(&ServerEntry::host, map, shard);
}

bool is_in_one_rack(const ClusterMap& map, const ShardConfig& shard) {
  return is_in_one(&ServerEntry::rack, map, shard);
}

}  // namespace ff
