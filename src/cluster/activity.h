// What tenants and links did between two looks at every daemon: the figures of `fairfetch top`.
#pragma once

#include <nlohmann/json.hpp>

#include "config/config.h"

namespace ff {

// Each daemon's stats, or null where it did not answer.
struct Snapshot {
  Nanos at = 0;
  nlohmann::json controller;
  std::vector<nlohmann::json> servers;
  std::vector<nlohmann::json> agents;
};

Snapshot take_snapshot(const ClusterConfig& config, const std::string& agents_path = "/stats",
                       bool asks_servers = true);

// It gives "#ID" for one that no controller has named.
std::function<std::string(TenantId)> tenant_names(const Snapshot& snapshot);
nlohmann::json busiest_first(nlohmann::json rows, const char* key);

// An object with the arrays "tenants", "links", "nodes" and "shares" (one row for each tenant that
// prefetches on each link), busiest first, and "silent", the daemons that missed either look.
// `fairfetch top --help` lists the members. A ratio of nothing to nothing is null.
nlohmann::json describe_activity(const Snapshot& before, const Snapshot& after, double link_gbps);

}  // namespace ff
