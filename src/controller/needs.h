// Whether the cluster can do without some servers. Whoever takes one out of use by choice asks
// here: `ok-to-stop`, a drain, and the controller for one that is slow or that some can't reach.
#pragma once

#include <functional>
#include <optional>
#include <set>

#include "protocol/cluster_map.h"

namespace ff {

// How they would leave, which decides what they could be needed for.
enum class Leave : std::uint8_t {
  // Their saves keep their copies, so the others may all be in one rack meanwhile.
  kStop,
  // They free their copies, but still vote.
  kKeptOut,
  // The same, for one that stops calls on most nodes as it is. Only its last copies hold it back.
  kUnusable,
  // They serve until others have their copies and their files.
  kDrain,
};

struct Need {
  enum class Kind : std::uint8_t { kCopies, kRoom, kDomains, kVoters, kDisks };

  Kind kind = Kind::kCopies;
  std::string reason;  // What would follow without them.
};

// The first in the order of their kinds. Only servers that can be counted on now are up in `map`.
std::optional<Need> find_need(const ClusterMap& map, const std::set<ServerId>& servers, Leave leave,
                              std::uint64_t reserved_blocks);

// Tells whether a server is heard, and would be up unless it is kept out.
using IsCandidate = std::function<bool(ServerId)>;

// For a controller's own map. One that is out is not brought back for each late heartbeat of
// another, but none is taken out on the strength of a server that is silent.
std::optional<Need> find_need(const ClusterMap& map, const IsCandidate& is_candidate,
                              ServerId server, Leave leave, std::uint64_t reserved_blocks);

}  // namespace ff
