// Works out when a call that has changed the catalog may return.
//
// As a rule the few nodes that the change concerns confirm it at once. A silent one stops opening
// names from memory by itself. But it may go on serving open regions on the servers' votes, so what
// concerns those is then *recalled*: put in a map, and enforced as that is.
#pragma once

#include "controller/controller.h"

namespace ff {

class Confirmation {
 public:
  // These nodes must enforce that map in any case.
  Confirmation(Concerns concerns, Epoch epoch, std::vector<NodeId> nodes)
      : concerns_(std::move(concerns)), epoch_(epoch), nodes_(std::move(nodes)) {}

  // A map goes to every daemon, so a busy node gets this long to confirm.
  static Nanos patience_ns(const Timing& timing) { return timing.lease_ns / 2; }

  // Call it until the time that it gives has come. The controller has had the commit.
  Reach look(Controller& controller, Nanos now);

  [[nodiscard]] const Concerns& concerns() const { return concerns_; }
  // As of the last look, the nodes for which a recall is due once the patience is over.
  [[nodiscard]] const std::vector<NodeId>& unreached() const { return unreached_; }
  void note_recall(Epoch epoch);

 private:
  const Concerns concerns_;
  Epoch epoch_;
  const std::vector<NodeId> nodes_;
  std::set<NodeId> recalled_;
  std::vector<NodeId> unreached_;
  Nanos permits_end_ = kNever;  // Under older maps, on whichever node.
};

}  // namespace ff
