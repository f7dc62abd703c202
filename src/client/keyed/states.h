// Reads the optimizers' states of a keyed table, or of its sealed copy.
#pragma once

#include "client/batch.h"
#include "client/keyed/table.h"
#include "protocol/step_terms.h"

namespace ff::keyed {

// The state is known to be the table's, for these terms. It grows only as steps need it to, so rows
// beyond its end get zeros. `out` has `state_stride` bytes for each.
void read_states(Table& table, ff_region& state, const StepTerms& terms, Numbers numbers,
                 std::byte* out);

// How many rows, of the first `end`, have their state within its region or their own blocks.
std::uint64_t rows_with_states(Table& table, ff_region& state, const StepTerms& terms,
                               std::uint64_t end);

}  // namespace ff::keyed
