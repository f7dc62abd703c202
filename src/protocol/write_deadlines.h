// How a write's deadline follows from its Channel::write_ends.
#pragma once

#include "protocol/job_rings.h"

namespace ff {

// The agent enforces the deadline. The program waits so much longer, in case that is paused.
inline constexpr Nanos kDeadlineGrace = 250 * kMillisecond;

// A batch has one timeout, or else one for each of its call's batches that are under way. The
// program then gives it up sooner, unless those keep ending.
constexpr Nanos latest_deadline(Nanos write_end, Nanos timeout_ns, Nanos now) {
  return std::clamp(write_end, now, now + kSlots * timeout_ns + kDeadlineGrace) - kDeadlineGrace;
}

}  // namespace ff
