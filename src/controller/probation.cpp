#include "controller/probation.h"

#include "protocol/lateness.h"

namespace ff {
namespace {

constexpr Nanos kCheckupsPerRound = 5;
constexpr int kNeededCheckups = 100;  // Ten seconds, by default.
constexpr int kMostDoublings = 6;
constexpr int kLateCheckup = -3;  // So three in four must be prompt: a busy host delays some.
// A link that carries this in time is good for 400 Mb/s.
constexpr double kLongestBytes = 512 << 10;
// One that was lost with its link is sent again after this.
constexpr Nanos kRoundsOfPatience = 4;

}  // namespace

Probation::Probation(const Timing& timing, int earlier_spells)
    : timing_(timing), needed_(kNeededCheckups << std::min(earlier_spells, kMostDoublings)) {}

std::optional<Checkup> Probation::next_checkup(std::uint64_t id, double link_gbps, Nanos now) {
  if (now < next_at_) return std::nullopt;
  if (std::exchange(id_, id) != 0) credit_ = 0;
  sent_at_ = now;
  peer_took_ns_ = kNever;
  next_at_ = now + kRoundsOfPatience * latency_round_ns(timing_);
  // A sound link takes half of the time that is allowed.
  const double link_bytes = link_gbps / 8 * static_cast<double>(late_ns(timing_)) / 2;
  const double longest = link_bytes > 0 ? std::min(link_bytes, kLongestBytes) : kLongestBytes;
  return Checkup{id, std::string(static_cast<std::size_t>(longest) >> halvings_, ' ')};
}

void Probation::on_answer(std::uint64_t id, bool is_from_peer, Nanos now) {
  if (id != id_ || id == 0) return;
  const Nanos took_ns = now - sent_at_;
  if (is_from_peer) {
    peer_took_ns_ = took_ns;
    return;
  }
  const bool is_late = took_ns >= late_ns(timing_) && took_ns / 2 > peer_took_ns_;
  if (is_late) {
    credit_ = std::max(credit_ + kLateCheckup, 0);
  } else if (halvings_ == 0) {
    credit_ = std::min(credit_ + 1, needed_);
  }
  halvings_ = std::clamp(halvings_ + (is_late ? 1 : -1), 0, kMostHalvings);
  // An even pace could fall in step with the stalls, and miss them all.
  const Nanos gap_ns = latency_round_ns(timing_) / kCheckupsPerRound;
  next_at_ = now + static_cast<Nanos>(mix(std::exchange(id_, 0)) % (3 * gap_ns / 2));
}

}  // namespace ff
