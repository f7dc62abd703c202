// Stands for one direction of a wire: a priority-blind FIFO behind a token bucket. Its queue
// has no limit, so once it is throttled it is a slower hop that no host can see.
#pragma once

#include "link/link.h"
#include "protocol/machine.h"

namespace ff {

class WireEmulator {
 public:
  explicit WireEmulator(double gbps) : ns_per_byte_(8 / gbps) {}

  // Hands the wire a frame, and returns when it will have been carried: `now` if tokens cover it.
  // A frame that was really there `late_ns` ago may use time for which the wire has since been
  // idle.
  Nanos carry(std::uint64_t bytes, Nanos now, Nanos late_ns = 0);
  // Changes the rate, for the bytes that are waiting too.
  void throttle(double gbps, Nanos now);
  // No more than a real wire would tell.
  [[nodiscard]] WireLoad load() const { return {offered_bytes_}; }

 private:
  [[nodiscard]] double uncapped_tokens_at(Nanos now) const;

  double ns_per_byte_;
  double tokens_ = kWireBurstBytes;  // Negative while frames wait.
  double idle_bytes_ = 0;            // Tokens that overflowed the bucket.
  Nanos updated_ = 0;
  std::uint64_t offered_bytes_ = 0;
};

}  // namespace ff
