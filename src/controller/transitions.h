// The only ways in which one map follows another: the table in docs/protocol.md, as pure functions.
#pragma once

#include <map>
#include <set>

#include "protocol/messages.h"

namespace ff {

// What a controller has learned that its map does not say yet.
struct News {
  struct Join {
    ServerEntry entry;
    std::uint64_t resumes = 0;  // The incarnation whose data it has, or 0.
  };
  std::map<ServerId, Join> joins;  // New incarnations.
  std::map<ServerId, bool> up;     // Servers newly suspected, or heard again.
  std::map<ShardId, Epoch> filled;
  std::set<ServerId> confirmed;  // They have seen the map that marked them up.

  [[nodiscard]] bool empty() const {
    return joins.empty() && up.empty() && filled.empty() && confirmed.empty();
  }
};

// The first map, with both copies of each shard full. `shards` may be 0 for a number that suits.
ClusterMap first_map(std::uint64_t cluster_id, std::vector<ServerEntry> servers,
                     std::size_t shards);

// The map with the news applied, and every shard repaired as far as it can be. Its epoch is one
// higher, unless nothing changed.
ClusterMap repair(const ClusterMap& map, const News& news);

// The map with one round of moves that empty draining servers, part copies that share a host, and
// even out the load. Its epoch is one higher, unless there is nothing to do or a shard is degraded.
ClusterMap rebalance(const ClusterMap& map);

// Whether the shard lacks a full copy on a server that is up.
bool is_degraded(const ClusterMap& map, const ShardConfig& shard);

}  // namespace ff
