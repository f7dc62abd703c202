// Bounds one job's prefetches in flight, and notices when its links are busy.
#pragma once

#include "link/admission/admission.h"

namespace ff {

// The window does not set a job's rate: servers do, and for that they need some of its requests
// waiting. It keeps enough there to outlast a stall of the path or of either host, and leaves the
// rest at the node, where they can still be changed or dropped for free. It goes by the time that
// servers say they held each request, so that delay on the path can't pass for that queue.
class JobWindow {
 public:
  // How many more bytes may be asked for. 0 until that is enough for a batch.
  [[nodiscard]] std::uint32_t room() const;
  void asked(std::uint32_t bytes, Nanos held_ns);
  // `has_neighbours`: other tenants prefetch through this node, and single reads cross its link.
  void arrived(const Answer& answer, Nanos now, bool has_neighbours = false);
  // Returns how long to pause on average: 0 if this drop is one of a bunch that has had its pause.
  Nanos dropped(const Answer& answer, Nanos now);
  // From 0, nothing waits, to 1.
  [[nodiscard]] float pressure(Nanos now) const;

 private:
  [[nodiscard]] float least_limit(Nanos wait_ns) const;
  void note_wait(Nanos wait_ns, Nanos now);

  float limit_ = 128;  // In blocks.
  std::uint32_t in_flight_bytes_ = 0;
  Nanos least_round_trip_ns_ = kSecond;
  Nanos held_ns_ = 0;  // How long its last turn was in coming.
  Nanos pause_ns_ = 0;
  Nanos paused_at_ = 0;
  float pressure_ = 0;
  Nanos pressure_at_ = 0;
};

}  // namespace ff
