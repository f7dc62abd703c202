// Chooses the servers that hold each copy.
#pragma once

#include <vector>

#include "controller/capacity.h"
#include "controller/domains.h"
#include "controller/room.h"

namespace ff {

// Counts who holds what in one map. The caller removes a shard before changing it, and adds it
// afterwards.
class Placement {
 public:
  // `servers` must outlive it. A shard with no primary is not counted.
  Placement(const std::vector<ServerEntry>& servers, const std::vector<ShardConfig>& shards,
            const Holdings& holdings, std::uint64_t reserved_blocks = 0);

  void add(ShardId id, const ShardConfig& shard) { count(id, shard, 1); }
  void remove(ShardId id, const ShardConfig& shard) { count(id, shard, -1); }

  // The best server for the other copy of a shard that `keeper` holds, or kNoServer if no other is
  // up and has room. It prefers one that is not draining, then one in another rack and on another
  // host, then one that is not full, and only then one of the shard's group, which thus borrows
  // room when it must. Among those it takes the least crowded, then one that is lightly loaded and
  // shares few shards with `keeper`, so that a dead server's load spreads over its whole group.
  // If the hosts are too small to keep all that is reserved apart, room to grow comes before that.
  [[nodiscard]] ServerId partner_for(ShardId id, GroupId group, ServerId keeper) const;
  // Whether a server that stays would be farther from `keeper` than that, once it is up and has
  // room.
  [[nodiscard]] bool has_a_farther_server(ServerId keeper, int closeness) const;
  [[nodiscard]] const Room& room() const { return room_; }
  Room& room() { return room_; }

  // The server's copies, plus `more`, scaled to a server of average capacity.
  [[nodiscard]] double load(ServerId server, int more = 0) const {
    return (copies_[server] + more) * scale_[server];
  }
  // The part of the server that regions could fill if it took one more copy. 0 if the hosts have
  // room to keep all copies apart.
  [[nodiscard]] double promised_with_one_more(ServerId server) const;
  [[nodiscard]] int primaries(ServerId server) const { return primaries_[server]; }
  // The same within the shard's band, since a region may have no other. All are 0 in a cluster of
  // one group, whose regions have every band.
  [[nodiscard]] double band_load(ShardId id, ServerId server) const {
    return in_band_.empty() ? 0 : (in_band_[place(id, server)].copies + 1) * scale_[server];
  }
  [[nodiscard]] int band_primaries(ShardId id, ServerId server) const {
    return in_band_.empty() ? 0 : in_band_[place(id, server)].primaries;
  }
  [[nodiscard]] const Domains& domains() const { return domains_; }

 private:
  struct InBand {
    int copies = 0;
    int primaries = 0;
  };

  [[nodiscard]] std::size_t place(ShardId id, ServerId server) const {
    return band_of(id) * servers_.size() + server;
  }
  void count(ShardId id, const ShardConfig& shard, int change);

  const std::vector<ServerEntry>& servers_;
  Domains domains_;
  Room room_;
  double reserved_per_shard_ = 0;
  std::vector<InBand> in_band_;  // For each band and server.
  std::vector<double> scale_;
  std::vector<int> copies_;
  std::vector<int> primaries_;
  std::vector<int> shared_;  // Shards in common, for each pair of servers.
};

}  // namespace ff
