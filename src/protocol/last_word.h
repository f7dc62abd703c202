// How a controller tells a crash from a stop with a save. A server says that it will save, and then
// hangs up only once the controllers have heard that, or have heard nothing for too long to judge.
#pragma once

#include "protocol/machine.h"

namespace ff {

// A server that hangs up after a longer silence is not known to have crashed.
inline Nanos crash_silence_ns(const Timing& timing) { return std::min(timing.suspect_ns, kSecond); }

inline Nanos last_word_wait_ns(const Timing& timing) {
  return crash_silence_ns(timing) + 2 * timing.brisk_heartbeat_ns();
}

}  // namespace ff
