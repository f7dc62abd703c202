// Each runs one daemon until SIGTERM or SIGINT, and throws if it can't start.
#pragma once

#include "config/config.h"

namespace ff {

void run_server(const ClusterConfig& config, ServerId id);
void run_agent(const ClusterConfig& config, NodeId id);
// It looks in the cluster `file` for servers that are added later.
void run_controller(const ClusterConfig& config, std::size_t id, const std::filesystem::path& file);

}  // namespace ff
