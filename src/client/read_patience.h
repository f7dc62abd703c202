// How long one call waits for its reads, and when it looks whether their agent is still there.
#pragma once

#include "client/read_site.h"

namespace ff {

// It reads no clock until the call first has to wait.
class ReadPatience {
 public:
  enum class Verdict : std::uint8_t {
    kWait,   // For `next_ns` at most.
    kMoved,  // The site has another agent, so the reads must start again.
    kTimedOut,
    kNoAgent,  // The time is up, and no agent has come back.
  };

  // The call has the job's timeout, which starts again as bytes arrive, and which a stall of the
  // thread puts off. One that has already waited for something else has a deadline.
  explicit ReadPatience(Nanos deadline = kNever) : first_deadline_(deadline) {}

  // Comes before each wait. A call that is only polling does not wait for the next agent either.
  enum class Manner : std::uint8_t { kWaiting, kPolling };
  Verdict judge(ReadSite& site, std::size_t arrived_bytes, Manner manner = Manner::kWaiting);
  // The thread is waiting for another read, and that time counts for this one too.
  void note_wait(Nanos timeout_ns);
  [[nodiscard]] Nanos next_ns() const { return next_ns_; }
  // For what the call does next.
  [[nodiscard]] Nanos deadline() { return deadline_ ? deadline_->at() : first_deadline_; }

 private:
  void begin(Nanos now, Nanos timeout_ns);

  Nanos first_deadline_;
  std::optional<CallDeadline> deadline_;
  std::size_t timeouts_earned_ = 0;
  Nanos look_period_ = 0;
  Nanos next_look_ = 0;
  Nanos next_ns_ = 0;
};

}  // namespace ff
