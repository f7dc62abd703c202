// Runs an unmodified program with its large allocations in far memory.
#pragma once

#include <string>
#include <vector>

#include "fairfetch/mapping.h"

namespace ff::paging {

// This process becomes the program. The call returns in a new one, the pager, once the program and
// all its descendants have ended. options.cache_blocks caps their far memory's local part,
// together. Whatever would keep the program from running properly is thrown before it starts. If
// that is in the pager, this process ends with status 1 when the pager has.
ff_mapping_stats run_in_far_memory(const std::vector<std::string>& command,
                                   const ff_job_options& options);

}  // namespace ff::paging
