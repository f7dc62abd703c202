// Frees the disk of segments that the map now gives to other servers.
//
// A file goes only once all of its shard's keepers have said that they have it, under the very map
// that this server still has. They can give it up only under a later one, on the same terms, so
// however maps and messages cross, the last server to do so leaves enough copies. See
// spec/disks.pml.
#pragma once

#include "server/disk/duties.h"

namespace ff {

class Surplus {
 public:
  Surplus(Replica& replica, OwnDisk& disk, const Duties& duties)
      : replica_(replica), disk_(disk), duties_(duties) {}

  void on_kept(LinkId link, const SegmentsKept& message, Nanos now);
  void advance(Nanos now);
  [[nodiscard]] Nanos next_due() const { return next_round_; }

 private:
  Replica& replica_;
  OwnDisk& disk_;
  const Duties& duties_;
  Segment last_seen_;
  Epoch asked_under_ = 0;
  std::map<Segment, std::vector<ServerId>> unanswered_;
  Nanos next_round_ = 0;
};

}  // namespace ff
