#include "link/scheduler/neighbour.h"

#include <algorithm>

#include "base/trial.h"

namespace ff {
namespace {

// A side that is this late for its turn has no thread to take it, so the link is not kept for it.
constexpr Nanos kLateNs = 200 * kMicrosecond;
// Nobody says when a backlog ends, so prefetches look again after so long.
constexpr Nanos kLookAgainNs = 5 * kMicrosecond;
// What all threads may have picked and not yet sent. More was refused, or was a surcharge.
constexpr double kUnsentBytesInAll = 64 * kWireBlockBytes;
constexpr double kLongestLeadBytes = 64 * kWireBlockBytes;

// An unchanged value leaves its cache line with the other side's cores.
template <typename T>
void publish(std::atomic<T>& place, T value) {
  if (place.load(std::memory_order_relaxed) != value) place.store(value, std::memory_order_relaxed);
}

}  // namespace

std::uint32_t Neighbour::before_pick(Pacer& pacer, WireLoad load, Nanos now) {
  if (load.is_short_of_cores) wire_.leeway.note_shortage(now);
  pacer.set_leeway(wire_.leeway.bytes(pacer.ceiling_bytes_per_ns(), now) * (1 + trial::knob(trial::kLeeway)));
  if (!is_reads()) count_strays(pacer, load, now);
  pacer.set_wire_busy(wire_.idle_at() - static_cast<double>(now));

  const SharedWire::Backlog& other = wire_.backlog_beside(side_);
  const Nanos next_turn = other.next_turn;
  const bool is_waiting = next_turn != 0 && now < next_turn + kLateNs;
  prefetches_wait_until_ = is_waiting ? std::max(next_turn, now) + kLookAgainNs + (pacer.leeway_bytes() > 0 ? trial::knob(trial::kLook) * kMicrosecond : 0) : 0;
  // Demand gives way only while the other side keeps the wire busy, so it never waits for a thread.
  for (std::size_t lane = 0; lane < rival_weights_.size(); ++lane) {
    rival_weights_[lane] = is_waiting ? other.weights[lane].load() : 0;
    const bool is_ahead = rival_weights_[lane] > 0 && lead_sign() * wire_.reads_leads[lane] > 0;
    demand_waits_until_[lane] = is_ahead ? pacer.wire_idle_at() : 0;
  }

  const std::uint32_t singles = wire_.singles_beside(side_);
  return singles - std::exchange(seen_singles_, singles);
}

// Those are what no scheduler has picked, such as acknowledgements. Nobody knows when they came, so
// they can fill the burst and no more.
void Neighbour::count_strays(const Pacer& pacer, WireLoad load, Nanos now) {
  const std::uint64_t strays = load.offered_bytes - wire_.picked_bytes;
  stray_bytes_ +=
      static_cast<double>(static_cast<std::int64_t>(strays - std::exchange(seen_strays_, strays)));
  const Nanos from = std::exchange(looked_at_, now);
  const Nanos room_ns = now + pacer.wire_time_for(kWireBurstBytes + pacer.leeway_bytes()) -
                        std::max(static_cast<Nanos>(wire_.idle_at()), from);
  const Nanos held_ns = std::min(pacer.wire_time_for(stray_bytes_), room_ns);
  if (held_ns > 0) wire_.hold(from, static_cast<double>(held_ns));
  stray_bytes_ = std::clamp(stray_bytes_, -kUnsentBytesInAll, 0.0);
}

void Neighbour::after_pick(const Pacer& pacer, Lane lane, const Pick& pick, Nanos now) {
  if (pick.bytes > 0) {
    wire_.hold(now, pick.bytes / pacer.ceiling_bytes_per_ns());
    wire_.picked_bytes += static_cast<std::uint64_t>(pick.bytes);
    publish(wire_.singles_of(side_), wire_.singles_of(side_) + pick.singles);
  }
  const auto index = static_cast<std::size_t>(lane);
  if (pick.demand_bytes_per_weight > 0 && rival_weights_[index] > 0) {
    std::atomic<double>& lead = wire_.reads_leads[index];
    const double kept = std::min(lead_sign() * lead, kLongestLeadBytes / rival_weights_[index]);
    publish(lead, lead_sign() * (kept + pick.demand_bytes_per_weight));
  }
  SharedWire::Backlog& own = wire_.backlog_of(side_);
  publish(own.next_turn, pick.next_turn);
  publish(own.weights[0], pick.weights[0]);
  publish(own.weights[1], pick.weights[1]);
}

}  // namespace ff
