// Says when a link has room. It is handed the time, and knows nothing of tenants.
#pragma once

#include <limits>

#include "link/rate_control.h"
#include "protocol/machine.h"

namespace ff {

// Two leaky buckets, which all traffic fills.
//
// One drains at the configured rate, and models a wire that absorbs a burst before anything waits.
// Bulk traffic may use only part of that burst, so a demand read finds the rest free.
//
// The other drains at RateControl's limit, and holds back only bulk traffic, so a limit that is too
// low delays no single read. A path may absorb no burst, so this one is only as deep as the path's
// own noise.
class Pacer {
 public:
  explicit Pacer(double ceiling_gbps);

  // Call before asking for room. `other_bytes` have crossed since the last call, and were not
  // spent.
  void advance(Nanos now, double other_bytes = 0);
  // Counts bytes that will reach the wire, now or a round trip later. Negative: they won't.
  void spend(Lane lane, double bytes);
  // For a wire that it shares with another pacer: how long that stays busy. Call it after advance.
  void set_wire_busy(double duration_ns) { wire_level_ = std::max(duration_ns, 0.0) * ceiling_; }
  // Bulk traffic crawls once it has spent this much more.
  void set_window(double bytes) {
    window_bytes_ = bytes;
    is_owed_ &= !is_window_full();
  }
  // How late the threads at the path's ends often come. A burst as short as that is lost in it.
  void set_unevenness(Nanos unevenness_ns) { unevenness_ns_ = unevenness_ns; }
  [[nodiscard]] bool is_window_full() const { return window_bytes_ <= 0; }

  // In bytes, which the last item may overdraw. Bulk room is 0 until it is enough for a batch.
  [[nodiscard]] std::uint32_t bulk_room() const;
  [[nodiscard]] std::uint32_t demand_room() const;
  // When that room will be above 0, or this much.
  [[nodiscard]] Nanos bulk_due() const;
  [[nodiscard]] Nanos wire_due() const;  // Like bulk_due, at the configured rate.
  [[nodiscard]] Nanos wire_idle_at() const { return wire_drained_to(0); }
  [[nodiscard]] Nanos demand_due(std::uint32_t bytes) const;
  // How long a turn may be for a flow with this share of the link: at least a block.
  [[nodiscard]] std::uint32_t turn_bytes(double share, std::uint32_t most) const;
  // A turn may briefly overdraw the wire, but not a path that has been found slower.
  [[nodiscard]] std::uint32_t longest_turn_bytes() const;
  // What a sender that came late may send at once, beyond its burst.
  [[nodiscard]] double catch_up_bytes() const;
  // How much a flow that was away may catch up on.
  [[nodiscard]] double credit_bytes() const;
  [[nodiscard]] Nanos time_for(double bytes) const {
    return static_cast<Nanos>(bytes / control_.bytes_per_ns());
  }

  [[nodiscard]] Nanos batch_ns() const { return time_for(path_batch_); }
  [[nodiscard]] Nanos wire_time_for(double bytes) const {
    return static_cast<Nanos>(bytes / ceiling_);
  }
  [[nodiscard]] double ceiling_bytes_per_ns() const { return ceiling_; }
  [[nodiscard]] double all_bytes() const { return all_bytes_; }  // Ever.
  [[nodiscard]] RateControl& control() { return control_; }
  [[nodiscard]] const RateControl& control() const { return control_; }

 private:
  void set_depth(bool is_limited);
  [[nodiscard]] double demand_limit() const;
  [[nodiscard]] Nanos wire_drained_to(double level) const;
  [[nodiscard]] Nanos path_due() const;

  double ceiling_;  // Bytes a nanosecond.
  RateControl control_;
  double wire_level_ = 0;
  double path_level_ = 0;
  double path_depth_ = 0;
  double path_batch_ = 0;
  Nanos unevenness_ns_ = 0;
  double window_bytes_ = std::numeric_limits<double>::infinity();
  Nanos crawl_at_ = 0;    // From then on, one item may go whatever the path's bucket holds.
  bool is_owed_ = false;  // Bulk traffic took all its room, and so probably waits for more.
  double all_bytes_ = 0;
  Nanos now_ = 0;
};

}  // namespace ff
