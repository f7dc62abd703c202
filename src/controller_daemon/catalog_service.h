#pragma once

#include "admin/admin_server.h"
#include "controller_daemon/enforcer.h"
#include "controller_daemon/map_keeper.h"

namespace ff {

// Registers the calls of agents and operators.
void serve_catalog(AdminServer& admin, Ledger& ledger, MapKeeper& keeper, const Enforcer& enforcer);

}  // namespace ff
