#include "link/accuracy.h"

#include <cmath>
#include <utility>

namespace ff {

void Accuracy::add(std::uint64_t arrived_bytes, std::uint64_t used_bytes, Nanos now) {
  // The report that ends a silence tells of blocks from before it, so each fades the record only up
  // to the last. Fading in steps keeps exp() off the path of each block.
  const Nanos last = arrived_bytes > 0 ? std::exchange(reported_at_, now) : faded_at_;
  if (const Nanos age = last - faded_at_; age >= kMillisecond) {
    const double least = std::min(1.0, kLeastMemoryBlocks * kWireBlockBytes / arrived_bytes_);
    const double kept = std::max(least, std::exp(-static_cast<double>(age) / kFadeNs));
    used_bytes_ *= kept;
    arrived_bytes_ *= kept;
    faded_at_ = last;
  }
  used_bytes_ += static_cast<double>(used_bytes);
  arrived_bytes_ += static_cast<double>(arrived_bytes);
}

}  // namespace ff
