#include "protocol/cluster_map.h"

namespace ff {

bool ClusterMap::is_well_formed() const {
  const auto listed = [&](ServerId server) { return server < servers.size(); };
  const auto sound = [&](const ShardConfig& shard) {
    return listed(shard.primary) && (shard.backup == kNoServer || listed(shard.backup)) &&
           shard.primary != shard.backup && std::ranges::all_of(shard.bases, listed);
  };
  return servers.size() <= kMaxServers && !shards.empty() && shards.size() <= kMaxShards &&
         std::ranges::all_of(shards, sound) && std::ranges::is_sorted(live_regions) &&
         std::ranges::all_of(weights, [](const TenantWeight& entry) { return entry.weight > 0; });
}

}  // namespace ff
