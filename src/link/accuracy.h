// How much of what a tenant lately prefetched was used.
#pragma once

#include <algorithm>

#include "link/link.h"

namespace ff {

// Bytes used over bytes that arrived, each fading with its age. Waste is known only when its time
// to be used has run out, so a ratio that waited for it would call every newcomer accurate.
class Accuracy {
 public:
  static constexpr Nanos kFadeNs = 200 * kMillisecond;  // Bytes this old count 1/e.
  // Fading stops at this much, so that going quiet clears no record.
  static constexpr double kLeastMemoryBlocks = 16;
  // Keeps some prefetches flowing, without which a tenant could never show that it has improved.
  static constexpr double kFloor = 0.05;

  void add(std::uint64_t arrived_bytes, std::uint64_t used_bytes, Nanos now);
  [[nodiscard]] double value() const {
    return std::clamp(used_bytes_ / arrived_bytes_, kFloor, 1.0);
  }

 private:
  double used_bytes_ = kWireBlockBytes;  // A newcomer is trusted until its first blocks arrive.
  double arrived_bytes_ = kWireBlockBytes;
  Nanos faded_at_ = 0;
};

}  // namespace ff
