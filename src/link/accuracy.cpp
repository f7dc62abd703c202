#include "link/accuracy.h"

#include <cmath>

namespace ff {

void Accuracy::add(std::uint64_t arrived_bytes, std::uint64_t used_bytes, Nanos now) {
  // More uses than arrivals tell of earlier blocks, and must count beside those. Fading in steps
  // keeps exp() off the path of each block.
  if (const Nanos age = now - faded_at_; age >= kMillisecond && used_bytes <= arrived_bytes) {
    const double least = std::min(1.0, kLeastMemoryBlocks * kWireBlockBytes / arrived_bytes_);
    const double kept = std::max(least, std::exp(-static_cast<double>(age) / kFadeNs));
    used_bytes_ *= kept;
    arrived_bytes_ *= kept;
    faded_at_ = now;
  }
  used_bytes_ += static_cast<double>(used_bytes);
  arrived_bytes_ += static_cast<double>(arrived_bytes);
}

}  // namespace ff
