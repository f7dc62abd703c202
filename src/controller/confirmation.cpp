#include "controller/confirmation.h"

namespace ff {

Reach Confirmation::look(Controller& controller, Nanos now) {
  const Debts debts = controller.pursue(concerns_, now);
  std::vector<NodeId> nodes = nodes_;
  unreached_.clear();
  for (const NodeId node : debts.handles) {
    (recalled_.contains(node) ? nodes : unreached_).push_back(node);
  }
  if (!unreached_.empty()) return {kNever, unreached_};
  Reach reach = controller.reach(epoch_, nodes, now);
  if (!reach.silent_nodes.empty())
    reach.in_force_at = permits_end_ = std::min(permits_end_, reach.in_force_at);
  for (const auto& [node, names_end] : debts.names) {
    reach.in_force_at = std::max(reach.in_force_at, names_end);
    reach.silent_nodes.push_back(node);
  }
  return reach;
}

void Confirmation::note_recall(Epoch epoch) {
  recalled_.insert(unreached_.begin(), unreached_.end());
  epoch_ = epoch;
  permits_end_ = kNever;
}

}  // namespace ff
