// Notices the sealed extents that so many nodes read at once that they take a good part of the
// link, and decides which of their reads are sent to relays.
#pragma once

#include <optional>
#include <vector>

#include "link/scheduler/link_scheduler.h"
#include "server/read_order.h"

namespace ff {

class CrowdWatch {
 public:
  // For one of a server's two queues, each of which has its own.
  CrowdWatch(const ServerOptions& options, const LinkScheduler& scheduler);

  // Counts the order's reads, and returns a gap for each run of them that is sent away. The order
  // takes relays, and all its pieces are whole sealed blocks.
  std::vector<Gap> judge(const ReadOrder& order, const ClusterMap& map, Nanos now);

 private:
  // Consecutive pieces of an order that lie in one extent.
  struct Reads {
    BlockKey first;
    std::uint32_t count = 0;
    LinkId asker = kNoLink;
    bool are_single = false;
  };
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

  // Where to send them, or kRootPlace to serve them.
  Place place_for(const Reads& reads, Nanos now);
  // Whether the extent's readers want many different blocks at once.
  [[nodiscard]] bool is_scattered(BlockKey key) const;
  // Counts a single read that is sent to its block's spot, or has come to it. False, with nothing
  // counted, if it would have to wait there for the link.
  bool fits_spot(BlockKey key, Nanos now);
  // The number of the asker's group. Groups fill in turn, so a crowd has as many as it needs.
  std::optional<std::uint64_t> group_for(const Reads& reads, Nanos now);
  // Null if a warmer extent has its entry.
  Heat* warm(const Reads& reads, Nanos now);
  [[nodiscard]] bool is_queue_long() const;
  [[nodiscard]] bool is_link_full(Nanos now) const;

  const LinkScheduler& scheduler_;
  const bool is_always_crowded_;
  RelayTree tree_;
  Epoch tree_epoch_ = 0;
  Nanos block_ns_;                    // On the link.
  std::vector<Heat> heats_;           // By a hash of the extent.
  std::vector<Nanos> spots_free_at_;  // By a hash of the block.
  std::uint64_t reads_ = 0;
};

}  // namespace ff
