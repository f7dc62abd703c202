// How others learn that a table may have rows of two moments. Each restore sets the table's time in
// the catalog to 0 before its first write, and to the wall clock's once all has succeeded. The mark
// is part of the table's record, so every tenant sees it, whoever has restored the table.
#pragma once

#include "client/cut_calls.h"

namespace ff {

// Empty for a table that was never restored. Each restore that ends leaves another value.
using RestoreMark = std::optional<Nanos>;
inline constexpr RestoreMark kRestoreUnfinished = 0;

void mark_restore_begun(const ff_region& table);
void mark_restore_finished(const ff_region& table);
// As a controller has them now.
std::vector<RestoreMark> read_restore_marks(ff_job& job, const Regions& tables);

}  // namespace ff
