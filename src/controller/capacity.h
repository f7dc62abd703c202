// How much regions may be promised. It counts as Placement places: by hosts, and by pinned shards.
#pragma once

#include <optional>

#include "protocol/cluster_map.h"
#include "protocol/region.h"

namespace ff {

// The part of a server's memory that regions may be promised. The rest absorbs uneven hashing.
inline constexpr std::uint64_t kUsableTenths = 9;
constexpr std::uint64_t usable_blocks(const ServerEntry& server) {
  return server.capacity_blocks / 10 * kUsableTenths;
}

// Whether the server may be counted on to hold copies.
constexpr bool stays(const ServerEntry& server) { return server.up && !server.draining; }
// A server that names no host has one of its own.
inline bool share_host(const ServerEntry& one, const ServerEntry& other) {
  return !one.host.empty() && one.host == other.host;
}
bool spans_hosts(const ClusterMap& map);

// How many blocks of regions the servers that stay can hold twice, on two hosts if they have two.
std::uint64_t room_for_two_copies(const std::vector<ServerEntry>& servers);
// How many they can hold with all their copies, both now and after any one has died. A death that
// would leave too few servers for the copies doesn't count, since there is then nowhere to rebuild.
std::uint64_t room_blocks(const ClusterMap& map);

// Whether a cluster with one copy of each shard has the servers to keep two.
bool can_add_second_copies(const ClusterMap& map, std::uint64_t reserved_blocks);

// Throws FF_FULL unless the other servers can take over. `map` has the server as draining.
void require_room_to_drain(const ClusterMap& map, ServerId server, std::uint64_t reserved_blocks);

// What regions take of single servers, where pinned ones make that uneven.
class ServerShares {
 public:
  explicit ServerShares(const ClusterMap& map) : map_(map), pinned_(map.servers.size()) {}

  void add(const RegionInfo& region);
  // Throws FF_FULL unless this one fits too. If it is not pinned, and must spare the servers
  // that pinned ones fill, it is given fewer of their shards.
  void place(RegionInfo& region) const;

 private:
  struct Shortage {
    ServerId server = kNoServer;
    std::uint64_t needed = 0;
    std::uint64_t free = 0;
  };

  [[nodiscard]] std::optional<Shortage> find_shortage(std::uint64_t blocks,
                                                      const std::vector<ShardId>& shards) const;
  // By server, of this many blocks that are spread over these shards, or over all if none is given.
  // It allows for uneven hashing.
  [[nodiscard]] std::vector<std::uint64_t> spread(std::uint64_t blocks,
                                                  const std::vector<ShardId>& shards) const;

  const ClusterMap& map_;
  std::vector<std::uint64_t> pinned_;  // By server.
  std::uint64_t unpinned_ = 0;
};

}  // namespace ff
