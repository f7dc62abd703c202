// Which shards and servers a region depends on, and how much of it is out of reach.
#pragma once

#include "protocol/cluster_map.h"
#include "protocol/region.h"

namespace ff {

// Those that its blocks are hashed over, sorted.
std::vector<ShardId> shards_of(const RegionInfo& region, const ClusterMap& map);
// Those that have a copy of any of its blocks, or will when it is written. Sorted.
std::vector<ServerId> servers_of(const RegionInfo& region, const ClusterMap& map);
// Its blocks in shards whose every copy is on dead servers, or was lost since the region was made.
// Controllers don't see writes, so a lost block counts even after it has been written again.
std::uint64_t lost_blocks(const RegionInfo& region, const ClusterMap& map);
// Throws FF_DATA_LOST if a shard with one of its extents has been reset since it was created, and
// has not got its blocks back.
void require_no_loss(const RegionInfo& region, const ClusterMap& map);

// For a region that is about to grow: the oldest map that keeps servers from taking its new blocks
// for lost ones. If that is the next map, `list_size` must make it so.
Epoch first_map_for_growth(const RegionInfo& region, const ClusterMap& map);
// Throws FF_DATA_LOST if the map has no room for it.
ClusterMap list_size(const RegionInfo& region, ClusterMap map);

}  // namespace ff
