#include "link/scheduler/echoes.h"

#include "base/invariant.h"
#include "link/echo.h"

namespace ff {
namespace {

// Echoes must take well under 1% of the demand thread, or they would set its p99.
constexpr Nanos kWitnessGapNs = 3 * kMillisecond;
// An answer costs both ends as much as a request does. On a slow link the gap between samples holds
// a block or two, so while the path is clear an echo waits for this much, which no wire queues.
constexpr double kClearPathBytes = kWireBurstBytes / 2.0;
constexpr double kClearWitnessBytes = 8 * kClearPathBytes;
constexpr Nanos kLongPathNs = kMillisecond;
constexpr Nanos kPromptLifeNs = 100 * kMillisecond;  // A peer that was prompt before may be dead.
constexpr Nanos kSmoothing = 8;
constexpr std::uint64_t kWitnessesToConvince = 2;  // One may be late by chance.

}  // namespace

std::optional<Question> Echoes::ask(LinkId link, double bytes, Pacer& pacer, Nanos now) {
  const double before = std::exchange(bulk_bytes_, bulk_bytes_ + bytes);
  const bool is_clear = pacer.control().limit() == 0 && pacer.control().round_trip_ns() > 0 &&
                        last_lag_ns_ <= pacer.control().tolerance_ns() && overdue_ns(pacer) <= 0;
  if (now < next_at_ || (is_clear && bulk_bytes_ - marked_bytes_ < kClearPathBytes)) {
    set_window(pacer);
    return std::nullopt;
  }
  const Nanos gap_ns = pacer.control().sample_gap_ns();
  // After a rest nothing is on its way, and a witness would only wake a thread for nothing.
  if (now - next_at_ > kWitnessGapNs + gap_ns) {
    next_witness_at_ = now + kWitnessGapNs;
    if (acknowledged_bytes_ == marked_bytes_) acknowledged_bytes_ = marked_bytes_ = before;
  }
  const bool wants_witness = now >= next_witness_at_ &&
                             (!is_clear || before - witnessed_bytes_ >= kClearWitnessBytes) &&
                             witness_for_(link) != kNoLink;
  Question question{link, wants_witness ? Lane::kDemand : Lane::kBulk, {++last_id_}};
  if (question.lane == Lane::kDemand) {
    witnessed_bytes_ = before;
    next_witness_at_ = now + kWitnessGapNs;
  } else {
    next_at_ = now + gap_ns;
    marked_bytes_ = before;
  }
  set_window(pacer);
  // One slow peer is no slow path, so in doubt the promptest is asked. It may have died, so every
  // eighth time another is.
  if (question.lane == Lane::kDemand || overdue_ns(pacer) > gap_ns) {
    const LinkId other = last_id_ % 8 != 0 ? prompt_[0] : link == prompt_[0] ? prompt_[1] : link;
    if (other != kNoLink) question.link = other;
  }
  if (question.lane == Lane::kDemand) question.link = witness_for_(question.link);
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
  peer->second.way_out.raise_to(out_ns - lag_ns);
  rank(sent, lag_ns, control, now);
  if (sent.lane == Lane::kDemand) {
    if (leeway_ != nullptr) leeway_->note_round_trip(round_trip_ns);
    return hear_witness(sent, lag_ns, control);
  }
  control.add({sent.at, sent.bytes, lag_ns, round_trip_ns - both_ways_ns,
               is_peers_own(sent, lag_ns, control)},
              pacer.all_bytes(), now);
  if (sent.bulk_bytes < acknowledged_bytes_) return;
  acknowledged_bytes_ = sent.bulk_bytes;
  unqueued_ns_ += (round_trip_ns - control.own_part(lag_ns) - unqueued_ns_) / kSmoothing;
  pacer.set_unevenness(
      std::min(2 * (unqueued_ns_ - control.round_trip_ns()), control.round_trip_ns()));
  // Opened by each answer, a full window keeps a queue standing until that is believed. A stall's
  // lag falls, and a short path's window holds too few echoes to show a rate.
  const Nanos tolerance_ns = control.tolerance_ns();
  is_draining_ = pacer.is_window_full() && acknowledged_bytes_ < marked_bytes_ &&
                 control.round_trip_ns() > kLongPathNs &&
                 control.own_part(lag_ns) > 2 * tolerance_ns &&
                 lag_ns > last_lag_ns_ - tolerance_ns / 2;
  last_lag_ns_ = lag_ns;
  set_window(pacer);
}

void Echoes::hear_witness(const Sent& sent, Nanos lag_ns, RateControl& control) {
  control.witness(lag_ns);
  if (lag_ns > control.tolerance_ns()) {
    ++late_witnesses_;
  } else if (2 * lag_ns <= control.tolerance_ns()) {
    clear_at_ = sent.at;
  }
}

// Nothing passes another in a queue on the server's path. So an echo that was still waiting long
// after a later witness had gone through waited elsewhere, and its peer's next ones will too.
bool Echoes::is_peers_own(const Sent& sent, Nanos lag_ns, const RateControl& control) {
  Peer& peer = peers_[sent.link];
  if (sent.at <= clear_at_ && sent.at + lag_ns - clear_at_ > control.long_lag_ns())
    peer.alone_until = late_witnesses_ + kWitnessesToConvince;
  return late_witnesses_ < peer.alone_until || witness_for_(sent.link) == kNoLink;
}

// A witness may go on another connection than the bulk traffic, so it can't vouch for one.
void Echoes::rank(const Sent& sent, Nanos lag_ns, const RateControl& control, Nanos now) {
  const Nanos tolerance_ns = control.tolerance_ns();
  // On a long path, one node's queue that passes for a slow hop costs a hold of most of a second.
  const bool is_strict = sent.lane == Lane::kBulk && control.round_trip_ns() > kLongPathNs;
  if (lag_ns <= tolerance_ns) {
    peers_[sent.link].prompt_at = now;
    const bool is_newest = sent.lane == Lane::kBulk && sent.bulk_bytes >= acknowledged_bytes_;
    if (is_newest && prompt_[0] != sent.link) prompt_ = {sent.link, prompt_[0]};
  }
  if (const auto second = peers_.find(prompt_[1]);
      second == peers_.end() || now - second->second.prompt_at > kPromptLifeNs) {
    prompt_[1] = kNoLink;
  } else if (lag_ns > (is_strict ? 1 : 2) * tolerance_ns && sent.link == prompt_[0]) {
    std::swap(prompt_[0], prompt_[1]);
  }
}

Nanos Echoes::overdue_ns(const Pacer& pacer) const {
  FF_ASSERT(acknowledged_bytes_ <= marked_bytes_ && marked_bytes_ <= bulk_bytes_);
  const RateControl& control = pacer.control();
  return pacer.time_for(marked_bytes_ - acknowledged_bytes_) -
         std::max(control.round_trip_ns(), unqueued_ns_);
}

// No answer would acknowledge the bytes after the last echo, so they alone never fill it.
void Echoes::set_window(Pacer& pacer) const {
  const Nanos slack_ns = pacer.control().slack_ns() + pacer.batch_ns();
  const Nanos unmarked_ns =
      acknowledged_bytes_ == marked_bytes_
          ? 0
          : std::min(pacer.time_for(bulk_bytes_ - marked_bytes_), slack_ns * 3 / 4);
  const Nanos free_ns = is_draining_ ? 0 : slack_ns - overdue_ns(pacer) - unmarked_ns;
  pacer.set_window(static_cast<double>(free_ns) * pacer.control().bytes_per_ns());
}

}  // namespace ff
