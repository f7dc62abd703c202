// Notices the sealed extents that so many nodes read at once that they take a good part of the
// link, and decides which of their reads are sent to relays.
#pragma once

#include <optional>
#include <vector>

#include "server/replica.h"

namespace ff {

class CrowdWatch {
 public:
  explicit CrowdWatch(const Replica& replica);

  // Counts a read of one of this server's copies. Returns where to send it, or kRootPlace to serve
  // it.
  Place place_for(Lane lane, const Transfer& transfer, Nanos now);
  // Whether the extent's readers want many different blocks at once.
  [[nodiscard]] bool is_scattered(BlockKey key) const;
  // Counts a single read that is sent to its block's spot, or has come to it. False, with nothing
  // counted, if it would have to wait there for the link.
  bool fits_spot(BlockKey key, Nanos now);

 private:
  // What is known of an extent since it was last quiet.
  struct Heat {
    BlockKey extent;
    Nanos quiet_at = 0;        // Each read puts this off.
    std::uint64_t askers = 0;  // A bit for each, by a hash.
    LinkId last_sent_away = kNoLink;
    std::uint32_t sent_away = 0;  // Askers.
    std::uint32_t reads = 0;
    std::uint32_t blocks = 0;   // A bit for each that the current sample of reads asked for.
    bool is_scattered = false;  // By the last full sample.
  };

  // The number of the asker's group. Groups fill in turn, so a crowd has as many as it needs.
  std::optional<std::uint64_t> group_for(Lane lane, const Transfer& transfer, Nanos now);
  // Null if a warmer extent has its entry.
  Heat* warm(BlockKey key, LinkId asker, Nanos now);
  [[nodiscard]] bool is_line_long() const;
  [[nodiscard]] bool is_link_full(Nanos now) const;

  const Replica& replica_;
  Nanos block_ns_;                    // On the link.
  std::vector<Heat> heats_;           // By a hash of the extent.
  std::vector<Nanos> spots_free_at_;  // By a hash of the block.
  std::uint64_t reads_ = 0;
};

}  // namespace ff
