// Sealed blocks need no lease, so only a running agent can end their hits once they are deleted or
// revoked. It keeps putting off its *vigil*, and programs take no such hit after that.
#pragma once

#include "base/types.h"

namespace ff {

// No sealed hit comes later than this after the agent last ran.
inline constexpr Nanos kVigilNs = 5 * kSecond;
// Less the drift of clocks, and the time between two looks of a program.
inline constexpr Nanos kVigilTermNs = kVigilNs - 200 * kMillisecond;
inline constexpr Nanos kWatchPeriodNs = 100 * kMillisecond;
// An agent whose vigil has lapsed serves nothing until it knows what it has missed, or for this
// many periods. That outlasts a call to a controller that hangs.
inline constexpr int kWatchesToCatchUp = 30;

}  // namespace ff
