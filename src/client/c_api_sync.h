#pragma once

#include "client/c_api.h"

namespace ff {

// For regions whose publication or renaming gave FF_PENDING, because they would replace ones that
// have been synced. Hidden ones are sealed first, and stay hidden. Gives each one's outcome.
// There may be kMaxParts of them.
std::vector<JobReply> sync_each_successor(std::span<ff_region* const> regions);
// The same for any number, all of which must succeed. It passes over writable ones.
void sync_successors(std::span<ff_region* const> regions);
// As ff_sync_region for each of a job's regions. They share their calls and their commits.
void sync_regions(std::span<ff_region* const> regions);

}  // namespace ff
