// What copying a region to or from a file must know of keyed tables.
#pragma once

#include <optional>

#include "base/types.h"
#include "fairfetch/fairfetch.hpp"

namespace ff {

// The size of each row, if this is the start of a keyed table. Otherwise 0.
std::size_t keyed_row_bytes(Bytes start);

// Empty unless it is a keyed table with a sound index. Keys are never removed, so an equal count
// means the same keys.
std::optional<std::size_t> count_keys(const fairfetch::Region& region);

}  // namespace ff
