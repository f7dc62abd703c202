// Holds a node's prefetches to the rate at which it can take their answers in.
#pragma once

#include "base/types.h"

namespace ff {

// The wire is not always the narrowest place: a sender's or a receiver's thread may be, or a path
// that is slower than its configured rate. Answers then queue in sockets, first in, first out,
// where one job's flood delays every other job's prefetches. That queue shows as lag: the part of a
// round trip that was spent neither on an idle path nor in the server's scheduler.
//
// As in TCP Vegas, lag times rate is the queue in blocks. It is kept to a few batches. Lag that the
// node did not cause can't choke it, because a lower rate makes the same lag a shorter queue.
class Intake {
 public:
  void arrived(Nanos lag_ns, Nanos now);
  void asked(std::uint32_t blocks, Nanos now);
  // When more may be asked for.
  [[nodiscard]] Nanos due() const { return due_; }

 private:
  void adjust(Nanos now);

  double ns_per_block_ = 0;  // 0: no limit.
  Nanos lapses_at_ = 0;
  Nanos due_ = 0;
  // The sample that is being taken.
  Nanos began_at_ = 0;
  std::uint32_t blocks_ = 0;
  Nanos least_lag_ns_ = kNever;
};

// The round trip of one path when nothing waits on it: the least of the last second or two.
class IdlePath {
 public:
  Nanos lag_of(Nanos round_trip_ns, Nanos now);

 private:
  Nanos least_ns_ = kNever;
  Nanos least_before_ns_ = kNever;
  Nanos renewed_at_ = 0;
};

}  // namespace ff
