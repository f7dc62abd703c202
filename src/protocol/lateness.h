// The times by which agents and controllers judge whether a server is slow.
#pragma once

#include "protocol/machine.h"

namespace ff {

// An answer that takes longer is late: 10 ms by default. A busy host loses a core for less.
constexpr Nanos late_ns(const Timing& timing) { return 2 * timing.retry_ns; }
// Servers are compared this often: twice a second by default.
constexpr Nanos latency_round_ns(const Timing& timing) { return 100 * timing.retry_ns; }

}  // namespace ff
