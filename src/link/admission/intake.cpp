#include "link/admission/intake.h"

#include <algorithm>
#include <utility>

namespace ff {
namespace {

constexpr std::uint32_t kSampleBlocks = 64;
// What batching at both ends adds to a busy path, with no queue.
constexpr Nanos kBusyPathNs = 100 * kMicrosecond;
constexpr double kLongestQueueBlocks = 16;
constexpr double kDrainBlocks = 512;  // A longer queue is drained while this many arrive.
constexpr double kSpeedUp = 1.03;     // For each sample without such a queue.
// A thread that was held up looks like a very slow one. These bound what that mistake costs.
constexpr Nanos kLimitLifeNs = 10 * kMillisecond;
constexpr double kSlowestNs = 40 * kMicrosecond;
constexpr double kCatchUpBlocks = 12;

}  // namespace

void Intake::arrived(Nanos lag_ns, Nanos now) {
  if (blocks_++ == 0) {
    began_at_ = now;
    least_lag_ns_ = kNever;
  }
  least_lag_ns_ = std::min(least_lag_ns_, lag_ns);
  if (blocks_ > kSampleBlocks && now > began_at_) adjust(now);
}

// While a queue stands, blocks arrive as fast as they can be taken in, so the sample gives the
// rate.
void Intake::adjust(Nanos now) {
  const double gap_ns = static_cast<double>(now - began_at_) / (std::exchange(blocks_, 0) - 1);
  const double queue_blocks = static_cast<double>(least_lag_ns_ - kBusyPathNs) / gap_ns;
  if (queue_blocks > kLongestQueueBlocks) {
    const double slower_ns = gap_ns / (1 - std::min(0.5, queue_blocks / kDrainBlocks));
    ns_per_block_ = std::min(slower_ns, kSlowestNs);
    lapses_at_ = now + kLimitLifeNs;
  } else {
    ns_per_block_ /= kSpeedUp;
  }
}

void Intake::asked(std::uint32_t blocks, Nanos now) {
  if (now >= lapses_at_) ns_per_block_ = 0;
  due_ = std::max(due_, now - static_cast<Nanos>(kCatchUpBlocks * ns_per_block_)) +
         static_cast<Nanos>(blocks * ns_per_block_);
}

Nanos IdlePath::lag_of(Nanos round_trip_ns, Nanos now) {
  if (now - renewed_at_ >= kSecond) {
    least_before_ns_ = std::exchange(least_ns_, kNever);
    renewed_at_ = now;
  }
  least_ns_ = std::min(least_ns_, round_trip_ns);
  return round_trip_ns - std::min(least_ns_, least_before_ns_);
}

}  // namespace ff
