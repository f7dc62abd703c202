// The messages by which an agent has regions copied as they were at one moment. All take the demand
// lane. spec/rules.md has the rules.
#pragma once

#include "protocol/region.h"
#include "protocol/snapshot_steps.h"

namespace ff {

struct RegionCopy {
  RegionId source = 0;
  RegionInfo target;  // Each of its blocks is in the same shard as the source's.

  FF_FIELDS(source, target)
};

// One try at making the writers pause together. A later round has a higher number.
struct HoldRound {
  std::uint32_t number = 0;
  Nanos lasts_ns = 0;

  FF_FIELDS(number, lasts_ns)
};

// From the agent that takes the snapshot to each primary.
struct Cut {
  CutId id = 0;
  CutStep step = CutStep::kAsk;
  std::uint32_t turn = 0;  // Each kMark and kCopy has a new one, and only they have the rest.
  Epoch map_epoch = 0;
  std::vector<ShardId> shards;   // Those of the regions that this server leads under that map.
  std::vector<RegionId> marked;  // Sorted. The sources that may change at this server.
  HoldRound round;
  TenantId tenant = 0;
  std::vector<RegionCopy> copies;

  FF_FIELDS(id, step, turn, map_epoch, shards, marked, round, tenant, copies)
};

struct CutReport {
  CutId id = 0;
  std::uint32_t turn = 0;
  std::uint32_t status = FF_PENDING;  // As in SnapshotProgress. A server that fails drops the cut.
  // A mark ends once the calls that it found under way have. It is clear if none has begun since.
  bool is_clear = false;
  NodeId awaited = 0;  // Otherwise, a node that has one under way.
  // For a mark, the changes to the regions since the cut's first. For a copy, the blocks so far.
  std::uint64_t count = 0;
};

// From a primary to the agents: calls on these regions that have not begun are to wait. That only
// helps a cut to succeed, and no cut is wrong without it.
struct Hold {
  CutId cut = 0;
  HoldRound round;
  bool wants_answer = false;  // Once the calls that are under way have ended.
  std::vector<RegionId> regions;
};

// Every call of this agent's that made a write with a lower id to one of these regions has ended.
struct CallsEnded {
  std::uint64_t below = 0;
  NodeId node = 0;
  std::vector<RegionId> regions;
};

}  // namespace ff
