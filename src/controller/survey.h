// What one map offers to new regions, worked out once for all of them.
#pragma once

#include "controller/capacity.h"

namespace ff {

// Whether its primary answers. Otherwise it may wait for dead servers for as long as they are away.
bool is_served(const ClusterMap& map, const ShardConfig& shard);

struct Survey {
  struct Group {
    double room_blocks = 0;    // Its part of the cluster's.
    std::size_t servers = 0;   // That stay.
    std::vector<Slice> bands;  // Each without the shards that are not served.
  };

  explicit Survey(const ClusterMap& map);

  std::uint64_t cluster_id;
  Epoch epoch;
  std::uint64_t room_blocks;
  std::uint64_t repaired_room_blocks;  // If the servers that are down came back.
  std::vector<Group> groups;
  bool is_one_sound_group = true;  // It has every shard, and all are served.
};

}  // namespace ff
