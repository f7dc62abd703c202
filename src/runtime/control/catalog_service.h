#pragma once

#include <functional>

#include "runtime/control/ledger.h"
#include "runtime/http/admin_server.h"

namespace ff {

// Registers the calls of agents and operators. `on_change` follows each commit that they make.
void serve_catalog(AdminServer& admin, Ledger& ledger, const std::function<void()>& on_change);

}  // namespace ff
