// A step whose rows share their gradients, as the rows of one bag do.
//
// The vectors go to a server once, in a BagGradients, ahead of the Writes that use them. A patch of
// such a Write lists the numbers of the vectors whose sum is its row's gradient. The server turns
// each Write into one with those sums as it arrives, so no other rule of writes knows of bags.
#pragma once

#include "protocol/step_terms.h"

namespace ff {

using VectorNumber = std::uint16_t;

// Each takes a server's time. A row with more bags gets their sum, which is about as short.
inline constexpr std::size_t kMostRowVectors = 64;
// A program's batch that has vectors, with all the sections that use them.
inline constexpr std::size_t kMostBagBatchBytes = 16 * kMaxWriteBytes;

// Bulk lane. It replaces the tenant's last one on its link. A server may forget it at any time, and
// then refuses the Writes that name it, with kRetry.
struct BagGradients {
  std::uint32_t id = 0;  // Never 0.
  TenantId tenant = 0;
  Payload vectors;  // Back to back, and then the writer's vectors_checksum.
};

inline std::uint32_t vectors_checksum(Bytes vectors) { return extend_checksum(1, vectors); }

}  // namespace ff
