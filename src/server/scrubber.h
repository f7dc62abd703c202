// Checks every block that a server holds, in the background and for ever.
//
// Reads check only what they touch, and never a backup's copy. Damage that nobody looked for would
// stay until the other copy was lost, and then cost the block.
#pragma once

#include "server/repairer.h"

namespace ff {

class Scrubber {
 public:
  Scrubber(Replica& replica, Repairer& repairer) : replica_(replica), repairer_(repairer) {}

  // For the bulk lane. It stops as soon as a read waits.
  void advance(Nanos now);
  [[nodiscard]] Nanos next_due() const { return next_step_; }
  // How long ago its last whole pass began. No block has gone unchecked for longer.
  [[nodiscard]] std::optional<Nanos> age(Nanos now) const;

 private:
  Replica& replica_;
  Repairer& repairer_;
  ShardId shard_ = 0;  // The next block to check is the first at or after these two.
  BlockKey from_;
  std::uint64_t checked_ = 0;
  std::optional<Nanos> began_at_;  // Empty between passes.
  std::optional<Nanos> last_began_at_;
  Nanos next_step_ = 0;
};

}  // namespace ff
