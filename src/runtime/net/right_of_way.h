// Says when a thread that does both lanes' work must leave the bulk lane's alone.
#pragma once

#include <algorithm>

#include "base/types.h"

namespace ff::net {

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
