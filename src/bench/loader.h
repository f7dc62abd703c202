#pragma once

#include <string>
#include <vector>

#include "cluster/local_cluster.h"
#include "workload/read_checker.h"

namespace ff {

// Creates the regions as the default tenant's, through several nodes at once. Each block of
// regions[i] gets version 0 of the key {i + 1, block}, as Step::key() and ReadChecker expect.
void load_regions(const LocalCluster& cluster, const std::vector<RegionSpec>& regions);

// Reads the loaded regions' blocks afresh, and counts those that the checker finds wrong or stale.
std::uint64_t audit_blocks(const LocalCluster& cluster, const std::vector<BlockKey>& keys,
                           ReadChecker& checker, std::uint32_t timeout_ms);

// What any tenant with a grant passes to ff_open for regions[index].
std::string loaded_region_name(std::size_t index);

// Adds a tenant that may read and write every loaded region, and returns its credential.
std::string add_guest(LocalCluster& cluster, const std::string& name, double weight);

}  // namespace ff
