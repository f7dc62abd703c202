// Finds out when a slow server is sound again. It has no work by which the agents could tell, and
// giving it some on trial would slow the tenants each time. So the controller times checkups.
//
// A checkup doubles in length while it comes back promptly, so a narrow link shows without being
// flooded. A sound peer gets the same one, so a slow or distant controller blames nobody.
#pragma once

#include "protocol/machine.h"

namespace ff {

class Probation {
 public:
  // Each earlier spell of slowness doubles the time for which the server must be sound.
  Probation(const Timing& timing, int earlier_spells);

  // What to send to the server and to a peer, if it is time for that.
  std::optional<Checkup> next_checkup(std::uint64_t id, double link_gbps, Nanos now);
  void on_answer(std::uint64_t id, bool is_from_peer, Nanos now);
  [[nodiscard]] bool is_passed() const { return credit_ >= needed_; }

 private:
  static constexpr int kMostHalvings = 7;

  Timing timing_;
  int needed_;
  int credit_ = 0;
  int halvings_ = kMostHalvings;  // Of the longest checkup.
  // Of the checkup that is under way.
  std::uint64_t id_ = 0;
  Nanos sent_at_ = 0;
  Nanos peer_took_ns_ = kNever;
  Nanos next_at_ = 0;
};

}  // namespace ff
