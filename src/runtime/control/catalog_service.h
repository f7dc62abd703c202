#pragma once

#include "runtime/control/ledger.h"
#include "runtime/control/map_keeper.h"
#include "runtime/http/admin_server.h"

namespace ff {

// Who must act on the stored map before a call may return.
enum class Audience : std::uint8_t { kNobody, kServers, kEveryone };

// A node that has not confirmed a map, and how much longer such nodes may serve under an older one.
struct Silence {
  NodeId node = 0;
  Nanos wait_ns = 0;
};
// Returns once they act on it, or have had time enough to. Throws FF_UNAVAILABLE if some node may
// be able to go on without it for any time.
using AwaitMap = std::function<std::optional<Silence>(Audience audience)>;

// Registers the calls of agents and operators.
void serve_catalog(AdminServer& admin, Ledger& ledger, MapKeeper& keeper,
                   const AwaitMap& await_map);

}  // namespace ff
