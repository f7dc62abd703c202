#include "link/pacer.h"

#include <algorithm>
#include <cmath>
#include "/tmp/link/trace.h"

namespace ff {
namespace {

constexpr double kBlock = kWireBlockBytes;
// Under 1, so that errors drain. A node and a server use the same, or a tenant that is due nearly
// all of a server's link could not take it through one node.
constexpr double kUtilization = 0.985;
const double kBulkDepth = knob("BD",14) * kBlock;  // Leaves nearly 2 blocks of the burst for demand.
const double kBatchBytes = knob("BB",6) * kBlock;  // A send costs as much as five blocks.
// An empty bucket means that the sender came late and the wire went idle. It catches up with a
// larger batch, which may stand this long ahead of demand.
const double kCatchUpNs = knob("CU",6) * kMicrosecond;
constexpr Nanos kLeastDepthNs = 12 * kMicrosecond;
constexpr Nanos kBriefNs = 200 * kMicrosecond;
// How much demand may wait on the wire, where it can no longer be reordered.
constexpr double kDemandQueueNs = 2 * kMicrosecond;
constexpr double kOverdraftNs = 50 * kMicrosecond;  // Of a turn that is over half the burst.
// What overdraws a bucket is made up for, up to this long.
constexpr double kLongestDebtNs = 5 * kMillisecond;
// Bulk traffic keeps this part of its limit, whatever demand takes and whoever is silent.
constexpr double kCrawlPart = 1.0 / 9;
// A tenant's count over a second is off by up to one turn and one credit, so each is 0.5% of that.
constexpr double kTurnNs = 5 * kMillisecond;
constexpr double kCreditNs = 5 * kMillisecond;

std::uint32_t whole_blocks(double bytes) {
  return std::max(static_cast<std::uint32_t>(std::max(bytes, 0.0) / kBlock), 1U) * kWireBlockBytes;
}

Nanos time_to_drain(double bytes, double bytes_per_ns) {
  return bytes <= 0 ? 0 : 1 + static_cast<Nanos>(bytes / bytes_per_ns);
}

}  // namespace

Pacer::Pacer(double ceiling_gbps) : ceiling_(ceiling_gbps / 8 * kUtilization), control_(ceiling_) {}

void Pacer::advance(Nanos now, double other_bytes) {
  const auto passed_ns = static_cast<double>(now - std::exchange(now_, now));
  all_bytes_ += other_bytes;
  control_.note_unpaused(other_bytes, now);
  // Nobody knows when the other traffic came, so it can fill the burst and no more. Under a limit
  // that is on top of the bucket, which bulk traffic keeps full.
  const auto drain = [&](double& level, double rate, double least, double depth) {
    const double own =
        std::min(level - passed_ns * rate, 2 * kWireBurstBytes + kLongestDebtNs * rate);
    level = std::clamp(own + other_bytes, least, std::max(depth + kWireBurstBytes, own));
  };
  const bool is_limited = control_.limit() > 0;
  drain(wire_level_, ceiling_, 0, 0);
  // At the configured rate, a sender that comes late for what it was owed may use the wire's burst.
  drain(path_level_, control_.bytes_per_ns(), is_owed_ && !is_limited ? -kBulkDepth : 0,
        is_limited ? path_depth_ : 0);
  set_depth(is_limited);
  // A pause earns no burst, which would put back some of the queue that it removed.
  if (now - static_cast<Nanos>(passed_ns) < control_.paused_until())
    path_level_ = std::max(path_level_, path_depth_ - path_batch_);
}

// On a slow hop, what goes at once stands ahead of reads, and drains only by the hold's margin. It
// also passes for noise. So there the bucket is a part of the noise, unless that is very brief.
void Pacer::set_depth(bool is_limited) {
  const Nanos trip_ns = std::max(control_.round_trip_ns() / (is_limited ? 1 : 2), kLeastDepthNs);
  const Nanos noise_ns = std::max(control_.tolerance_ns(), unevenness_ns_);
  const auto [less_ns, more_ns] = std::minmax({trip_ns, noise_ns});
  const Nanos depth_ns = is_limited ? std::max(less_ns / 3, std::min(less_ns, kBriefNs)) : more_ns;
  const double depth = std::max(static_cast<double>(depth_ns) * control_.bytes_per_ns(), kBlock);
  path_batch_ = std::min<double>(whole_blocks(depth / (is_limited ? 2 : 1)), kBatchBytes);
  path_depth_ = std::min(depth, 2 * kBulkDepth) + path_batch_;
}

void Pacer::spend(Lane lane, double bytes) {
  wire_level_ += bytes;
  path_level_ += bytes;
  all_bytes_ += bytes;
  if (lane == Lane::kDemand) return control_.note_unpaused(bytes, now_);
  window_bytes_ -= bytes;
  crawl_at_ = std::max(crawl_at_, now_) + time_for(bytes / kCrawlPart);
  crawl_at_ = std::min(crawl_at_, now_ + time_for(std::max(bytes, kBatchBytes) / kCrawlPart));
  is_owed_ = bulk_due() > now_;
}

std::uint32_t Pacer::bulk_room() const {
  if (bulk_due() > now_) return 0;
  const double wire_room = kBulkDepth + (wire_level_ > 0 ? -wire_level_ : (KNOB("LW",0) ? catch_up_bytes() : kCatchUpNs * ceiling_));
  return whole_blocks(std::min({wire_room, path_depth_ - path_level_, window_bytes_}));
}

Nanos Pacer::bulk_due() const {
  return std::max({wire_due(), std::min(path_due(), crawl_at_), control_.paused_until()});
}

Nanos Pacer::wire_due() const { return wire_drained_to(kBulkDepth - path_batch_); }

// The rest of the depth lets a timer come late without idling the path.
Nanos Pacer::path_due() const {
  if (is_window_full()) return kNever;
  return now_ + time_to_drain(path_level_ + path_batch_ - path_depth_, control_.bytes_per_ns());
}

std::uint32_t Pacer::demand_room() const {
  const double room = demand_limit() - wire_level_;
  return room < 0 ? 0 : 1 + static_cast<std::uint32_t>(room);
}

Nanos Pacer::demand_due(std::uint32_t bytes) const {
  return wire_drained_to(demand_limit() - (bytes - 1));
}

std::uint32_t Pacer::turn_bytes(double share, std::uint32_t most) const {
  return whole_blocks(std::min<double>(share * kTurnNs * control_.bytes_per_ns(), most));
}

std::uint32_t Pacer::longest_turn_bytes() const {
  if (control_.limit() > 0) return whole_blocks(path_batch_);
  return whole_blocks(std::max(kWireBurstBytes / 2.0 + kBlock / 2, kOverdraftNs * ceiling_));
}

double Pacer::catch_up_bytes() const {
  const double noise_bytes = static_cast<double>(control_.tolerance_ns()) * KNOB("NP",0.5) * ceiling_;
  return std::max(kCatchUpNs * ceiling_, std::min<double>(noise_bytes, kWireBurstBytes));
}

double Pacer::credit_bytes() const { return kCreditNs * control_.bytes_per_ns(); }

double Pacer::demand_limit() const { return kWireBurstBytes + kDemandQueueNs * ceiling_; }

Nanos Pacer::wire_drained_to(double level) const {
  return now_ + time_to_drain(wire_level_ - level, ceiling_);
}

}  // namespace ff
