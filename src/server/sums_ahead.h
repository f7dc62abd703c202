// Derives the sums of the regions whose rows are being read, in the background. Otherwise each
// block's first reader pays for that, and a batch has hundreds of first readers. A frame has
// the sums of one block only, so a snapshot whose rows are read gets frames of its own here.
#pragma once

#include "server/replica.h"

namespace ff {

class SumsAhead {
 public:
  explicit SumsAhead(Replica& replica) : replica_(replica) {}

  // Takes up the regions that readers have named since the last call.
  void look_for_work();
  // The region has got blocks without sums, so its next reader is to start another pass.
  void forget(RegionId region) { begun_.erase(region); }
  // Writes need the lock, and end the sums of a backup's blocks anyway.
  void give_way(Nanos now) { next_step_ = now + 200 * kMicrosecond; }
  void advance(Nanos now);
  [[nodiscard]] Nanos next_due() const {
    return cursors_.empty() || replica_.awaits_pages ? kNever : next_step_;
  }

 private:
  struct Cursor {
    std::size_t shard_index = 0;  // Among its region's.
    BlockKey key;
  };

  Replica& replica_;
  absl::flat_hash_set<RegionId> begun_;
  std::size_t prune_at_ = 0;  // A size of that set.
  std::deque<Cursor> cursors_;
  Nanos next_step_ = 0;
};

}  // namespace ff
