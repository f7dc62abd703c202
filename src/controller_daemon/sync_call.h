// A controller's answer to `sync`. Names count as synced only once their regions are on the disks,
// so a sync that fails holds up no replacement.
#pragma once

#include "admin/admin_server.h"
#include "controller_daemon/ledger.h"

namespace ff {

// The request may name a "tenant", one "region", and the "up_to" of an earlier answer. With
// "despite_losses" it waits only for what some server may have, and promises nothing of any name.
Json sync_state(const Json& request, const Ledger::State& state, Edit& edit);

}  // namespace ff
