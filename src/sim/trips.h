// Follows each request for demand from its node to its server and back.
#pragma once

#include <absl/container/flat_hash_map.h>

#include "sim/inbox.h"
#include "sim/staged_waits.h"

namespace ff::sim {

struct Trip {
  TenantId tenant = 0;
  std::uint32_t left_bytes = 0;  // Of its answer.
  Nanos began_at = 0;
  Nanos stamped_at = 0;
  TripPartTimes ns{};

  void spend(TripPart part, Nanos until) {
    ns[static_cast<std::size_t>(part)] += until - std::exchange(stamped_at, until);
  }
};

// One host's part. Packets carry the trips, which have no effect on them.
class Trips {
 public:
  // By tenant, and the rows in a batch or 0.
  using Waits = std::map<std::pair<TenantId, std::size_t>, StagedWaits>;

  void on_sent(Packet& packet, Nanos now, Nanos departure);
  static void on_arrived(Packet& packet, Nanos now);
  // By a thread of the daemon.
  void on_taken(Packet& packet, Nanos now);
  // A program's read has ended now.
  void end_read(TenantId tenant, std::size_t rows, Nanos took_ns, Nanos now);

  [[nodiscard]] const Waits& waits() const { return waits_; }

 private:
  absl::flat_hash_map<std::pair<LinkId, std::uint64_t>, Trip> at_server_;
  absl::flat_hash_map<TenantId, Trip> last_landed_;
  Waits waits_;
};

}  // namespace ff::sim
