// Lets a program see, without a call, that a name still means the region that it has opened. The
// agent writes it before it confirms a change, and programs read it.
#pragma once

#include <array>
#include <atomic>

#include "base/types.h"

namespace ff {

// It starts as zeros, and has one writer at a time.
class NameChanges {
 public:
  // A moment among the changes.
  using Mark = std::uint64_t;

  // A name may have left this region.
  void note(RegionId region) { last_changes_[region % last_changes_.size()] = ++latest_; }
  // Any name may have changed.
  void note_all() { last_change_of_all_ = ++latest_; }
  // Until this time, no change of an opened name returns before it has been noted.
  void set_lease_end(Nanos end) { lease_end_ = end; }

  [[nodiscard]] Mark mark() const { return latest_; }
  // For a mark from before the opening. The lease comes first, since it is prolonged last.
  [[nodiscard]] bool is_unchanged(RegionId region, Mark since, Nanos now) const {
    return now < lease_end_ && last_change_of_all_ <= since &&
           last_changes_[region % last_changes_.size()] <= since;
  }

 private:
  std::atomic<Mark> latest_;
  std::atomic<Mark> last_change_of_all_;
  std::atomic<Nanos> lease_end_;
  // Regions that share one cost each other an opening at the agent.
  std::array<std::atomic<Mark>, 1024> last_changes_;
};

}  // namespace ff
