#pragma once

#include "runtime/control/ledger.h"
#include "runtime/control/map_keeper.h"
#include "runtime/http/admin_server.h"

namespace ff {

// Who must act on the catalog's deletions before a call may return.
enum class Audience : std::uint8_t { kNobody, kServers, kEveryone };
// Returns once they act on the stored map, or have had time enough to. Throws FF_UNAVAILABLE if
// some job may be able to go on under an older one.
using AwaitMap = std::function<void(Audience audience)>;

// Registers the calls of agents and operators.
void serve_catalog(AdminServer& admin, Ledger& ledger, MapKeeper& keeper,
                   const AwaitMap& await_map);

}  // namespace ff
