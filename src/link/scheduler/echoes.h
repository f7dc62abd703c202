// Times a server's bulk traffic, and bounds how much of it is on its way.
#pragma once

#include <absl/container/flat_hash_map.h>

#include <array>
#include <optional>

#include "link/idle_path.h"
#include "link/pacer.h"
#include "link/scheduler/link_scheduler.h"

namespace ff {

// Now and then an echo travels with a batch, and its peer sends it back. A queue on the server's
// own path is first in, first out, so an answer from any peer acknowledges all that was sent before
// it, and a slow or dead peer holds up nobody else.
class Echoes {
 public:
  // Both sides may time one link, so their ids lie far apart.
  explicit Echoes(WireSharing sharing = {})
      : witness_for_(std::move(sharing.witness_for)),
        leeway_(sharing.wire != nullptr ? &sharing.wire->leeway : nullptr),
        last_id_(static_cast<std::uint64_t>(sharing.side) << 62) {}

  // Bulk traffic is about to go on this link. The pacer has counted those bytes.
  std::optional<Question> ask(LinkId link, double bytes, Pacer& pacer, Nanos now);
  void answered(LinkId link, const Echo& echo, Pacer& pacer, Nanos now);
  void closed(LinkId link) { peers_.erase(link); }

 private:
  struct Sent {
    LinkId link = kNoLink;
    Lane lane = Lane::kBulk;
    Nanos at = 0;
    double bytes = 0;       // Ahead of it,
    double bulk_bytes = 0;  // and those of them on the bulk lane.
  };
  struct Peer {
    IdlePath way_out;
    IdlePath round_trip;
    Nanos prompt_at = 0;  // When it last answered with no lag.
    // Its lag is taken for its own until so many witnesses in all have been late.
    std::uint64_t alone_until = 0;
  };

  void hear_witness(const Sent& sent, Nanos lag_ns, RateControl& control);
  // Whether the lag says nothing of the server's path.
  bool is_peers_own(const Sent& sent, Nanos lag_ns, const RateControl& control);
  void rank(const Sent& sent, Nanos lag_ns, const RateControl& control, Nanos now);
  // By how much sending time the unacknowledged bytes exceed what a clear path holds.
  [[nodiscard]] Nanos overdue_ns(const Pacer& pacer) const;
  void set_window(Pacer& pacer) const;

  std::array<Sent, 1024> sent_;  // By id. An older answer is ignored.
  std::function<LinkId(LinkId)> witness_for_;
  Leeway* leeway_;
  std::uint64_t last_id_;
  Nanos next_at_ = 0;
  Nanos next_witness_at_ = 0;
  double bulk_bytes_ = 0;
  double marked_bytes_ = 0;  // Those of them ahead of the last echo,
  double acknowledged_bytes_ = 0;
  double witnessed_bytes_ = 0;  // Those ahead of the last echo on the demand lane.
  Nanos clear_at_ = 0;          // When the last witness that had no lag was sent.
  std::uint64_t late_witnesses_ = 0;
  Nanos last_lag_ns_ = 0;
  bool is_draining_ = false;        // The window stays shut.
  Nanos unqueued_ns_ = 0;           // The recent round trip, less its lag on the way out.
  std::array<LinkId, 2> prompt_{};  // The last two peers that answered with no lag.
  absl::flat_hash_map<LinkId, Peer> peers_;
};

}  // namespace ff
