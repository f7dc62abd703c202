// Reads and hints of byte ranges, which move whole blocks where they are dense and pieces where
// not.
#pragma once

#include "client/batch.h"

namespace ff {

void gather(Cursor& cursor, const std::shared_ptr<RegionHandle>& region, Numbers offsets,
            std::size_t length, std::byte* out);
void hint_ranges(Cursor& cursor, const std::shared_ptr<RegionHandle>& region, Numbers offsets,
                 std::size_t length);

}  // namespace ff
