// A file whose time of change says when a node last had an agent. A program that has been idle
// can't know otherwise: other starts may have come and gone since its own. It holds what
// wall_time_of_boot gave then, which shows any later step of the wall clock.
#pragma once

#include <filesystem>
#include <fstream>
#include <string>

#include "base/clock.h"

namespace ff {

inline constexpr Nanos kAgentPulsePeriod = 250 * kMillisecond;

inline std::filesystem::path agent_pulse(const std::filesystem::path& directory, unsigned node) {
  return directory / ("agent-" + std::to_string(node) + ".pulse");
}

// What this process's time namespace adds to clock_now.
inline Nanos clock_shift() {
  std::ifstream offsets("/proc/self/timens_offsets");
  std::string clock;
  Nanos seconds = 0;
  Nanos rest_ns = 0;
  while (clock != "boottime" && offsets >> clock >> seconds >> rest_ns) continue;
  return seconds * kSecond + rest_ns;
}

// The same in every time namespace.
inline Nanos wall_time_of_boot(Nanos shift_ns = clock_shift()) {
  return read_clock(CLOCK_REALTIME) - clock_now() + shift_ns;
}

}  // namespace ff
