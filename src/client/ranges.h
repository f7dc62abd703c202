// Reads and hints of byte ranges. They move as pieces, but for a lone part that is dense: that is a
// scan, which moves as whole blocks, and which the predictors follow.
#pragma once

#include "client/row_reads.h"
#include "client/started_reading.h"

namespace ff {

// The parts are the cursor's: see RowReads::parts.
void read_ranges(Cursor& cursor);
void hint_ranges(Cursor& cursor);
// Always as pieces. Null if there is nothing to read.
std::shared_ptr<StartedReading> start_ranges(Cursor& cursor);

}  // namespace ff
