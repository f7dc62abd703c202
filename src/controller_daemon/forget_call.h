// Both ends of the call by which an operator gives servers up for good.
#pragma once

#include <functional>
#include <set>

#include "admin/admin_server.h"
#include "controller_daemon/map_keeper.h"

namespace ff {

// `reports` gives what the controller has heard, for every id.
void serve_forget(AdminServer& admin, Ledger& ledger, MapKeeper& keeper,
                  std::function<std::vector<ServerReport>()> reports);

// Forgets all of them or none. Throws FF_INVALID if one is up, and FF_NOT_FOUND if one is unknown.
void forget_servers(const ClusterConfig& config, const std::set<ServerId>& ids);

[[noreturn]] void refuse_to_forget_live_server(ServerId id);

}  // namespace ff
