// Reads of one range at a time, as the mount, fsspec and File make them. A sealed Parquet file is
// read ahead by its footer, in place of the agent's guesses.
//
// The footer is taken from what the program reads and from the cache. No read waits for it, so a
// file whose end is damaged or lost reads as any other.
#pragma once

#include "client/client_job.h"

namespace ff {

// As read_ranges, for a cursor that has been given just this range.
void read_one_range(ClientJob& job, Cursor& cursor, const std::shared_ptr<RegionHandle>& region,
                    std::uint64_t offset, std::span<std::byte> out);

}  // namespace ff
