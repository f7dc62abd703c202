// What copying a region to or from a file must know of keyed tables.
#pragma once

#include <optional>

#include "base/types.h"
#include "fairfetch/fairfetch.hpp"

namespace ff {

// If this is the start of a keyed table, the size of the pieces that no block may divide. Else 0.
std::size_t keyed_block_bytes(Bytes start);

// A number that rises with each change of the index. Empty unless it is a sound keyed table.
std::optional<std::uint64_t> count_index_changes(const fairfetch::Region& region);

}  // namespace ff
