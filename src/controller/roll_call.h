// Decides when a controller that has just started may change what the store holds.
//
// The store may have come back from a backup, with the saved data of any number of servers. Nothing
// in it shows that: only a server that was not restored can. So after a full stop every server that
// holds a copy must answer first, unless an operator has forgotten it.
//
// A loss of power is no such stop. A backup is of servers that have saved, so etcd is current if
// half of the processes that it names, and two at least, were the last to run on their disks and
// left no save there.
#pragma once

#include <map>

#include "protocol/messages.h"

namespace ff {

class RollCall {
 public:
  RollCall() = default;
  // If the controller's own folder `is_restored` or empty, servers that have run on vouch for no
  // others: they may have been paused or cut off since the backup.
  explicit RollCall(bool is_restored) : is_restored_(is_restored) {}

  void heard(const Heartbeat& heartbeat);

  // The servers to wait for, in order.
  [[nodiscard]] std::vector<ServerId> absent(const ClusterMap& map) const;
  // False if half of the servers that are up still run as the map names them, with a holder among
  // them: no backup brings a process back. Fewer may have been paused while the rest went on.
  [[nodiscard]] bool follows_a_full_stop(const ClusterMap& map) const;

 private:
  struct Answer {
    std::uint64_t incarnation = 0;
    std::uint64_t cluster_id = 0;
    std::vector<std::uint64_t> crashed;  // As in DiskReport.
  };

  [[nodiscard]] bool follows_a_power_cut(const ClusterMap& map) const;

  bool is_restored_ = false;
  std::map<ServerId, Answer> answers_;
};

}  // namespace ff
