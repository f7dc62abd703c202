// Servers that run, though a controller doesn't hear them. One of another release can't speak to a
// controller at all, so only its admin port tells it from one that is gone.
#pragma once

#include <map>
#include <span>

#include "config/config.h"

namespace ff {

// For each server, the version of the wire protocol that it speaks.
using ServerVersions = std::map<ServerId, int>;

// Those of these servers that prove at their admin ports that they are running.
ServerVersions find_running(const ClusterConfig& config, std::span<const ServerId> ids,
                            Nanos timeout_ns);

// What an operator can do about those of another version, as a sentence. Empty if there are none.
std::string describe_other_versions(const ServerVersions& running);

}  // namespace ff
