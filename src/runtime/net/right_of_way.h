// Says when a thread that does both lanes' work must leave the bulk lane's alone.
#pragma once

#include <algorithm>

#include "base/types.h"
#include "runtime/config.h"

namespace ff::net {

// For how long an agent's demand thread should wait for a read that it has just started.
inline Nanos right_of_way_for(const CpuOptions& cpu, Nanos miss_ns, std::size_t awaited_blocks) {
  constexpr Nanos kLongestNs = 200 * kMicrosecond;  // A longer miss hardly notices a step.
  // Beside a bulk thread it still plans, asks and fills the caches, unless a planner does. A batch
  // needs that work itself, and so does a crowd of readers that has caught up with its prefetches.
  constexpr std::size_t kFewBlocks = 4;
  const bool helps =
      cpu.bulk_threads == 0 || (cpu.planner_threads == 0 && awaited_blocks <= kFewBlocks);
  const Nanos read_ns = miss_ns * 5 / 4;
  return helps && read_ns <= kLongestNs ? read_ns : 0;
}

// One step of bulk work takes about as long as a whole read, which would wait for it three times.
// So while a read is under way the thread only waits for it, for up to half of its time. While
// reads keep coming, it also takes short steps.
class RightOfWay {
 public:
  void give(Nanos length_ns, Nanos now) {
    credit_ns_ = std::min(credit_ns_ + (now - given_at_) / 2, kMostCreditNs);
    given_at_ = now;
    until_ = std::max(until_, now);
    const Nanos more_ns = std::clamp<Nanos>(now + length_ns - until_, 0, credit_ns_);
    until_ += more_ns;
    credit_ns_ -= more_ns;
  }
  [[nodiscard]] bool is_given(Nanos now) const { return now < until_; }
  [[nodiscard]] bool is_expected(Nanos now) const { return now < until_ + kMemoryNs; }

 private:
  static constexpr Nanos kMostCreditNs = kMillisecond;
  static constexpr Nanos kMemoryNs = 100 * kMillisecond;

  Nanos given_at_ = 0;
  Nanos until_ = -kMemoryNs;
  Nanos credit_ns_ = 0;
};

}  // namespace ff::net
