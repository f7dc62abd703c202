// Says when a link has room. It is handed the time, and knows nothing of tenants.
#pragma once

#include <algorithm>

#include "link/link.h"
#include "link/path_gate.h"
#include "link/wire_rate.h"

namespace ff {

// Models the wire as a leaky bucket, whose level is the bytes that it took lately and has not yet
// had time for. A wire absorbs a burst before anything waits. Bulk traffic may use only part of
// that burst, so a demand read finds the rest free. Bulk traffic also keeps to the path's limit.
class Pacer {
 public:
  explicit Pacer(double ceiling_gbps);

  // Call before asking for room.
  void observe(Nanos now, WireLoad wire);
  // For a sender, whose spent blocks are all on the wire: they can't be more than it shows.
  void defer_to_wire();
  // Counts blocks that will reach the wire, now or a round trip later.
  void spend(std::uint32_t bytes) {
    level_ += bytes;
    path_.spend(bytes);
  }
  // Blocks that were spent have reached the wire. Its other bytes are counted when they are seen.
  void landed(std::uint32_t bytes) { foreign_ -= bytes; }

  // In bytes. Bulk room is 0 until it is enough for a batch.
  [[nodiscard]] std::uint32_t bulk_room() const {
    return path_.admit(batch_room() / kWireBlockBytes) * kWireBlockBytes;
  }
  // For batched demand, which no guess at the path may hold back.
  [[nodiscard]] std::uint32_t batch_room() const;
  [[nodiscard]] std::uint32_t demand_room() const;
  // A turn may overdraw the wire's room, but not a limited path's. At least 1.
  [[nodiscard]] std::uint32_t fit_to_path(std::uint32_t bytes) const {
    return std::max(path_.admit(bytes / kWireBlockBytes), 1U) * kWireBlockBytes;
  }
  // When to observe again: no later than when that room will be above 0.
  [[nodiscard]] Nanos bulk_due() const { return std::max(batch_due(), path_.due()); }
  [[nodiscard]] Nanos batch_due() const;
  [[nodiscard]] Nanos demand_due(std::uint32_t bytes) const;

  [[nodiscard]] double bytes_in(Nanos period) const {
    return static_cast<double>(period) * bulk_bytes_per_ns();
  }
  // Whatever the path's limit, which others' traffic can push down.
  [[nodiscard]] Nanos wire_time_for(double bytes) const {
    return static_cast<Nanos>(bytes / bytes_per_ns_);
  }
  [[nodiscard]] Nanos time_for(double bytes) const {
    return static_cast<Nanos>(bytes / bulk_bytes_per_ns());
  }

 private:
  [[nodiscard]] double bulk_bytes_per_ns() const {
    return path_.is_limited() ? std::min(bytes_per_ns_, path_.bytes_per_ns()) : bytes_per_ns_;
  }
  [[nodiscard]] double demand_limit() const;
  [[nodiscard]] Nanos drained_to(double level) const;

  WireRate rate_;
  PathGate path_;
  double bytes_per_ns_;
  double level_ = 0;
  double backlog_bytes_ = 0;
  // Bytes on the wire that nobody spent. Negative while it waits for spent blocks to show.
  double foreign_ = 0;
  std::uint64_t offered_bytes_ = 0;
  Nanos now_ = 0;
};

}  // namespace ff
