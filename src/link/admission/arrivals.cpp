#include "link/admission/arrivals.h"

namespace ff {

void Arrivals::add(const Answer& answer, bool is_shared, Pacer& pacer, Nanos now) {
  RateControl& control = pacer.control();
  const bool had_turn = answer.traffic != TrafficClass::kDemand;
  bytes_ += answer.bytes;
  if (answer.server == kNoServer) return;
  if (answer.server >= paths_.size()) paths_.resize(answer.server + 1);
  const Nanos path_ns = answer.round_trip_ns - answer.waited_ns;
  const Nanos lag_ns = paths_[answer.server].lag_of(path_ns, now);
  // A queue that delays no read matters only if it decides the jobs' shares, and those are decided
  // where prefetches wait longest.
  const bool decides_shares =
      is_shared && answer.traffic == TrafficClass::kPrefetch && lag_ns > answer.waited_ns;
  if (!had_turn || decides_shares) control.witness(lag_ns);
  if (!had_turn) return;

  // A server that holds requests back for about as long as the path does is the narrow place. The
  // queue is then its to remove, and asking more slowly would only cost this node's tenants their
  // share. But a server's window keeps such a queue short, and it soon ends.
  if (lag_ns <= 2 * control.tolerance_ns()) prompt_at_ = now;
  const bool is_excused =
      lag_ns < 2 * answer.waited_ns &&
      std::max(lag_ns, (now - prompt_at_) / 2) < 3 * (control.round_trip_ns() + control.slack_ns());
  const bool was_excused = least_ && least_->is_excused;
  if (!least_ || lag_ns <= least_->lag_ns)
    least_ = {now - path_ns, bytes_, lag_ns, path_ns - lag_ns};
  least_->is_excused = is_excused || was_excused;
  least_path_lag_ns_ = std::min(least_path_lag_ns_, answer.path_lag_ns);
  drain(lag_ns, pacer, now);
  if (now < next_at_) return;
  next_at_ = now + std::max(control.sample_gap_ns(), control.round_trip_ns() / 2);
  const double since_bytes =
      static_cast<double>(answer.round_trip_ns + now - least_->sent_at - path_ns) *
      control.bytes_per_ns();
  // Lag that a thread at either end has made delays no read, and tells nothing of the path's rate.
  least_->is_excused |= std::exchange(least_path_lag_ns_, kNever) < least_->lag_ns / 2;
  control.add(*least_, least_->bytes + since_bytes, now);
  least_.reset();
}

// Requests that were held up together are answered together, by several servers at once. The queue
// that this leaves at the node's own link would stand for long, since the pace is so near its rate.
void Arrivals::drain(Nanos lag_ns, Pacer& pacer, Nanos now) {
  const RateControl& control = pacer.control();
  round_.lag_ns = std::min(round_.lag_ns, lag_ns);
  const Nanos round_ns = now - round_.from;
  if (round_ns < std::max(control.round_trip_ns(), control.tolerance_ns())) return;
  const bool is_full = pacer.time_for(bytes_ - round_.bytes) > round_ns * 97 / 100;
  const Nanos standing_ns = control.own_part(round_.lag_ns) - control.tolerance_ns() / 2;
  // Half, since the next round will still see it.
  if (is_full && standing_ns > 0 && !control.is_trying()) {
    pacer.spend(Lane::kDemand,
                static_cast<double>(std::min(standing_ns / 2, round_ns)) * control.bytes_per_ns());
  }
  round_ = {now, bytes_};
}

}  // namespace ff
