// What both ends of a link agree on.
#pragma once

#include "base/types.h"

namespace ff {

struct LinkOptions {
  double gbps = 25;     // A ceiling: the wire may carry less.
  bool protect = true;  // Off, for drills: first come, first served, with no admission control.
};

// A block and its headers. Links count bytes, and this is what one block costs.
inline constexpr std::uint32_t kWireBlockBytes = kBlockBytes + 41;

// What a wire absorbs at once, before anything waits.
inline constexpr std::uint32_t kWireBurstBytes = 64 * 1024;

// A prefetched block that is not read this soon after it arrives settles as waste.
inline constexpr Nanos kUseWindow = 200 * kMillisecond;

// What a node allows a server to send it lapses after this long.
inline constexpr Nanos kAllowanceLifeNs = 50 * kMillisecond;

// kBatch is demand on the bulk lane, from a tenant that waits for many blocks or rows at once.
enum class TrafficClass : std::uint8_t { kDemand, kBatch, kRebuild, kPrefetch };

}  // namespace ff
