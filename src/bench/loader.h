#pragma once

#include <set>
#include <string>
#include <vector>

#include "local/local_cluster.h"
#include "workload/read_checker.h"

namespace ff {

// Creates the regions as their owners', through several nodes at once. Each block of
// regions[i] gets version 0 of the key {i + 1, block}, as Step::key() and ReadChecker expect.
void load_regions(LocalCluster& cluster, const std::vector<RegionSpec>& regions);

// Reads the loaded regions' blocks afresh, and counts those that the checker finds wrong or stale.
std::uint64_t audit_blocks(const LocalCluster& cluster, const std::vector<RegionSpec>& regions,
                           const std::vector<BlockKey>& keys, ReadChecker& checker,
                           std::uint32_t timeout_ms);

// What any tenant with a grant passes to ff_open for regions[index].
std::string loaded_region_name(std::size_t index, std::uint32_t owner = 0);

// Adds a tenant that may read and write these owners' regions, and returns its credential.
std::string add_guest(LocalCluster& cluster, const std::string& name, double weight,
                      const std::set<std::uint32_t>& owners = {0});

}  // namespace ff
