// The messages by which an agent has regions copied as they were at one moment. All take the demand
// lane. spec/snapshots.pml has the rules.
#pragma once

#include "protocol/region.h"
#include "protocol/snapshot_steps.h"

namespace ff {

// One pass of a restore over a region that is in use. The source is sealed.
struct RestorePass {
  enum class Kind : std::uint8_t {
    kBlocks,
    kUnusableBlocks,  // Only those that are lost or damaged, on which no step can be taken.
    kRows,            // Each with its state, as a step sets them.
  };

  Kind kind = Kind::kBlocks;
  RestoredBlocks blocks;
  StepTerms terms;  // The rest is for kRows.
  RegionInfo state;
  RegionId source_state = 0;
  std::uint64_t source_state_blocks = 0;  // Any later ones count as zeros.

  FF_FIELDS(kind, blocks, terms, state, source_state, source_state_blocks)
};

struct RegionCopy {
  RegionId source = 0;
  RegionInfo target;  // Each of its blocks is in the same shard as the source's.
  std::optional<RestorePass> restore;

  FF_FIELDS(source, target, restore)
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
  // Nothing is copied after this time, by the server's clock. A restore's kAsk puts it off.
  Nanos expires_at = kNever;

  FF_FIELDS(id, step, turn, map_epoch, shards, marked, round, tenant, copies, expires_at)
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
