// Has every daemon of a local cluster record its tallies, and collects them.
#pragma once

#include "checkers/share.h"
#include "cluster/local_cluster.h"

namespace ff {

// A tenant that a run added.
struct Guest {
  std::string name;
  double weight = 1;
  std::string credential;
  TenantId id = 0;
};
TenantId tenant_id(const LocalCluster& cluster, const std::string& credential);

struct LinkRecord {
  std::vector<Timeline> servers;
  std::vector<Timeline> agents;
};

// A daemon that is restarted in between keeps the record of its first life.
void start_record(const LocalCluster& cluster, Role role, std::size_t id);
Timeline end_record(const LocalCluster& cluster, Role role, std::size_t id);
// The same for every server and agent.
void start_link_record(const LocalCluster& cluster);
LinkRecord end_link_record(const LocalCluster& cluster);

// A tenant's accuracy on a link is that of the blocks which that link carried.
std::vector<Timeline> uses_of_blocks_from(ServerId server, std::vector<Timeline> agents);

// Writes links.csv and tenants.csv, with times counted from `origin`. The drills' help gives the
// format.
void write_link_record(const LinkRecord& record, const std::vector<Guest>& guests, Nanos origin,
                       const std::filesystem::path& directory);

}  // namespace ff
