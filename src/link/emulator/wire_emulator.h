// Stands for one direction of a wire: a priority-blind FIFO behind a token bucket. Its queue
// has no limit, so once it is throttled it is a slower hop that no host can see.
#pragma once

#include <atomic>

#include "link/link.h"
#include "protocol/machine.h"

namespace ff {

// Any thread may use it, and none waits for another, as none would for a real wire.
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
  [[nodiscard]] WireLoad load() const { return {std::atomic_ref(offered_bytes_)}; }

 private:
  // Reached through std::atomic_ref, so that a wire can be moved.
  double ns_per_byte_;
  double full_at_ = 0;  // When the bucket will have all its tokens again.
  double idle_ns_ = 0;  // For which it has overflowed.
  Nanos updated_ = 0;
  mutable std::uint64_t offered_bytes_ = 0;
};

}  // namespace ff
