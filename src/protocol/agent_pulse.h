// An empty file whose time of change says when a node last had an agent. A program that has been
// idle can't know otherwise: other starts may have come and gone since its own.
#pragma once

#include <filesystem>
#include <string>

#include "base/types.h"

namespace ff {

inline constexpr Nanos kAgentPulsePeriod = 250 * kMillisecond;

inline std::filesystem::path agent_pulse(const std::filesystem::path& directory, unsigned node) {
  return directory / ("agent-" + std::to_string(node) + ".pulse");
}

}  // namespace ff
