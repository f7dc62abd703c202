#pragma once

#include "runtime/control/ledger.h"
#include "runtime/control/map_keeper.h"
#include "runtime/http/admin_server.h"

namespace ff {

// Who must act on the catalog's deletions and revocations before a call may return.
enum class Audience : std::uint8_t {
  kNobody,
  kServers,
  kEveryone,
  // For an operator. A daemon whose port refuses connections may be running behind a firewall.
  kEveryoneForCertain,
};

// Which of the nodes that a call concerns have not confirmed its map.
struct Silence {
  Epoch epoch = 0;
  std::uint64_t revocations = 0;  // That map's count.
  std::vector<NodeId> nodes;
  std::vector<NodeId> maybe_running;  // Among those.
};
// Returns once they act on the stored map, or have had time enough to. `holders` are the nodes with
// sealed regions open that the call concerns. Throws FF_UNAVAILABLE if some job may be able to go
// on with its servers under an older map.
using AwaitMap = std::function<Silence(Audience audience, std::vector<NodeId> holders)>;

// Registers the calls of agents and operators.
void serve_catalog(AdminServer& admin, Ledger& ledger, MapKeeper& keeper,
                   const AwaitMap& await_map);

}  // namespace ff
