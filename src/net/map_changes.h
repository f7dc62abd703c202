#pragma once

#include "protocol/cluster_map.h"

namespace ff::net {

// What a new map means for the daemon with this name, such as "server 2", in one line. Empty if
// no server or shard has changed.
std::string describe_changes(const ClusterMap& before, const ClusterMap& after,
                             std::string_view name);

}  // namespace ff::net
