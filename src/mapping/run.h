// Runs an unmodified program with its large allocations in far memory.
#pragma once

#include <string>
#include <vector>

#include "fairfetch/mapping.h"

namespace ff::paging {

struct RunResult {
  int status = 0;  // As a shell reports it: 128 + N if signal N ended the program.
  ff_mapping_stats stats{};
  bool was_interrupted = false;  // That signal was SIGINT.
};

// This process becomes the pager, and returns once the program and all its descendants have ended.
// options.cache_blocks caps their far memory's local part, together. Whatever would keep the
// program from running properly is thrown before it starts.
RunResult run_in_far_memory(const std::vector<std::string>& command, const ff_job_options& options);

}  // namespace ff::paging
