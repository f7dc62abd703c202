// A Gather that a server has taken: copied, checked, and cut into slices for its turns on the link.
#pragma once

#include <absl/container/inlined_vector.h>

#include "server/options.h"

namespace ff {

// Where a Gather came from, and its answer goes.
struct Asker {
  LinkId link = kNoLink;
  Lane lane = Lane::kDemand;
  bool is_apart = false;  // The link is DemandReads' own, which the machine can't send on.
};

struct RelayedBlock {
  std::uint32_t crc = 0;
  std::vector<std::byte> data;
};

// It never changes, so any thread may use it.
struct ReadOrder {
  struct Slice {
    AnswerRange range;
    std::uint32_t link_bytes = 0;
    std::uint32_t whole_blocks = 0;
    // Finding and adding its pieces takes about as long as sending so many bytes at 25 Gb/s.
    std::uint32_t work_bytes = 0;

    // The next one follows it directly.
    void add(const Slice& next) {
      range.pieces += next.range.pieces;
      range.bytes += next.range.bytes;
      link_bytes += next.link_bytes;
      whole_blocks += next.whole_blocks;
      work_bytes += next.work_bytes;
    }
  };

  // Null unless the pieces lie within their regions and the map's shards, and add up as the head
  // says. A tenant has written them.
  static std::shared_ptr<const ReadOrder> from(const Gather& gather, Asker asker,
                                               const ServerOptions& options, std::size_t shards,
                                               Nanos now);

  // The index of the part that has this piece.
  [[nodiscard]] std::size_t part_of(std::size_t piece) const {
    return std::ranges::upper_bound(part_ends, piece) - part_ends.begin();
  }
  [[nodiscard]] BlockKey key_of(std::size_t piece) const {
    return {head.parts[part_of(piece)].region, pieces[piece].block};
  }
  [[nodiscard]] bool is_of_sums() const { return !joins_sum.empty(); }
  [[nodiscard]] Nanos deadline() const { return came_at + head.patience_us * kMicrosecond; }

  Gather head;  // Without its payload.
  Asker asker;
  Nanos came_at = 0;
  bool is_sealed_blocks = true;  // Each piece is a whole block of a sealed region.
  absl::InlinedVector<RoutedPiece, 4> pieces;
  std::vector<std::uint8_t> joins_sum;  // For each of those, in place of its kJoinsSum.
  absl::InlinedVector<std::uint32_t, 4> part_ends;
  absl::InlinedVector<Slice, 4> slices;
  // For each piece, if this server passes them on. See server/relay.h.
  std::vector<std::shared_ptr<const RelayedBlock>> relayed;
};
using OrderPtr = std::shared_ptr<const ReadOrder>;

// An order for blocks that the server must first fetch.
struct RelayedOrder {
  OrderPtr order;
  bool is_machines = false;  // Else it came to DemandReads.
};

// All that a Gather asks for, by its own account.
AnswerRange whole_range(const Gather& gather);

// Pieces that a reader leaves to the machine, since their blocks are being written, look damaged or
// may be on a disk. With none, it only says that the asker has a newer map.
struct Referral {
  struct Item {
    AnswerRange range;  // Of one piece, unless they are absent.
    bool looks_damaged = false;
    bool is_absent = false;
  };

  OrderPtr order;
  bool is_prefetch = false;
  std::vector<Item> items;
};

}  // namespace ff
