// What controllers tell the other daemons about the catalog, which is in no map.
#pragma once

#include "protocol/served_map.h"

namespace ff {

// To an agent: all that concerns its node in the commits after `from`, up to `to`.
struct CatalogNews {
  MapName map;
  Sequence from = 0;
  Sequence to = 0;
  std::vector<RegionChange> changes;
  // By the agent's clock. Once it has heard up to `to`, it may open names from memory until then.
  Nanos names_until = 0;
  std::uint32_t controller = 0;
  bool has_leases = false;  // That controller knows what the node has opened.
  bool is_needed = false;   // An agent that has not heard up to `from` must ask what it has missed.

  FF_FIELDS(map, from, to, changes, names_until, controller, has_leases, is_needed)
};

// To a server that knows of at least `after` deleted regions: the others.
struct Deletions {
  MapName map;
  std::uint64_t after = 0;
  IdRuns runs;
  bool follows_a_restore = false;  // What the server knew is of another history.
  bool is_awaited = false;         // A new region waits for the server's heartbeat.
  std::uint64_t heard_term = 0;    // Of the server's map, when the sender last heard it.

  FF_FIELDS(map, after, runs, follows_a_restore, is_awaited, heard_term)
};

}  // namespace ff
