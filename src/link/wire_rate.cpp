#include "link/wire_rate.h"

#include <algorithm>

namespace ff {
namespace {

// A sample covers the time that this many bytes take at the ceiling.
constexpr double kSampleBytes = kBlockBytes;
// A measurement lasts while the wire carries this much: 8 ms at 8 Gb/s. Each expiry costs one
// backlog of a few blocks, which well under 1% of demand reads meet.
constexpr double kLifetimeBytes = 8e6;
constexpr double kLongestLifetimeNs = 200 * kMillisecond;
// A stalled wire must not stop the pacer's clock.
constexpr double kLeastPartOfCeiling = 1e-3;

}  // namespace

void WireRate::observe(Nanos now, WireLoad wire) {
  if (wire.is_coarse) return;
  const std::uint64_t carried = wire.offered_bytes - wire.backlog_bytes;
  const std::uint64_t carried_before = seen_.offered_bytes - seen_.backlog_bytes;
  const bool busy_throughout = carried < seen_.offered_bytes;  // The same bytes still wait.
  if (now >= look_at_) look_at_ = kNever;
  // A sample runs until there is progress.
  if (busy_throughout && carried <= carried_before) return;
  if (busy_throughout) {
    busy_ns_ += now - seen_at_;
    busy_bytes_ += carried - carried_before;
    if (static_cast<double>(busy_ns_) * ceiling_ >= kSampleBytes) measured(now);
  } else if (wire.backlog_bytes > 0) {
    look_at_ = now + 1 + static_cast<Nanos>(static_cast<double>(wire.backlog_bytes) / 2 / rate_);
  } else if (now >= expires_at_) {
    rate_ = ceiling_;
    expires_at_ = kNever;
  }
  seen_ = wire;
  seen_at_ = now;
}

void WireRate::measured(Nanos now) {
  const double sample = static_cast<double>(busy_bytes_) / static_cast<double>(busy_ns_);
  rate_ = std::clamp(sample, ceiling_ * kLeastPartOfCeiling, ceiling_);
  expires_at_ = now + static_cast<Nanos>(std::min(kLifetimeBytes / rate_, kLongestLifetimeNs));
  busy_ns_ = 0;
  busy_bytes_ = 0;
}

}  // namespace ff
