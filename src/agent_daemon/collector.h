// Gives a controller the node's leases: at the agent's start, when its lessor has failed, and when
// it has missed news. See controller/lease_book.h.
#pragma once

#include <stop_token>

#include "agent_daemon/agent_runtime.h"

namespace ff {

// A failure is only logged, since NodeLeases asks for the next try. From one thread at a time.
void collect_leases(AgentRuntime& runtime, CatalogClient& catalog,
                    const std::stop_token& stop = {});

}  // namespace ff
