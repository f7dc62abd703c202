#pragma once

#include "controller/transitions.h"

namespace ff {

inline constexpr std::uint64_t kCapacityBlocks = 100'000;

// Server n has incarnation 100 + n.
inline ServerEntry entry_of(std::size_t server) {
  return {.incarnation = 100 + server, .capacity_blocks = kCapacityBlocks};
}

inline std::vector<ServerEntry> entries(std::size_t count) {
  std::vector<ServerEntry> all;
  all.reserve(count);
  for (std::size_t id = 0; id < count; ++id) all.push_back(entry_of(id));
  return all;
}

inline News every_server_confirmed(const ClusterMap& map) {
  News news;
  for (std::size_t id = 0; id < map.servers.size(); ++id) news.confirmed.insert(id);
  return news;
}

inline News every_fill_done(const ClusterMap& map) {
  News news = every_server_confirmed(map);
  for (std::size_t id = 0; id < map.shards.size(); ++id) {
    news.filled[static_cast<ShardId>(id)] = map.shards[id].epoch;
  }
  return news;
}

}  // namespace ff
