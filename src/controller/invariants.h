// What every change of the map keeps true, stated apart from the code that makes the changes.
#pragma once

#include "controller/transitions.h"

namespace ff {

// Does nothing unless invariants are checked.
void check_step(const ClusterMap& map, const News& news, const ClusterMap& next);

// The merge goes on, and no longer pulls from one of its bases. That takes a new epoch.
inline bool merges_without_a_base(const ShardConfig& old, const ShardConfig& shard) {
  const auto stays_a_base = [&](ServerId id) { return shard.is_base(id); };
  return old.merging && shard.merging && !std::ranges::all_of(old.bases, stays_a_base);
}

}  // namespace ff
