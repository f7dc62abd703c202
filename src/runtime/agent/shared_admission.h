// One Admission for all of a node's partitions, so that weights and accuracy hold across them.
//
// Each partition saves up what it has to report, and hands it over when it next looks for a turn:
// so the lock is taken once for several blocks. Whoever looks also gives out the others' turns.
#pragma once

#include "base/block_copy.h"
#include "link/admission/admission.h"
#include "runtime/host.h"
#include "runtime/net/locks.h"

namespace ff {

// An Agent numbers its own jobs.
inline JobId node_wide_id(JobId job, std::size_t partition) {
  return static_cast<JobId>(job * kMaxPartitions + partition);
}

// Thread-safe.
class SharedAdmission {
 public:
  explicit SharedAdmission(std::unique_ptr<Admission> admission)
      : admission_(std::move(admission)) {}

  // For the partition's Agent, before its host starts. `thread` is woken for its turns.
  std::unique_ptr<Admission> join(std::size_t partition, Host& host, Host::Thread thread);

 private:
  class Seat;

  net::SpinMutex mutex_;
  const std::unique_ptr<Admission> admission_;
  std::array<Seat*, kMaxPartitions> seats_{};
  // Each partition reads the clock before it gets the lock, so its own may be behind.
  Nanos now_ = 0;
  // The last to look watches the time of the next turn, and the others may sleep.
  alignas(kCacheLine) std::atomic<const Seat*> timekeeper_ = nullptr;
};

}  // namespace ff
