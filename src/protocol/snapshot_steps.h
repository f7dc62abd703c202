// The steps in which a program takes a snapshot. spec/rules.md has the rules.
#pragma once

#include <algorithm>
#include <string>
#include <vector>

#include "base/fields.h"
#include "base/types.h"

namespace ff {

// Names one try at a snapshot in the whole cluster.
using CutId = std::uint64_t;

enum class CutStep : std::uint8_t {
  kMark,  // Finds a moment at which no call is half done.
  kKeep,  // Keeps the blocks as they were then, and lets the writers go on.
  kCopy,
  kAsk,  // Only asks how the last step is going.
  kDrop,
};

// From a program to its agent.
struct SnapshotCall {
  CutStep step = CutStep::kAsk;
  CutId cut = 0;
  std::vector<std::uint64_t> sources;  // Handles.
  std::vector<std::uint64_t> targets;

  FF_FIELDS(step, cut, sources, targets)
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
