// Stands for the noise of a real path: a delay that varies, with a long tail of stalls.
#pragma once

#include "base/types.h"

namespace ff {

// How much later than on an idle path a frame arrives, if it is due at `due`. It depends on nothing
// else, so both lanes meet the same noise, and a busy path no more of it than a quiet one.
//
// The median is `jitter_ns`. About 4% of the time the path is stalled, for six times that at the
// median. Half of those stalls hit every path at once. The caller keeps each lane in order.
Nanos jitter_at(Nanos due, Nanos jitter_ns, std::uint64_t path);

}  // namespace ff
