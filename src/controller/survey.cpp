#include "controller/survey.h"

namespace ff {
namespace {

std::uint64_t room_once_repaired(ClusterMap map) {
  for (ServerEntry& server : map.servers) server.up = server.incarnation != 0;
  return room_blocks(map);
}

// The room that is kept for a loss serves for an absence too. So regions get what they would have
// got just before it, if that fits on the servers that are up.
std::uint64_t room_during_absences(const ClusterMap& map) {
  const std::uint64_t present = room_blocks(map);
  const auto is_awaited = [](const ServerEntry& server) { return server.awaited_since != 0; };
  if (map.copies == 1 || std::ranges::none_of(map.servers, is_awaited)) return present;
  ClusterMap before = map;
  for (ServerEntry& server : before.servers) server.up |= is_awaited(server);
  return std::max(present, std::min(room_blocks(before), room_for_two_copies(map.servers)));
}

}  // namespace

bool is_served(const ClusterMap& map, const ShardConfig& shard) {
  return map.servers[shard.primary].up && !shard.merging;
}

Survey::Survey(const ClusterMap& map)
    : cluster_id(map.cluster_id),
      epoch(map.epoch),
      room_blocks(room_during_absences(map)),
      repaired_room_blocks(room_once_repaired(map)),
      groups(map.group_count()) {
  std::uint64_t usable = 0;
  for (const ServerEntry& server : map.servers) usable += stays(server) ? usable_blocks(server) : 0;
  const double part =
      static_cast<double>(room_blocks) / static_cast<double>(std::max<std::uint64_t>(usable, 1));
  for (const ServerEntry& server : map.servers) {
    if (!stays(server)) continue;
    ++groups[server.group].servers;
    groups[server.group].room_blocks += part * static_cast<double>(usable_blocks(server));
  }

  std::vector<std::uint32_t> served(bands_for(map.shards.size()));
  for (std::size_t id = 0; id < map.shards.size(); ++id) {
    const bool is_sound = is_served(map, map.shards[id]);
    if (is_sound) served[band_of(id)] |= 1U << id % kBandShards;
    is_one_sound_group &= is_sound && map.home_of(band_of(id)) == map.home_of(0);
  }
  for (std::size_t index = 0; index < served.size(); ++index) {
    const auto band = static_cast<BandId>(index);
    if (served[band] != 0) groups[map.home_of(band)].bands.push_back({band, ~served[band]});
  }
}

}  // namespace ff
