#pragma once

#include "runtime/control/enforcer.h"
#include "runtime/control/map_keeper.h"
#include "runtime/http/admin_server.h"

namespace ff {

// Registers the calls of agents and operators.
void serve_catalog(AdminServer& admin, Ledger& ledger, MapKeeper& keeper, const Enforcer& enforcer);

}  // namespace ff
