// A node may run several agents' state machines, each with its own map and jobs. A command waits
// for the node as a whole, so each tells the controllers only what holds for all of them.
#pragma once

#include <algorithm>
#include <map>
#include <mutex>

#include "base/types.h"

namespace ff {

// Thread-safe.
class NodeWord {
 public:
  // One of them enforces this map. Returns the newest that all of them do. Each says 0 before it
  // takes its first map.
  Epoch note(NodeId agent, Epoch enforced) {
    const std::lock_guard lock(mutex_);
    enforced_[agent] = enforced;
    return std::ranges::min_element(enforced_, {}, &std::pair<const NodeId, Epoch>::second)->second;
  }
  void leave(NodeId agent) {
    const std::lock_guard lock(mutex_);
    enforced_.erase(agent);
  }

 private:
  std::mutex mutex_;
  std::map<NodeId, Epoch> enforced_;
};

}  // namespace ff
