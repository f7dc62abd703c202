// What the map remembers of a shard's resets, so that saved data that turns up later can be taken
// back, and never brings back a block that has been overwritten.
#pragma once

#include "protocol/cluster_map.h"

namespace ff {

// Of an era that has ended, in a shard with that `lost_below`.
bool has_only_deleted_regions(const Era& era, RegionId lost_below, const ClusterMap& map);

// A full copy's id has joined again without its data. That is remembered until `forget_holders`.
void note_holder(ShardConfig& shard, const ServerEntry& gone);
// The shard has a primary that is up and heard, which will take writes that those lack.
void forget_holders(ShardConfig& shard);
// The shard's eras once `next` has reset it.
std::vector<Era> eras_after_reset(const ShardConfig& shard, const ClusterMap& next);
void allow_writes(ShardConfig& shard, RegionId region);
// All of that era's blocks are in the present copies.
void recover_era(ShardConfig& shard, Epoch end, const ClusterMap& map);

}  // namespace ff
