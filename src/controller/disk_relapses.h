// Decides when a disk that has caught up with its own share counts as sound again.
//
// While another disk fails, a sound one must also take that one's files, and those may be just what
// filled it. So it then rests first, for longer each time. Disks that have only filled each other
// up thereby all count as sound at once.
#pragma once

#include <map>

#include "protocol/machine.h"

namespace ff {

class DiskRelapses {
 public:
  explicit DiskRelapses(const Timing& timing) : lease_ns_(timing.lease_ns) {}

  // `changes` are those that servers ask for under this map. It takes out any that must wait.
  // `is_any_behind` says whether a server that is up reports a failing disk, under whichever map.
  void hold_back(std::map<ServerId, DiskState>& changes, const ClusterMap& map, bool is_any_behind,
                 Nanos now);

 private:
  struct Record {
    int failures = 0;
    Nanos rests_until = kNever;  // That is its value while the map has the disk as sound.
  };

  Nanos lease_ns_;
  std::map<ServerId, Record> records_;  // Since all disks were last sound.
};

}  // namespace ff
