// Asks the catalog which of the handles that the agents have suspended are still granted.
// Nothing is at stake but time: a handle serves no call until it has its answer.
#pragma once

#include "agent_daemon/agent_runtime.h"

namespace ff {

inline constexpr Nanos kReopeningPeriodNs = 50 * kMillisecond;

// Those for which no controller answers stay suspended.
void reopen_suspended(AgentRuntime& runtime, CatalogClient& catalog);

}  // namespace ff
