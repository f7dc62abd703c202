// An operator's word that etcd's records belong to the cluster of this file.
#pragma once

#include "config/config.h"

namespace ff {

// Gives the records to the file's controllers and secret, and takes them from all others, which
// can commit nothing afterwards. It needs only etcd, and changes no data. Returns the addresses
// that were listed before, or nothing if etcd has no records of such a cluster.
std::optional<std::vector<std::string>> adopt_records(const ClusterConfig& config);

}  // namespace ff
