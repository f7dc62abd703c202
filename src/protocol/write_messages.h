// The messages by which an agent writes blocks, and learns what became of each.
#pragma once

#include <algorithm>
#include <vector>

#include "base/byte_layout.h"
#include "base/fields.h"
#include "protocol/extents.h"
#include "protocol/inline_states.h"
#include "protocol/reason.h"
#include "protocol/step_terms.h"

namespace ff {

// Names a write across its retries. Ids rise for each node, across restarts of its agent. A node
// has one write at a time in each slot, so a later one there says that it has finished with this
// one.
struct WriteId {
  std::uint64_t id = 0;
  std::uint32_t slot = 0;
  NodeId node = 0;
  // Its call may go on for so long after a server last heard its agent. See server/open_calls.h.
  std::uint16_t claim_seconds = 0;

  FF_FIELDS(id, slot, node, claim_seconds)
  auto operator<=>(const WriteId&) const = default;
};

// ---- Agent to server ----

// As in RegionInfo.
struct RegionShape {
  std::uint64_t size_bytes = 0;
  std::uint32_t block_bytes = kBlockBytes;
  std::uint32_t first_block_bytes = kBlockBytes;

  [[nodiscard]] ByteLayout layout() const { return {block_bytes, first_block_bytes}; }
  // The rest of the block is padding.
  [[nodiscard]] std::uint64_t bytes_in(std::uint32_t block) const {
    return std::min(layout().start_of(std::uint64_t{block} + 1), size_bytes) -
           layout().start_of(block);
  }
};

// A write is not applied after either time, by the server's clock.
struct WriteTerm {
  Nanos expires_at = 0;
  Nanos vouched_until = 0;  // A Renew may put this off.
};

// The process that made a write. See server/late_writes.h.
struct WriteOrigin {
  std::uint64_t program = 0;  // Tells it from the others of its agent.
  Nanos alive_at = 0;         // It had not ended by then, by the server's clock.
};

// What a server needs for a write whose patches are gradients.
struct Stepping {
  StepTerms terms;
  RegionId state = 0;  // 0 if the rule has none.
  RegionShape state_shape;
  Extents state_extents;
  InlineStates inline_states;  // The state's, as the catalog has it.
  std::uint32_t bags = 0;      // Nonzero: the patches list vectors of that BagGradients.
};

// Some of a write's blocks. Any of them may come again in a later part.
struct Write {
  WriteId write;
  std::uint32_t part = 0;
  Epoch map_epoch = 0;
  TenantId tenant = 0;
  RegionId region = 0;
  RegionShape shape;
  WriteTerm term;
  WriteOrigin origin;
  PatchOp op = PatchOp::kSet;
  bool is_retry = false;     // An earlier part with these blocks may have been applied.
  bool wants_cache = false;  // It sets whole blocks, which the agent would keep.
  bool wants_receipts = false;
  bool has_inline_states = false;  // The region's padding holds its rows' states.
  std::vector<Stepping> stepping;  // One with kStep, and else none.
  // Unless empty, these count and those in the patches don't: the patches then come straight from
  // the program's memory, where it could change them after the agent has looked.
  std::vector<BlockHead> heads;
  Payload patches;

  // See server/debts.h.
  [[nodiscard]] bool makes_debts() const {
    return !stepping.empty() && stepping.front().state != 0 && !stepping.front().inline_states;
  }
};

// Demand lane: the node waits for none of these writes any more.
struct WritesEnded {
  std::uint64_t below = 0;  // All with a lower id.
  Epoch map_epoch = 0;
  NodeId node = 0;
  std::vector<WriteId> abandoned;
};

// ---- Server to agent ----

struct BlockRefusal {
  std::uint32_t block = 0;
  Reason reason = Reason::kRetry;  // Only with kInDoubt has this message been applied to it.
};

// Acknowledges all the blocks of a Write but those that it lists.
struct Written {
  std::uint64_t id = 0;
  std::uint32_t part = 0;
  Epoch map_epoch = 0;
  std::vector<BlockRefusal> refusals;  // In rising order.
  // Blocks that hold what was written, and of which the agent is noted as a sharer. Also rising.
  std::vector<std::uint32_t> cacheable;
  std::uint64_t invalidations = 0;  // The sequence of the last Invalidate before this answer.
  Nanos clock = 0;                  // The server's.
};

// Demand lane: one copy has applied a Write of one block. Both copies' receipts together stand for
// the Written that follows, one hop sooner. The primary gives one only if no other agent is a
// sharer and no earlier write is unfinished. With `wants_cache`, it has noted this one as a sharer.
struct Receipt {
  std::uint64_t id = 0;
  std::uint32_t part = 0;
  bool is_from_primary = false;
  std::uint64_t invalidations = 0;  // As in Written.
};

// None of it was applied.
struct WriteRefused {
  std::uint64_t id = 0;
  std::uint32_t part = 0;
  Epoch map_epoch = 0;
  Reason reason = Reason::kRetry;
};

// Demand lane: a Write has arrived, and waits for something other than room on a link.
struct WriteHeld {
  std::uint64_t id = 0;
  std::uint32_t part = 0;
};

// ---- Questions of a server, which its agent fills in and sends back on the demand lane ----

// Whether the program that made a Write still lives. See server/late_writes.h.
struct WriteCheck {
  std::uint64_t id = 0;
  std::uint64_t task = 0;  // These three are the server's own.
  std::uint64_t next_task = 0;
  Nanos asked_at = 0;
  bool is_alive = false;
};

// How long the blocks of an optimizer's state are. Only an agent that has it open answers.
struct StateShape {
  RegionId state = 0;
  std::uint32_t block_bytes = 0;
};

}  // namespace ff
