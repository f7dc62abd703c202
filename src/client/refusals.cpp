#include "client/refusals.h"

#include "client/failures.h"

namespace ff {

std::string_view explain(Status status) {
  switch (status) {
    case FF_NOT_FOUND:
      return "the region was deleted";
    case FF_INVALID:
      return "the region was closed meanwhile";
    case FF_UNAVAILABLE:
      return "the agent has stopped, and is not back yet";
    case FF_DENIED:
      return "its grant or the job's credential has ended";
    case FF_READ_ONLY:
      return "the region is read-only";
    case FF_FULL:
      return "its server is full";
    case FF_LIMIT:
      return "the node has too many reads outstanding, or its cache_limit leaves the tenant no "
             "room for more threads' buffers";
    case FF_TIMEOUT:
      return "its servers or the agent did not answer in time";
    case FF_WRITE_UNKNOWN:
      return "no answer came, so the write may or may not take effect";
    case FF_DATA_LOST:
      return "every copy of it was lost";
    case FF_CORRUPT:
      return "it does not match its checksum";
    default:
      return "the agent refused it";
  }
}

void fail_operation(const FailedOperation& operation, Status status) {
  const RegionHandle& region = operation.region;
  const bool is_cancelled = status == FF_NOT_FOUND || status == FF_UNAVAILABLE;
  if (is_cancelled && region.is_closed) status = FF_INVALID;
  if (status == FF_NOT_FOUND && region.refusal == FF_DENIED) status = FF_DENIED;
  fail_surely(status, [&] {
    return fmt::format(
        "can't {} {} of region '{}': {}{}{}", operation.is_write ? "write" : "read",
        operation.block ? fmt::format("block {}", *operation.block) : "ranges", region.name,
        explain(status),
        status == FF_WRITE_UNKNOWN && operation.has_lost_agent ? " (the agent has stopped)" : "",
        status == FF_TIMEOUT && operation.lacks_permit
            ? " (the node has lately heard neither a controller nor most of the servers)"
            : "");
  });
}

}  // namespace ff
