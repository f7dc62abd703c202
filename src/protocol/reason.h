// Why a server refuses a read or a write.
#pragma once

#include <cstdint>

namespace ff {

enum class Reason : std::uint8_t {
  kRetry,    // Wrong epoch, or not ready yet.
  kDropped,  // A prefetch found no room, or ran out of patience.
  kDeleted,
  kLost,
  kFull,
  kCorrupt,
  kCrowded,    // Ask the relay at the place that is given.
  kUnwritten,  // The block reads as zeros, but the asker is no sharer.
  kInDoubt,    // The block's shard changed after the write was applied to it.
  kInvalid,    // The pieces that were asked for make no sense.
};

}  // namespace ff
