// How turns are cut, the same at a server and at a node.
#pragma once

#include <algorithm>

#include "link/pacer.h"

namespace ff {

// A tenant's queue runs dry whenever one of its threads is held up. It may make up for a gap this
// long, which is 0.5% of the window in which shares are promised.
inline constexpr Nanos kCreditNs = 5 * kMillisecond;

// A send costs as much as five blocks, so turns should be long. A tenant's count over a second is
// off by up to one turn, so a turn is at most what its share comes to in this time.
inline constexpr Nanos kTurnNs = 5 * kMillisecond;

// How many bytes a flow with this share of the link may have now: whole blocks, and at least one.
inline std::uint32_t turn_bytes(double share, const Pacer& pacer, std::uint32_t most) {
  const double bytes = std::min<double>(share * pacer.bytes_in(kTurnNs), pacer.fit_to_path(most));
  return std::max(static_cast<std::uint32_t>(bytes) / kWireBlockBytes, 1U) * kWireBlockBytes;
}

}  // namespace ff
