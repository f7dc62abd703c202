// Reads and loads the states that a table keeps in its own blocks. See protocol/inline_states.h.
//
// They are addressed as if they lay back to back, from the state of the first row on.
#pragma once

#include "client/c_api.h"
#include "protocol/pieces.h"

namespace ff {

// For as many rows as a table of this size has.
std::uint64_t inline_state_bytes(const RegionInfo& table, std::uint64_t size_bytes);

// Puts the spans' bytes back to back.
void read_inline_states(const ff_region& table, std::span<const Span> spans, std::byte* out);
// Only for a table that is still hidden, since it could come between the rows of a block's step.
void load_inline_states(const ff_region& table, std::uint64_t offset, Bytes states);

}  // namespace ff
