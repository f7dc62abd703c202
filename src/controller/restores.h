// Decides whether a restore may have undone writes to a node's private and unpublished regions.
//
// A restore is meant to take named regions back, but not what a running program has to itself. It
// takes back etcd and every disk, so the witnesses are in the memory of the program's host: the
// agent's record, which is judged here, and each process, which shows the next agent the last map
// that it was served under. A worker that has ended shows nothing. So after a full stop the regions
// stay only if that record has provably been kept all along.
#pragma once

#include "protocol/served_map.h"

namespace ff {

// What a node's host keeps in memory from one start of its agent to the next.
struct ServedTerm {
  std::uint64_t record = 0;  // Random, from when it was first kept. 0 if it can't be kept.
  ServedMap map;             // The newest under which an agent that had this record has served.

  FF_FIELDS(record, map)
};

// What a start of an agent finds in its folder.
struct FolderHistory {
  std::uint32_t last_start = 0;  // The incarnation that registered from it last, or 0.
  bool is_copy = false;          // Of the folder that that start had.
  // Random. The one that the last start to serve from it has left, or 0 if it has been put back
  // since. And the one that this start leaves before it serves.
  std::uint64_t found_token = 0;
  std::uint64_t own_token = 0;
  bool lacks_holds = false;   // It doesn't say which sealed regions the node's programs have open.
  std::string boot;           // The kernel's id for this start of the machine.
  std::uint64_t machine = 0;  // It outlasts a reboot. 0 from earlier releases.

  FF_FIELDS(last_start, is_copy, found_token, own_token, lacks_holds, boot, machine)
};

// One start of a machine. No program outlives it. The default stands for any that can't be named.
struct Boot {
  std::uint64_t machine = 0;
  std::string id;

  bool operator==(const Boot&) const = default;
  FF_FIELDS(machine, id)
};

struct AgentRecord {
  NodeId node = 0;
  std::uint32_t incarnation = 0;
  std::uint64_t request = 0;
  // As this start found them.
  ServedTerm served;
  FolderHistory folder;

  // The catalog fills in the rest.
  // The cluster's run in which it registered. Each full stop ends a run. 0 before format 4.
  std::uint64_t run = 0;
  RegionId deleted_below = 0;     // For the node's private and unpublished regions.
  bool has_ended = false;         // And so has all that it served. No command waits for its word.
  std::uint64_t unused = 0;       // Records of format 4 may have a number here.
  std::uint64_t lease_token = 0;  // See controller/lease_book.h.
  bool holds_nothing = false;     // It has ended, and no program had a sealed region open.
  bool must_wait = false;         // For its predecessor's permit to end.
  // Any sealed region below this one may be open on the node, though no record says so.
  RegionId doubts_below = 0;
  std::uint32_t takeover = 0;  // The latest start that had to wait. See Takeover.
  // Those in which the programs of `doubts_below` ran. Empty before format 6.
  std::vector<Boot> doubted_boots;

  FF_FIELDS(node, incarnation, request, served, run, deleted_below, has_ended, unused, lease_token,
            holds_nothing, folder, must_wait, doubts_below, takeover, doubted_boots)
};

// `last` is the node's latest start that the catalog knows.
bool may_have_lost_writes(const AgentRecord& last, const AgentRecord& next, const ClusterMap& map,
                          std::uint64_t run);
// Whether `last` may have ended elsewhere, or not at all, so that its programs can't be told.
bool may_serve_on(const AgentRecord& last, const AgentRecord& next);
// Notes in `record` that programs of this start may have any sealed region below `id` open.
void add_doubt(AgentRecord& record, const FolderHistory& start, RegionId id);
// Gives `next` the doubts of `last` but for boots that it shows to have ended, and one more if
// programs of `last` may have sealed regions open that `next` knows nothing of.
void inherit_doubts(const AgentRecord& last, AgentRecord& next, RegionId next_region);

}  // namespace ff
