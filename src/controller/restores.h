// Decides whether a restore may have undone writes to a node's private and unpublished regions.
//
// A restore is meant to take named regions back, but not what a running program has to itself. It
// takes back etcd and every disk, so the one witness is the memory of the program's host. Where
// that can't show that nothing was undone, the regions are deleted.
#pragma once

#include "protocol/cluster_map.h"

namespace ff {

// A restored cluster gives out epochs again, but in a new term.
struct ServedMap {
  Epoch epoch = 0;
  std::uint64_t term = 0;

  FF_FIELDS(epoch, term)
  bool operator==(const ServedMap&) const = default;
};

// What a node's host keeps in memory from one start of its agent to the next.
struct ServedTerm {
  std::uint64_t record = 0;  // Random, from when it was first kept. 0 if it can't be kept.
  ServedMap map;             // The newest under which an agent that had this record has served.

  FF_FIELDS(record, map)
};

struct AgentRecord {
  NodeId node = 0;
  std::uint32_t incarnation = 0;
  std::uint64_t request = 0;
  ServedTerm served;  // As this start found it.

  // The catalog fills in the rest.
  // The last of the cluster's runs of which the node's host has noted a term. Each full stop ends
  // a run. 0 before format 4.
  std::uint64_t run = 0;
  RegionId deleted_below = 0;  // For the node's private and unpublished regions.
  bool has_ended = false;      // And so has all that it served. No command waits for its word.
  // The run that gave this start its first map. It becomes `run` once that map is noted.
  std::uint64_t registered_in = 0;
  std::uint64_t lease_token = 0;  // See controller/lease_book.h.
  bool holds_nothing = false;     // It has ended, and no program had a sealed region open.

  FF_FIELDS(node, incarnation, request, served, run, deleted_below, has_ended, registered_in,
            lease_token, holds_nothing)
};

// `last` is the node's latest start that the catalog knows, and `served` is what the next has
// found.
bool may_have_lost_writes(const AgentRecord& last, const ServedTerm& served, const ClusterMap& map,
                          std::uint64_t run);

}  // namespace ff
