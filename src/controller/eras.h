// What the map remembers of a shard's resets, so that saved data that turns up later can be taken
// back, and never brings back a block that has been overwritten.
//
// An *era* is a shard's life from one reset to the next. For each whose blocks are missing, the map
// keeps the incarnations that were its last full copies, and the regions that it may have written.
//
// 1. A primary writes a region that is older than the last reset only once the map lists it for the
//    present era.
// 2. A server that finds the save of such an incarnation in its folder sends the blocks to their
//    primaries. The names that it looks for are `server-N.data`, and that with `.unused*` or
//    `.stray*`. For each shard a save counts only for the era that its coverage lies in, or with no
//    coverage, its map.
// 3. A primary takes a block only if it has none, and no later era that is missing may have written
//    the region. It replicates the block as it would a write.
// 4. Once all of an era's blocks are back and the shard has no bases, the map drops the era. A
//    block that no missing era may have written reads as zeros if it is unwritten.
//
// A copy that goes while the other is silent stays among the last full ones, and the primary
// commits nothing, until a controller hears that primary again. The map's size is bounded. Past 8
// regions in an era, it lists all from the oldest of them on. Past 8 missing eras of a shard, or as
// few as 3 with over 4,681 shards, it gives up the second and third oldest.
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
