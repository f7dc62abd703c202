#pragma once

#include "base/local_socket.h"
#include "runtime/agent/agent_runtime.h"
#include "runtime/agent/node_claims.h"

namespace ff {

// Answers one program's calls until it hangs up, and then frees all that its job held.
void serve_job(const LocalSocket& socket, AgentRuntime& runtime, CatalogClient& catalog,
               NodeClaims& claims);
// Tells a program why it won't be served.
void refuse_job(const LocalSocket& socket, const Error& error);

}  // namespace ff
