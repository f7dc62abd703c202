// What each job did between two looks at every agent: the figures of `fairfetch top --jobs`.
#pragma once

#include "cluster/activity.h"

namespace ff {

// Its agents are their jobs' packed accounts, and it has no servers.
Snapshot take_snapshot_of_jobs(const ClusterConfig& config);

// An object with the array "jobs", the one that waited most first, and "silent" as in
// describe_activity. `fairfetch top --help` lists the members.
nlohmann::json describe_jobs(const Snapshot& before, const Snapshot& after);

}  // namespace ff
