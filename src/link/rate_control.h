// One window of unconfirmed bulk bytes, after Swift (SIGCOMM 2020). It grows while samples are
// within a target, and shrinks once a round trip in proportion to their excess.
#pragma once

#include "link/link.h"

namespace ff {

// One timing of the bulk lane.
struct PathSample {
  Nanos sent_at = 0;
  double bytes = 0;  // All that crossed the path ahead of it, on either lane.
  Nanos lag_ns = 0;  // How much longer it took than on an idle path.
  Nanos idle_round_trip_ns = 0;
  bool is_excused = false;  // Its lag is another's to remove, and tells only of the noise.
};

class RateControl {
 public:
  explicit RateControl(double ceiling_bytes_per_ns)
      : ceiling_(ceiling_bytes_per_ns), limit_(ceiling_) {}

  void add(const PathSample& sample, double sent_bytes, Nanos now);
  void witness(Nanos /*lag_ns*/) {}
  void note_unpaused(double /*bytes*/, Nanos /*now*/) {}

  // The window is this much for a round trip and the slack, and is paced at this rate.
  [[nodiscard]] double bytes_per_ns() const { return limit_; }
  [[nodiscard]] double limit() const { return limit_ < ceiling_ ? limit_ : 0; }
  [[nodiscard]] Nanos slack_ns() const;
  // The target.
  [[nodiscard]] Nanos tolerance_ns() const;
  [[nodiscard]] Nanos round_trip_ns() const { return static_cast<Nanos>(round_trip_ns_); }
  [[nodiscard]] Nanos sample_gap_ns() const { return tolerance_ns() / 3; }

  [[nodiscard]] static Nanos paused_until() { return 0; }
  [[nodiscard]] static Nanos own_part(Nanos lag_ns) { return lag_ns; }
  [[nodiscard]] static bool is_trying() { return false; }

 private:
  double ceiling_;
  double limit_;
  PathSample last_;
  double samples_ = 0;
  double spread_ns_ = 0;
  double round_trip_ns_ = 0;
  Nanos round_from_ = 0;
  Nanos least_lag_ns_ = kNever;  // In this round.
};

}  // namespace ff
