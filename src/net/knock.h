#pragma once

#include <string_view>

#include "protocol/cluster_map.h"

namespace ff::net {

// Whether this incarnation answers at its address, or something there takes calls and says nothing,
// as a paused process does. False if the address can't be reached, and true if this process has no
// descriptor to try it with. Blocks for a few seconds at most.
bool may_be_running(const ServerEntry& server, std::string_view secret);

}  // namespace ff::net
