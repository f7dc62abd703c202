#pragma once

#include <nlohmann/json_fwd.hpp>

#include "controller/controller.h"
#include "runtime/control/ledger.h"

namespace ff {

// One controller's view of a founded cluster. docs/cli.md lists the members. `reports` has one
// entry for each server in the map at least. A controller that is cut off gives the servers as the
// map has them, and no count of degraded shards.
nlohmann::json describe_cluster(const Ledger::State& state,
                                const std::vector<ServerReport>& reports, bool is_cut_off);

// Why this controller's view of the servers is worth nothing, or an empty string.
std::string describe_cut(std::size_t controller, const ClusterMap& map,
                         const std::vector<ServerReport>& reports, bool reads_etcd);

}  // namespace ff
