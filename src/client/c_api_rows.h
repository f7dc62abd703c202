// What the C ABI's reads and writes of rows share.
#pragma once

#include "client/c_api.h"
#include "fairfetch/rows.h"
#include "reading/row_parts.h"

namespace ff {

// The thread's cursor in the region's job, with no parts.
Cursor& begin_rows_call(const ff_region* region);
// One part of a call that begins with `first`. It has no ids if its rows have no bytes.
RowPart checked_part(const ff_rows& rows, const ff_rows& first, bool needs_data);

// Opens or creates one.
ff_region* add_region(ff_job* job, const JobCall& call);

}  // namespace ff
