#include "client/read_patience.h"

#include "client/batch.h"

namespace ff {
namespace {

// Looking for the agent takes a system call, so it is done ever less often.
constexpr Nanos kFirstLookPeriod = 4 * kMillisecond;
constexpr Nanos kLastLookPeriod = kProgramLookNs / 2;
// Other threads may want the site meanwhile.
constexpr Nanos kFollowingNs = 5 * kMillisecond;

}  // namespace

void ReadPatience::begin(Nanos now, Nanos timeout_ns) {
  deadline_.emplace(std::min(first_deadline_, now + timeout_ns), timeout_ns);
  look_period_ = kFirstLookPeriod;
  next_look_ = now + look_period_;
}

void ReadPatience::note_wait(Nanos timeout_ns) {
  if (!deadline_) begin(clock_now(), timeout_ns);
  std::ignore = deadline();
}

ReadPatience::Verdict ReadPatience::judge(ReadSite& site, std::size_t arrived_bytes,
                                          Manner manner) {
  const Nanos now = clock_now();
  const Nanos timeout_ns = site.agent()->timeout_ns();
  if (!deadline_) begin(now, timeout_ns);
  const std::size_t earned = arrived_bytes / kBytesPerTimeout;
  if (earned > std::exchange(timeouts_earned_, earned)) {
    deadline_.emplace(now + timeout_ns, timeout_ns);
  }
  const Nanos end = deadline();
  if (now >= next_look_ || now >= end || site.agent()->socket().is_known_lost()) {
    look_period_ = std::min(2 * look_period_, kLastLookPeriod);
    next_look_ = now + look_period_;
    if (site.agent()->is_lost()) {
      const Nanos until = manner == Manner::kPolling ? 0 : std::min(now + kFollowingNs, end);
      if (site.follow(until)) return Verdict::kMoved;
      if (now >= end) site.link().note_vain_wait();
      next_ns_ = kMillisecond;
      return now >= end ? Verdict::kNoAgent : Verdict::kWait;
    }
  }
  next_ns_ = std::min(end, next_look_) - now;
  return now >= end ? Verdict::kTimedOut : Verdict::kWait;
}

}  // namespace ff
