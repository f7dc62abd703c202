// Works out until when an agent may serve. See protocol/permit.h.
#pragma once

#include <absl/container/flat_hash_map.h>

#include "cache/leases.h"
#include "protocol/map_follower.h"

namespace ff {

class PermitKeeper {
 public:
  PermitKeeper(NodeId node, const MapFollower& maps, LeaseTable& leases)
      : node_(node), maps_(maps), leases_(leases) {}

  void on_permit(const Permit& permit);
  // The server has granted a lease that was asked for at this time.
  void on_lease(std::uint64_t incarnation, Nanos asked_at, Nanos now);
  void on_map();
  // Of the catalog. Below the map's floor, the permit is not renewed.
  void note_heard(Sequence heard) { heard_ = heard; }

  // Whether to ask every server for a lease, since the permit has not been renewed lately.
  bool needs_votes(Nanos now);
  [[nodiscard]] Nanos next_due() const { return std::max(stale_at(), next_asking_); }

 private:
  [[nodiscard]] Nanos stale_at() const;
  void count_votes();
  void put_off(Nanos until);

  NodeId node_;
  const MapFollower& maps_;
  LeaseTable& leases_;
  // For each of the map's voters that has granted a lease, when the latest one was asked for.
  absl::flat_hash_map<std::uint64_t, Nanos> votes_;
  Nanos next_asking_ = 0;
  Sequence heard_ = 0;
};

}  // namespace ff
