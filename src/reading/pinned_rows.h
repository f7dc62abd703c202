// Copies rows of a sealed, pinned region straight to the caller's memory.
//
// Cutting a row into pieces, noting where each lies and then copying it takes several times as long
// as a short row's load from memory. This does nothing but that load.
#pragma once

#include "cache/row_cache.h"
#include "reading/row_parts.h"

namespace ff {

struct Copied {
  std::size_t ranges = 0;
  std::size_t bytes = 0;
};

// It stops at the first range that is longer than a block, or whose blocks have not been filled
// since `dropped`. The bytes mean nothing until they are confirmed: see cache/row_reader.h.
Copied copy_pinned(const RowCache& cache, std::span<PinnedBlock> blocks, Stamp dropped,
                   const RowPart& part, std::byte* out);

}  // namespace ff
