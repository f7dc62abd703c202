// What the servers have of each shard, and so where another copy would fit.
#pragma once

#include <vector>

#include "protocol/messages.h"

namespace ff {

// As each server last reported, by ServerId. Reports may be old or missing, so they only guide the
// choice of a server: each one keeps to its capacity by itself, and says when it falls short.
using Holdings = std::vector<std::vector<Holding>>;

// A copy counts at its shard's whole size from when it is named, so fills don't compete for room.
class Room {
 public:
  enum class Fit : std::uint8_t { kEasy, kTight, kNone };

  // Starts with no shard counted. `servers` must outlive it. Reports count only for those who have
  // a part in the shard as `shards` has it, since the others delete what they have.
  Room(const std::vector<ServerEntry>& servers, const std::vector<ShardConfig>& shards,
       const Holdings& holdings);

  void count(ShardId id, const ShardConfig& shard, int change);
  // For a shard that is not counted.
  [[nodiscard]] Fit fit(ShardId id, ServerId server) const;
  [[nodiscard]] bool is_short(ShardId id, ServerId server) const {
    return holding(id, server).is_short;
  }

 private:
  struct Reports {
    std::int64_t blocks = 0;  // The most that any server has.
    std::vector<std::pair<ServerId, Holding>> holders;
  };

  [[nodiscard]] Holding holding(ShardId id, ServerId server) const;

  const std::vector<ServerEntry>& servers_;
  std::vector<Reports> shards_;
  std::vector<std::int64_t> taken_;  // By server.
};

// The shards that lack a second copy, or can't complete one, only because no server has room.
std::size_t count_without_room(const ClusterMap& map, const Holdings& holdings);

}  // namespace ff
