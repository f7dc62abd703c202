// What a server's map lets it serve, as the machine publishes it to readers without its lock.
#pragma once

#include "server/extent_index.h"

namespace ff {

// No map has this shard. It holds the sealed blocks of all those for which a server stands in.
inline constexpr ShardId kStandInShard = ClusterMap::kMaxShards;

// It never changes. A reader keeps what it has read only if its view is still the current one.
struct ReadView {
  struct Shard {
    std::shared_ptr<const ExtentIndex> extents;  // Null if it serves nothing.
    Nanos leads_from = kNever;  // It serves writable regions from then on, once it is fenced.
    Epoch epoch = 0;
    bool is_full_copy = false;
    bool has_bases = false;   // They may repair a block, but only if its damage is found in time.
    bool is_partial = false;  // A block that it lacks may be on a disk.
  };

  MapPtr map = std::make_shared<ClusterMap>();
  std::shared_ptr<const std::vector<Shard>> shards = std::make_shared<std::vector<Shard>>();
  std::vector<RegionId> withheld;  // States that are owed to at unknown places: see OverdueDebts.
};

}  // namespace ff
