#include "link/pacer.h"

#include <algorithm>

namespace ff {
namespace {

// Under 1, so that errors drain. A node and a server use the same, or a tenant that is due nearly
// all of a server's link could not take it through one node.
constexpr double kUtilization = 0.985;
constexpr double kBurstBytes = 64 * 1024;
constexpr double kBulkLimit = 14 * kWireBlockBytes;  // Leaves nearly 2 blocks for demand.
constexpr double kBatchBytes = 6 * kWireBlockBytes;
// An empty bucket means that the sender came late and the wire went idle. It catches up with a
// larger batch, which may stand this long ahead of demand.
constexpr double kCatchUpNs = 6 * kMicrosecond;
// How much demand may wait on the wire, where it can no longer be reordered.
constexpr double kDemandQueueNs = 2 * kMicrosecond;
// A node hears of an answer some time after its wire counted it. This much of that lag is evened
// out instead of being taken for other traffic.
constexpr double kLagBytes = 32 * kWireBlockBytes;

}  // namespace

Pacer::Pacer(double ceiling_gbps)
    : rate_(ceiling_gbps), bytes_per_ns_(rate_.bytes_per_ns() * kUtilization) {}

void Pacer::observe(Nanos now, WireLoad wire) {
  foreign_ += static_cast<double>(wire.offered_bytes - offered_bytes_);
  offered_bytes_ = wire.offered_bytes;
  const double drained = static_cast<double>(now - now_) * bytes_per_ns_;
  // Other traffic can fill the burst. Whether it went further, only the backlog can say.
  level_ = std::clamp(level_ + std::max(foreign_, 0.0) - drained, 0.0,
                      std::max(kBurstBytes, level_ - drained));
  backlog_bytes_ = static_cast<double>(wire.backlog_bytes);
  if (backlog_bytes_ > 0) level_ = std::max(level_, kBurstBytes + backlog_bytes_);
  path_.observe(now, wire.path, std::max(foreign_, 0.0));
  foreign_ = std::clamp(foreign_, -kLagBytes, 0.0);
  now_ = now;
  rate_.observe(now, wire);
  bytes_per_ns_ = rate_.bytes_per_ns() * kUtilization;
}

void Pacer::defer_to_wire() { level_ = std::min(level_, kBurstBytes + backlog_bytes_); }

std::uint32_t Pacer::batch_room() const {
  const double room = level_ > 0 ? kBulkLimit - level_ : kBulkLimit + kCatchUpNs * bytes_per_ns_;
  return room < kBatchBytes ? 0
                            : static_cast<std::uint32_t>(room / kWireBlockBytes) * kWireBlockBytes;
}

std::uint32_t Pacer::demand_room() const {
  const double room = demand_limit() - level_;
  return room < 0 ? 0 : 1 + static_cast<std::uint32_t>(room);
}

Nanos Pacer::batch_due() const {
  return std::min(drained_to(kBulkLimit - kBatchBytes), rate_.look_at());
}

Nanos Pacer::demand_due(std::uint32_t bytes) const {
  return drained_to(demand_limit() - (bytes - 1));
}

double Pacer::demand_limit() const { return kBurstBytes + kDemandQueueNs * bytes_per_ns_; }

Nanos Pacer::drained_to(double level) const {
  return level_ <= level ? now_ : now_ + 1 + static_cast<Nanos>((level_ - level) / bytes_per_ns_);
}

}  // namespace ff
