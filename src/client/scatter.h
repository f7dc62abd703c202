// Writes to byte ranges, or adds to them, with as few requests as their bytes need.
#pragma once

#include "client/batch.h"
#include "protocol/patches.h"

namespace ff {

// Arguments are checked before anything is written.
void scatter(Cursor& cursor, const std::shared_ptr<RegionHandle>& region, Numbers offsets,
             std::size_t length, const std::byte* data, PatchOp op);
// Sets whole blocks in the same way, and leaves them in the job's cache. Needs a free slot.
void scatter_blocks(Cursor& cursor, const std::shared_ptr<RegionHandle>& region, Numbers blocks,
                    const std::byte* data);

}  // namespace ff
