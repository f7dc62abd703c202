// Which servers form a group, and which bands each group has. See groups.cpp.
#pragma once

#include "protocol/cluster_map.h"

namespace ff {

// For a server that the map doesn't have yet: the group that has the fewest servers at work.
GroupId group_for(const ServerEntry& newcomer, const ClusterMap& map);

// Merges groups that are too small, splits those that are too large, trades servers between those
// that lean on one rack, and adds bands to those that have too few. It moves no copy, and the new
// shards have no servers yet. Afterwards it would change nothing more.
void regroup(ClusterMap& map);

// By GroupId: whether one of its servers has a part in a shard that is being repaired or moved.
std::vector<bool> busy_groups(const ClusterMap& map);

}  // namespace ff
