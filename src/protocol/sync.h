// How a caller waits until sealed regions are on the servers' disks. That can take minutes, so it
// asks again and again, and no daemon holds a call open for it.
#pragma once

#include <functional>
#include <string>

#include "base/error.h"
#include "base/fields.h"
#include "base/types.h"

namespace ff {

struct SyncState {
  std::uint64_t up_to = 0;     // The latest seal that is waited for.
  std::string obstacle;        // Empty once they are all on the disks.
  std::uint64_t progress = 0;  // It changes as long as the servers get on.
  std::uint64_t failures = 0;  // Of the disks that are waited for, and have a problem.
  RegionId lost = 0;           // One that can never be whole again.

  [[nodiscard]] bool is_done() const { return obstacle.empty(); }
  FF_FIELDS(up_to, obstacle, progress, failures, lost)
};

// Unlike an outage, it does not pass by itself.
class DiskFailure : public Error {
 public:
  explicit DiskFailure(const std::string& message) : Error(FF_UNAVAILABLE, message) {}
};

// `ask` is given 0 at first, and then the `up_to` of its first answer. Throws DiskFailure if a
// disk fails meanwhile, and FF_TIMEOUT if the servers don't get on for `patience_ns`.
void await_sync(const std::function<SyncState(std::uint64_t up_to)>& ask, Nanos patience_ns);

}  // namespace ff
