// What a program is told when a read or a write fails.
#pragma once

#include "client/region_handle.h"

namespace ff {

struct FailedOperation {
  const RegionHandle& region;
  std::optional<std::uint32_t> block;  // Empty for a batch of ranges.
  bool is_write = false;
  bool lacks_permit = false;
  bool has_lost_agent = false;
};

std::string_view explain(Status status);
// The handle may know a better reason than the agent's, and the error then has that status.
[[noreturn]] void fail_operation(const FailedOperation& operation, Status status);

}  // namespace ff
