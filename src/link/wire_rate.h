// Learns what a wire really carries, from nothing but its byte counts.
#pragma once

#include "protocol/machine.h"

namespace ff {

// While a wire has a backlog it runs flat out, so timing the backlog gives its rate at once, with
// no feedback loop to swing. A wire that has become faster shows no sign of it, so a measurement
// expires, and the ceiling holds until the next backlog, which is a few blocks later if nothing
// has changed.
//
// A real device's backlog is too coarse to time: samples of an 80 Mb/s wire range from 0.1 to 400.
// There the ceiling stays, and the backlog alone holds the pacer back.
class WireRate {
 public:
  explicit WireRate(double ceiling_gbps) : ceiling_(ceiling_gbps / 8), rate_(ceiling_) {}

  void observe(Nanos now, WireLoad wire);
  [[nodiscard]] double bytes_per_ns() const { return rate_; }
  // When a second look would time a new backlog before it has drained.
  [[nodiscard]] Nanos look_at() const { return look_at_; }

 private:
  void measured(Nanos now);

  double ceiling_;
  double rate_;
  Nanos expires_at_ = kNever;
  Nanos look_at_ = kNever;
  Nanos seen_at_ = 0;
  WireLoad seen_;
  // Periods in which the wire is known to have been busy throughout, not yet used.
  Nanos busy_ns_ = 0;
  std::uint64_t busy_bytes_ = 0;
};

}  // namespace ff
