// What the servers have of each shard, and so where another copy would fit.
#pragma once

#include <set>
#include <vector>

#include "protocol/messages.h"

namespace ff {

// As each server last reported, by ServerId. Reports may be old or missing, so they only guide the
// choice of a server: each one keeps to its capacity by itself, and says when it falls short.
using Holdings = std::vector<std::vector<Holding>>;

// A copy counts at its shard's whole size from when it is named, so fills don't compete for room.
class Room {
 public:
  // Up to this fullness copies are shared out by number, and beyond it by size: hashing is uneven,
  // and a server must not fill up while others have room.
  static constexpr double kCrowded = 0.75;
  // Beyond this a group borrows room from others. It is a little more than regions are promised, so
  // that uneven hashing alone scatters no copies.
  static constexpr double kFull = 0.92;

  // Starts with no shard counted. `servers` must outlive it. Reports count only for those who have
  // a part in the shard as `shards` has it, since the others delete what they have.
  Room(const std::vector<ServerEntry>& servers, const std::vector<ShardConfig>& shards,
       const Holdings& holdings);

  void count(ShardId id, const ShardConfig& shard, int change);
  // First copies go before second ones. A shard that has lost all its copies gets its sealed blocks
  // back from the disks, so room is kept for those, also while its servers are only down. Every
  // shard must be counted. The servers that have `loaded` all their shards need no more.
  void keep_for_loads(const std::vector<ShardConfig>& shards, std::uint64_t sealed_blocks,
                      const std::set<ServerId>& loaded);
  // For a shard that is not counted.
  [[nodiscard]] bool fits(ShardId id, ServerId server) const;
  // The part of the server's capacity that would then be taken.
  [[nodiscard]] double fullness_with(ShardId id, ServerId server) const;
  // The same, once the copies that are leaving the server have gone.
  [[nodiscard]] double lasting_fullness_with(ShardId id, ServerId server) const;
  [[nodiscard]] std::int64_t blocks(ShardId id) const { return shards_[id].blocks; }
  [[nodiscard]] bool is_empty(ShardId id) const { return shards_[id].blocks == 0; }
  [[nodiscard]] std::uint32_t blocks_on(ShardId id, ServerId server) const {
    return holding(id, server).blocks;
  }
  [[nodiscard]] bool is_short(ShardId id, ServerId server) const {
    return holding(id, server).is_short;
  }

 private:
  struct Reports {
    // What a fill would copy: the primary's, or for a merge the most that any server has. Another
    // copy may have more, from writes that it applied as the primary and never replicated.
    std::int64_t blocks = 0;
    std::vector<std::pair<ServerId, Holding>> holders;
  };

  [[nodiscard]] Holding holding(ShardId id, ServerId server) const;
  [[nodiscard]] std::int64_t size_on(ShardId id, ServerId server) const;
  [[nodiscard]] double part_of(ServerId server, std::int64_t blocks) const;

  const std::vector<ServerEntry>& servers_;
  std::vector<Reports> shards_;
  std::vector<std::int64_t> taken_;    // By server.
  std::vector<std::int64_t> leaving_;  // What bases take, besides.
  std::int64_t kept_ = 0;              // On each server, for shards that are on none.
};

// The shards that lack a second copy, or can't complete one, only because no server has room.
std::size_t count_without_room(const ClusterMap& map, const Holdings& holdings);

// Whether a copy is outside the home group of the shard's band.
bool is_away(const ClusterMap& map, ShardId id);

// Whether the primary's host has a part of the second copy, which is the backup and the bases.
bool is_on_one_host(const ClusterMap& map, const ShardConfig& shard);
// The same for a named rack.
bool is_in_one_rack(const ClusterMap& map, const ShardConfig& shard);

}  // namespace ff
