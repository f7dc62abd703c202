// Whether servers may be stopped now. A shard that is filling has one full copy, so stopping that
// forces a merge, and nobody serves the shard until it has ended.
#pragma once

#include <set>

#include "controller/room.h"

namespace ff {

// What a controller knows at one moment.
struct Situation {
  ClusterMap map;  // A server that it does not hear is down here.
  Holdings holdings;
  std::uint64_t reserved_blocks = 0;
  // By shard: whether a copy has blocks that are damaged, or has yet to load its sealed ones.
  std::vector<bool> is_unsound;
};

// Empty if every shard has all its copies, and none is moving or about to.
std::string why_not_at_rest(const Situation& now);

// Empty if stopping all these servers loses no data and stops no call. Only their groups need to be
// at rest for that.
std::string why_not_to_stop(const Situation& now, const std::set<ServerId>& servers);

}  // namespace ff
