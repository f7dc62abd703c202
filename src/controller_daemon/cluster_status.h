#pragma once

#include <nlohmann/json_fwd.hpp>

#include "controller/controller.h"
#include "controller/stopping.h"
#include "controller_daemon/ledger.h"

namespace ff {

// One controller's view of a founded cluster. cli/status.cpp lists members. `reports` has one
// entry for each server in the map at least. A controller that is cut off gives the servers as the
// map has them, and no count of degraded shards.
nlohmann::json describe_cluster(const Ledger::State& state,
                                const std::vector<ServerReport>& reports, bool is_cut_off);

// The same view, for deciding whether servers may be stopped.
Situation situation_in(const Ledger::State& state, const std::vector<ServerReport>& reports);

// A link also closes when it is reset, and its server may then run on, cut off, or save and stop.
// Leaves `has_crashed` set only where this host shows that the server has ended without a save.
void confirm_crashes(const ClusterConfig& config, std::vector<ServerReport>& reports);

// Which servers the shards with no copy up wait for, and what to do. Empty if none waits.
std::string describe_outage(const ClusterMap& map, const std::vector<ServerReport>& reports);

// Why this controller's view of the servers is worth nothing, or an empty string.
std::string describe_cut(std::size_t controller, const ClusterMap& map,
                         const std::vector<ServerReport>& reports, bool reads_etcd);

}  // namespace ff
