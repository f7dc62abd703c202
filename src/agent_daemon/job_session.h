#pragma once

#include "agent_daemon/job_table.h"
#include "agent_daemon/node_holds.h"
#include "agent_daemon/owned_regions.h"
#include "agent_daemon/process_connection.h"

namespace ff {

// What all of a node's sessions use.
struct JobServices {
  AgentRuntime& runtime;
  CatalogClient& catalog;
  OwnedRegions& claims;
  NodeHolds& holds;
  JobTable& jobs;
  Roll& roll;
  const Registration& registration;
};

// Answers one process's calls until it hangs up, and then frees all that it held.
void serve_job(ProcessConnection& visit, const JobServices& node);
// Tells a program why it won't be served.
void refuse_job(const LocalSocket& socket, const std::exception& cause);

}  // namespace ff
