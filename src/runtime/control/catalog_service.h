#pragma once

#include "runtime/control/ledger.h"
#include "runtime/control/map_keeper.h"
#include "runtime/http/admin_server.h"

namespace ff {

// Registers the calls of agents and operators.
void serve_catalog(AdminServer& admin, Ledger& ledger, MapKeeper& keeper);

}  // namespace ff
