// The steps in which a program takes a snapshot, or restores one. See spec/snapshots.pml.
#pragma once

#include <algorithm>
#include <optional>
#include <string>
#include <vector>

#include "base/fields.h"
#include "protocol/step_terms.h"

namespace ff {

// Names one try at a snapshot in the whole cluster.
using CutId = std::uint64_t;

enum class CutStep : std::uint8_t {
  kMark,  // Finds a moment at which no call is half done.
  kKeep,  // Keeps the blocks as they were then, and lets the writers go on.
  kCopy,
  kAsk,  // Only asks how the last step is going.
  kDrop,
  kRestore,  // Only a program asks for it, in place of the first three.
};

// The servers go on with a restore for so long after its program has last asked about it.
inline constexpr Nanos kRestoreTermNs = 500 * kMillisecond;

// The blocks of a region that its servers restore. The others are left to the program.
struct RestoredBlocks {
  std::uint32_t first = 0;  // From here to `saved_end` they take the snapshot's,
  std::uint32_t saved_end = 0;
  std::uint32_t first_zeros = 0;  // and from here on zeros.

  FF_FIELDS(first, saved_end, first_zeros)
};

// One table of a restore. Its regions are given by their places among the call's handles.
struct TableRestore {
  std::uint32_t source = 0;
  std::uint32_t target = 0;
  RestoredBlocks blocks;
  std::optional<std::uint32_t> source_state;  // The rest is for a state that lies apart.
  std::optional<std::uint32_t> target_state;
  StepTerms terms;

  FF_FIELDS(source, target, blocks, source_state, target_state, terms)
};

// From a program to its agent.
struct SnapshotCall {
  CutStep step = CutStep::kAsk;
  CutId cut = 0;
  std::vector<std::uint64_t> sources;  // Handles.
  std::vector<std::uint64_t> targets;
  std::vector<TableRestore> restores;

  FF_FIELDS(step, cut, sources, targets, restores)
};

struct SnapshotProgress {
  CutId cut = 0;
  std::uint32_t status = FF_PENDING;  // Of the last step. After FF_UNAVAILABLE, try again.
  std::string reason;                 // Why it has failed, or what it waits for.
  std::uint64_t blocks = 0;           // Rises while the copying goes on.

  FF_FIELDS(cut, status, reason, blocks)
};

// For how long a call of a job with this timeout may go on while its servers hear nothing of it.
constexpr Nanos longest_unheard_ns(Nanos timeout_ns) { return std::max(timeout_ns, 5 * kSecond); }

}  // namespace ff
