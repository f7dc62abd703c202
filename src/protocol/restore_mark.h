// How others learn that a table may have rows of two moments. The mark is a part of the table's
// record in the catalog, so it outlasts the program that restores, and every tenant sees it.
// table/restore_marks.h says how it is used.
#pragma once

#include "protocol/region.h"

namespace ff {

// From before a restore's first write until after its last, a random number below 0 that stands
// for that restore. Afterwards the wall clock's time. Release 0.8.0 set 0 for every restore.
using RestoreMark = std::int64_t;

inline RestoreMark restore_mark_of(const RegionInfo& table) {
  constexpr RestoreMark kNeverRestored = 1;
  return table.kind == RegionKind::kShared ? table.modified_at.value_or(kNeverRestored)
                                           : kNeverRestored;
}

constexpr bool is_unfinished(RestoreMark mark) { return mark <= 0; }

struct MarkSwap {
  FullRegionId table = 0;
  std::optional<RestoreMark> expected;  // Empty: any.
  RestoreMark next = 0;

  FF_FIELDS(table, expected, next)
};

}  // namespace ff
