// Writes to byte ranges of any regions, or adds to them, with as few requests as their bytes need.
#pragma once

#include "client/batch.h"
#include "protocol/step_terms.h"
#include "reading/row_parts.h"

namespace ff {

class BagStep;

struct RowWrite {
  std::shared_ptr<RegionHandle> region;
  RowPart ranges;  // They lie in the region.
  const std::byte* data = nullptr;
  PatchOp op = PatchOp::kSet;
  // These two are for kStep. Its ranges are distinct rows, each within a block.
  StepTerms terms;
  FullRegionId state = 0;
  BagStep* bags = nullptr;  // A step may have these in place of `data`.
};

// Arguments are checked before anything is written. Where ranges overlap, they take effect in
// order.
void scatter(Cursor& cursor, std::span<const RowWrite> writes);
// The same for ranges that are counted in whole blocks, and so may reach their padding.
void scatter_with_padding(Cursor& cursor, const RowWrite& write);
// Sets whole blocks in the same way. Needs a free slot.
void scatter_blocks(Cursor& cursor, const std::shared_ptr<RegionHandle>& region, Numbers blocks,
                    const std::byte* data);

}  // namespace ff
