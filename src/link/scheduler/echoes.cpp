#include "link/scheduler/echoes.h"

#include "base/invariant.h"
#include "link/echo.h"

namespace ff {
namespace {

// Echoes must take well under 1% of the demand thread, or they would set its p99.
constexpr Nanos kWitnessGapNs = 3 * kMillisecond;
// The window is what the limit sends in a round trip, a few tolerances, and a thread's hiccup.
constexpr Nanos kWindowTolerances = 2;
constexpr Nanos kSmoothing = 8;
constexpr Nanos kHiccupNs = kMillisecond;

}  // namespace

std::optional<Question> Echoes::ask(LinkId link, double bytes, Pacer& pacer, Nanos now) {
  const double before = std::exchange(bulk_bytes_, bulk_bytes_ + bytes);
  if (now < next_at_) return std::nullopt;
  const Nanos gap_ns = pacer.control().sample_gap_ns();
  // The first after a rest would only wake a thread for nothing.
  if (now - next_at_ > kWitnessGapNs + gap_ns) next_witness_at_ = now + kWitnessGapNs;
  Question question{link, now >= next_witness_at_ ? Lane::kDemand : Lane::kBulk, {++last_id_}};
  if (question.lane == Lane::kDemand) {
    next_witness_at_ = now + kWitnessGapNs;
  } else {
    next_at_ = now + gap_ns;
    marked_bytes_ = before;
    set_window(pacer);
  }
  // One slow peer is no slow path, so in doubt another is asked. Until it is prompt again, only
  // once.
  if (question.lane == Lane::kDemand || overdue_ns(pacer) > gap_ns) {
    LinkId& other = prompt_[prompt_[0] == link || prompt_[0] == kNoLink ? 1 : 0];
    if (other != kNoLink) question.link = std::exchange(other, kNoLink);
  }
  sent_[last_id_ % sent_.size()] = {question.link, question.lane, now, pacer.all_bytes() - bytes,
                                    before};
  return question;
}

void Echoes::answered(LinkId link, const Echo& echo, Pacer& pacer, Nanos now) {
  const Sent& sent = sent_[echo.id % sent_.size()];
  if (last_id_ - echo.id >= sent_.size() || sent.link != link) return;
  RateControl& control = pacer.control();
  const Nanos round_trip_ns = now - sent.at;
  const Nanos out_ns =
      static_cast<std::int32_t>(echo.answered_us - echo_stamp_us(sent.at)) * kMicrosecond;
  const auto [peer, is_new] = peers_.try_emplace(link);
  const auto lags = [&, &paths = peer->second](Nanos less_ns) {
    return std::pair(paths.round_trip.lag_of(round_trip_ns - less_ns, now),
                     paths.way_out.lag_of(out_ns - less_ns, now));
  };
  // A newcomer may be behind a queue, so at first it is taken to be no further than the others.
  if (is_new && control.round_trip_ns() > 0) lags(round_trip_ns - control.round_trip_ns());
  // The way out alone tells this direction's queue from the other's, but two clocks drift. The
  // round trip does not, and bounds it.
  const auto [both_ways_ns, way_out_ns] = lags(0);
  const Nanos lag_ns = std::min(both_ways_ns, way_out_ns);
  if (lag_ns <= control.tolerance_ns() && prompt_[0] != link && prompt_[1] != link) {
    prompt_ = {link, prompt_[prompt_[0] == kNoLink ? 1 : 0]};
  }
  if (sent.lane == Lane::kDemand) return control.witness(lag_ns);
  control.add({sent.at, sent.bytes, lag_ns, round_trip_ns - both_ways_ns}, pacer.all_bytes(), now);
  if (sent.bulk_bytes < acknowledged_bytes_) return;
  acknowledged_bytes_ = sent.bulk_bytes;
  unqueued_ns_ += (round_trip_ns - lag_ns - unqueued_ns_) / kSmoothing;
  set_window(pacer);
}

// Bytes after the last echo don't count, since no answer would acknowledge them.
Nanos Echoes::overdue_ns(const Pacer& pacer) const {
  FF_ASSERT(acknowledged_bytes_ <= marked_bytes_ && marked_bytes_ <= bulk_bytes_);
  const RateControl& control = pacer.control();
  return pacer.time_for(marked_bytes_ - acknowledged_bytes_) -
         std::max(control.round_trip_ns(), unqueued_ns_) -
         kWindowTolerances * control.tolerance_ns();
}

void Echoes::set_window(Pacer& pacer) const {
  pacer.set_window_full(overdue_ns(pacer) > kHiccupNs);
}

}  // namespace ff
