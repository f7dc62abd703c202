#include "link/admission/arrivals.h"

namespace ff {

void Arrivals::add(const Answer& answer, bool is_shared, RateControl& control, Nanos now) {
  const bool had_turn = answer.traffic != TrafficClass::kDemand;
  bytes_ += answer.bytes;
  if (answer.server == kNoServer) return;
  if (answer.server >= paths_.size()) paths_.resize(answer.server + 1);
  const Nanos path_ns = answer.round_trip_ns - answer.waited_ns;
  const Nanos lag_ns = paths_[answer.server].lag_of(path_ns, now);
  if (!had_turn || (is_shared && answer.traffic == TrafficClass::kPrefetch))
    control.witness(lag_ns);
  if (!had_turn) return;

  // A server that holds requests back for about as long as the path does is the narrow place. The
  // queue is then its to remove, and asking more slowly would only cost this node's tenants their
  // share.
  const Nanos own_lag_ns = 2 * answer.waited_ns > lag_ns ? 0 : lag_ns;
  if (!least_ || own_lag_ns <= least_->lag_ns) {
    least_ = {now - path_ns, bytes_, own_lag_ns, path_ns - lag_ns};
  }
  if (now < next_at_) return;
  next_at_ = now + control.sample_gap_ns();
  const double since_bytes =
      static_cast<double>(answer.round_trip_ns + now - least_->sent_at - path_ns) *
      control.bytes_per_ns();
  control.add(*least_, least_->bytes + since_bytes, now);
  least_.reset();
}

}  // namespace ff
