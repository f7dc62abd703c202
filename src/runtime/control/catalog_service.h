#pragma once

#include "runtime/control/ledger.h"
#include "runtime/control/map_keeper.h"
#include "runtime/http/admin_server.h"

namespace ff {

// Who must act on the catalog's deletions and revocations before a call may return.
enum class Audience : std::uint8_t { kNobody, kServers, kEveryone };
// Returns once they act on the stored map, or have had time enough to. `holders` are the nodes with
// sealed regions open that the call concerns, and it returns those that have not answered. Throws
// FF_UNAVAILABLE if some job may be able to go on under an older map for any time.
using AwaitMap = std::function<std::vector<NodeId>(Audience audience, std::vector<NodeId> holders)>;

// Registers the calls of agents and operators.
void serve_catalog(AdminServer& admin, Ledger& ledger, MapKeeper& keeper,
                   const AwaitMap& await_map);

}  // namespace ff
