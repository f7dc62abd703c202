// Lays out a cluster on this machine: its ports, its memory and its threads.
#pragma once

#include "cluster/local_cluster.h"
#include "cluster/ports.h"

namespace ff {

// As for daemons on hosts of their own, each with its part of `cores`. They claim cores only if
// there are enough for all.
struct CpuPlan {
  CpuOptions server;
  CpuOptions agent;
};
CpuPlan plan_cpus(std::size_t cores, const LocalOptions& options);

// All but the secret. Throws FF_INVALID if the options make no cluster.
ClusterConfig plan_cluster(const LocalOptions& options, const std::filesystem::path& directory,
                           PortReservations& ports);

// Keeps what was edited in the directory's last cluster file, unless the options change it. Ports
// and threads are planned for each start.
void keep_settings(const ClusterConfig& last, const LocalOptions& options, ClusterConfig& planned);

// What `--slowdown` would have given this timing.
Nanos slowdown_of(const Timing& timing);

// For one more server. Empty if none names a rack.
std::string smallest_rack(const ClusterConfig& config);

}  // namespace ff
