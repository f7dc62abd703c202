// Checks that every block of a recorded history behaved as one linearizable register.
//
// No two writes of a block may carry the same value. Each read then names the write that it saw,
// and the check needs no search: it takes O(n log n).
#pragma once

#include <string>
#include <vector>

#include "base/types.h"

namespace ff {

enum class OperationKind : std::uint8_t {
  kRead,          // Returned `value`. Leave reads that failed out of the history.
  kAudit,         // A read after all faults have healed: if it is stale, a write was lost.
  kWrite,         // Acknowledged.
  kUnknownWrite,  // May take effect at any time after its start, or never. `end` is ignored.
  kRefusedWrite,  // Must never take effect.
};

struct HistoryEntry {
  BlockKey key;
  std::uint64_t value = 0;  // 0 is what a block holds before its first write.
  // On one clock for all clients. Only an operation that ended strictly earlier comes first.
  Nanos start = 0;
  Nanos end = 0;
  std::uint32_t client = 0;  // Only for explanations.
  OperationKind kind = OperationKind::kRead;
};

struct Verdict {
  static constexpr std::size_t kMaxExplanations = 8;

  // Both are lower bounds: reads that repeat one stale value count once.
  std::uint64_t wrong_reads = 0;
  std::uint64_t lost_writes = 0;
  std::vector<std::string> explanations;  // Of the first violations.

  [[nodiscard]] bool is_linearizable() const { return wrong_reads + lost_writes == 0; }
};

// The history may be in any order. Throws FF_INVALID if it writes 0, or one value twice, to a
// block.
Verdict check_linearizable(std::vector<HistoryEntry> history);

std::string describe(const HistoryEntry& operation);

}  // namespace ff
