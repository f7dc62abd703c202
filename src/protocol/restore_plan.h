// What the servers are asked to do for a restore. spec/table_restores.pml has the rules.
#pragma once

#include "protocol/snapshot_messages.h"

namespace ff {

// Whether its blocks are cut as the region's are, and each lies in the same shard. It takes 60 us
// for each GiB.
bool lies_like(const RegionInfo& saved, const RegionInfo& region, std::size_t shard_count);

// The passes, in their order. It throws unless the regions fit each other, since a program has
// chosen them. If a target is a state by itself, its lost and damaged blocks become zeros, so that
// the program can set them by steps.
std::vector<RegionCopy> plan_restore(std::span<const TableRestore> tables,
                                     std::span<const RegionInfo> sources,
                                     std::span<const RegionInfo> targets, std::size_t shard_count);

}  // namespace ff
