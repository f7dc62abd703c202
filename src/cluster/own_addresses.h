// Keeps apart a local cluster and a copy of its folder.
//
// The copy has the same secret. Until `cluster up` has written its cluster file anew, it also has
// the same ports and the path of the other's etcd.
#pragma once

#include "config/config.h"

namespace ff {

// Throws if the cluster file has been copied here with the folder of a cluster that still exists.
void require_no_copy(const ClusterConfig& config);

// The same, and also if nothing runs here, and the folder has been moved or its ports are taken.
// Not for a daemon, which would drop its lock.
void require_own_addresses(const ClusterConfig& config);

// Throws if it is a copy in which links lead to the original's etcd or to its daemons' locks.
void require_own_files(const ClusterConfig& config);

}  // namespace ff
