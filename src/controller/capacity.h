// How much regions may be promised. It counts as Placement places: by racks, hosts and shards.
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

std::string format_room(std::uint64_t blocks);

// How far hashing may take a server past its share of so many blocks: three standard deviations.
std::uint64_t unevenness(std::uint64_t share, std::uint64_t blocks);

// Whether the server may be counted on to hold copies.
constexpr bool stays(const ServerEntry& server) { return server.up && !server.draining; }
// Whether those that stay are on several.
bool spans_hosts(const ClusterMap& map);
bool spans_racks(const ClusterMap& map);

// How many blocks of regions the servers that stay can hold twice, as far apart as they can be.
std::uint64_t room_for_two_copies(const std::vector<ServerEntry>& servers);
// How many they can hold with all their copies, both now and after any one server or named rack
// has died. A loss that would leave one server doesn't count, since there is nowhere to rebuild.
std::uint64_t room_blocks(const ClusterMap& map);

// Whether a cluster with one copy of each shard has the servers to keep two.
bool can_add_second_copies(const ClusterMap& map, std::uint64_t reserved_blocks);

// Throws FF_FULL unless the other servers can take over. `map` has the server as draining.
void require_room_to_drain(const ClusterMap& map, ServerId server, std::uint64_t reserved_blocks);
// Throws FF_INVALID if the drain would leave every copy in one rack, or on one host.
void require_copies_to_stay_apart(const ClusterMap& map, ServerId server);

// What regions take of single servers, where pinned ones make that uneven.
class ServerShares {
 public:
  // Starts with the regions that are not pinned.
  ServerShares(const ClusterMap& map, const std::vector<double>& blocks_by_band);

  void add(std::uint64_t blocks, const std::vector<ShardId>& shards);
  // Throws FF_FULL unless a region that is pinned to these shards fits too.
  void require_room(std::uint64_t blocks, const std::vector<ShardId>& shards) const;
  // Whether one that is not pinned fits beside those that are.
  [[nodiscard]] bool has_room(std::uint64_t blocks, const std::vector<ShardId>& shards) const {
    return !find_shortage(blocks, shards, false);
  }
  // Leaves out shards of the servers that pinned regions fill, until it fits. Throws FF_FULL if it
  // never does.
  [[nodiscard]] std::vector<ShardId> spare_full_servers(std::uint64_t blocks,
                                                        std::vector<ShardId> shards) const;

 private:
  struct Shortage {
    ServerId server = kNoServer;
    std::uint64_t needed = 0;
    std::uint64_t free = 0;
  };

  [[nodiscard]] std::optional<Shortage> find_shortage(std::uint64_t blocks,
                                                      const std::vector<ShardId>& shards,
                                                      bool is_pinned) const;
  [[noreturn]] void refuse(const Shortage& shortage) const;
  // By server, of this many blocks that are spread over these shards. It allows for uneven hashing.
  [[nodiscard]] std::vector<std::uint64_t> spread(std::uint64_t blocks,
                                                  const std::vector<ShardId>& shards) const;

  const ClusterMap& map_;
  std::vector<std::uint64_t> pinned_;  // By server.
  std::vector<std::uint64_t> unpinned_;
};

}  // namespace ff
