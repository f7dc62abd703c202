#pragma once

#include <gtest/gtest.h>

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

// As the servers would report shards of these sizes.
inline Holdings holdings_of(const ClusterMap& map, const std::vector<std::uint32_t>& sizes) {
  Holdings holdings(map.servers.size());
  for (std::size_t id = 0; id < map.shards.size(); ++id) {
    for (std::size_t server = 0; server < holdings.size(); ++server) {
      if (!map.shards[id].is_full_copy(static_cast<ServerId>(server))) continue;
      holdings[server].push_back({.shard = static_cast<ShardId>(id), .blocks = sizes[id]});
    }
  }
  return holdings;
}

inline ClusterMap settle(ClusterMap map, const News& news, const std::vector<std::uint32_t>& sizes,
                         std::uint64_t reserved) {
  map = repair(map, news, holdings_of(map, sizes), reserved);
  for (int round = 0; round < 1000; ++round) {
    const Epoch before = map.epoch;
    map = repair(map, every_fill_done(map), holdings_of(map, sizes), reserved);
    map = rebalance(map, holdings_of(map, sizes), reserved);
    if (map.epoch == before) return map;
  }
  ADD_FAILURE() << "the moves never end";
  return map;
}

inline std::uint64_t most_held(const ClusterMap& map, const std::vector<std::uint32_t>& sizes) {
  std::uint64_t most = 0;
  for (const std::vector<Holding>& held : holdings_of(map, sizes)) {
    std::uint64_t blocks = 0;
    for (const Holding& holding : held) blocks += holding.blocks;
    most = std::max(most, blocks);
  }
  return most;
}

}  // namespace ff
