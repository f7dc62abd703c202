// Chooses the servers that hold each copy.
#pragma once

#include <vector>

#include "controller/capacity.h"
#include "controller/room.h"

namespace ff {

// Counts who holds what in one map. The caller removes a shard before changing it, and adds it
// afterwards.
class Placement {
 public:
  // `servers` must outlive it. A shard with no primary is not counted.
  Placement(const std::vector<ServerEntry>& servers, const std::vector<ShardConfig>& shards,
            const Holdings& holdings);

  void add(ShardId id, const ShardConfig& shard) { count(id, shard, 1); }
  void remove(ShardId id, const ShardConfig& shard) { count(id, shard, -1); }

  // The best server for the other copy of a shard that `keeper` holds, or kNoServer if no other is
  // up and has room. It prefers one that is not draining, then one on another host, then one that
  // is least crowded, then one that is lightly loaded and shares few shards with `keeper`, so that
  // a dead server's load spreads over all.
  [[nodiscard]] ServerId partner_for(ShardId id, ServerId keeper) const;
  [[nodiscard]] const Room& room() const { return room_; }

  // The server's copies, plus `more`, scaled to a server of average capacity.
  [[nodiscard]] double load(ServerId server, int more = 0) const {
    return (copies_[server] + more) * scale_[server];
  }
  [[nodiscard]] int copies(ServerId server) const { return copies_[server]; }
  [[nodiscard]] int primaries(ServerId server) const { return primaries_[server]; }
  [[nodiscard]] bool share_host(ServerId one, ServerId other) const {
    return ff::share_host(servers_[one], servers_[other]);
  }

 private:
  void count(ShardId id, const ShardConfig& shard, int change);

  const std::vector<ServerEntry>& servers_;
  Room room_;
  std::vector<double> scale_;
  std::vector<int> copies_;
  std::vector<int> primaries_;
  std::vector<int> shared_;  // Shards in common, for each pair of servers.
};

}  // namespace ff
