#include "link/path_gate.h"

#include <algorithm>
#include <cmath>

#include "link/pacer.h"

namespace ff {
namespace {

// Block by block, a slow path's packets and wake-ups cost more latency than they save, unless a
// batch would take longer than two round trips.
constexpr double kSmallestBatchBlocks = 3;
constexpr double kLargestBatchBlocks = 6;
constexpr double kLeastPart = 0.125;  // Of the limit, for bulk traffic, whatever else is sent.
constexpr double kLateTimerNs = 100 * kMicrosecond;
// Demand and a rebuild's floor may outrun the limit. Bulk traffic makes up for this much of that.
constexpr double kDebtBytes = 32 * kWireBlockBytes;

}  // namespace

void PathGate::observe(Nanos now, const PathLimit& limit, double other_bytes) {
  const double drained = static_cast<double>(now - std::exchange(now_, now)) * limit_.bytes_per_ns;
  const double most = is_limited() ? depth_bytes() + kDebtBytes : 0;
  level_ = std::clamp(level_ + other_bytes - drained, 0.0, most);
  least_level_ = std::max(least_level_ - kLeastPart * drained, 0.0);
  limit_ = limit;
}

void PathGate::spend(double bytes) {
  if (!is_limited()) return;
  if (room_bytes() >= batch_bytes()) least_level_ = std::min(least_level_ + bytes, depth_bytes());
  level_ += bytes;
}

std::uint32_t PathGate::admit(std::uint32_t blocks) const {
  if (now_ < limit_.paused_until) return 0;
  if (!is_limited()) return blocks;
  const double room = room_bytes();
  if (room < batch_bytes()) return 0;
  return static_cast<std::uint32_t>(std::min<double>(blocks, room / kWireBlockBytes));
}

Nanos PathGate::due() const {
  if (!is_limited()) return limit_.paused_until;
  const double over = std::min(batch_bytes() - (depth_bytes() - level_),
                               (batch_bytes() - (depth_bytes() - least_level_)) / kLeastPart);
  const Nanos wait_ns = over > 0 ? 1 + static_cast<Nanos>(over / limit_.bytes_per_ns) : 0;
  return std::max(now_ + wait_ns, limit_.paused_until);
}

double PathGate::room_bytes() const { return depth_bytes() - std::min(level_, least_level_); }

// Sends are dear, so batches are as long as they can be without a late timer idling the path.
double PathGate::batch_bytes() const {
  const double spare = std::max<double>(kWireBlockBytes, limit_.bytes_per_ns * kLateTimerNs);
  const double blocks =
      std::floor(std::max(depth_bytes() / 2, depth_bytes() - spare) / kWireBlockBytes);
  return std::min(blocks, kLargestBatchBlocks) * kWireBlockBytes;
}

double PathGate::depth_bytes() const {
  const double tolerated = limit_.bytes_per_ns * static_cast<double>(limit_.queue_ns);
  const double two_trips = 2 * limit_.bytes_per_ns * static_cast<double>(limit_.round_trip_ns);
  const double blocks =
      std::clamp(std::round(two_trips / kWireBlockBytes), 1.0, kSmallestBatchBlocks);
  return kWireBlockBytes + std::max(blocks * kWireBlockBytes, tolerated);
}

}  // namespace ff
