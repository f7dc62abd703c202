// What real processes spend outside the emulated wire. The simulator has no processors: these are
// delays, and nothing queues for a core. docs/scale.md compares the result with `fairfetch bench`.
#pragma once

#include "base/types.h"

namespace ff::sim {

// One way through two TCP stacks and the daemons' threads, and up to the jitter more.
inline constexpr Nanos kStackNs = 5 * kMicrosecond;
inline constexpr Nanos kStackJitterNs = 8 * kMicrosecond;
// A cache hit, with its cold 4 KB copy.
inline constexpr Nanos kHitNs = 900;
// A miss or a write, through the rings to the agent and back.
inline constexpr Nanos kRingsNs = 2 * kMicrosecond;
// For each row of a batch: finding it, copying it if it hit, and the agent's work if it missed or
// is written.
inline constexpr Nanos kRowLookupNs = 20;
inline constexpr Nanos kRowCopyNs = 30;
inline constexpr Nanos kRowMissNs = 100;

}  // namespace ff::sim
