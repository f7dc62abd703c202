// What an agent keeps for one job's pieces.
#pragma once

#include <absl/container/flat_hash_map.h>

#include <deque>

#include "agent/page_share.h"
#include "cache/piece_cache.h"

namespace ff {

struct PieceKey {
  RegionId region = 0;
  Piece piece;

  bool operator==(const PieceKey&) const = default;
  template <typename Hash>
  friend Hash AbslHashValue(Hash hash, const PieceKey& key) {
    return Hash::combine(std::move(hash), key.region, key.piece.bits());
  }
};

// A prefetched piece that has been neither used nor given up on. One that was used out of turn has
// no position and no bytes left.
struct UnsettledPiece {
  Position position = kNoPosition;
  Nanos arrived = 0;
  std::uint16_t wire_bytes = 0;  // Its part of its message's.
  ServerId server = kNoServer;
};

// Counts bytes as the blocks that they would fill.
class BlockFraction {
 public:
  void add(std::size_t bytes, std::uint64_t& blocks) {
    const std::size_t more = (bytes + kBlockBytes - 1 - spare_bytes_) / kBlockBytes;
    blocks += more;
    spare_bytes_ += more * kBlockBytes - bytes;
  }

 private:
  std::size_t spare_bytes_ = 0;  // Of the last block that was counted.
};

struct JobPieces {
  JobPieces(const CacheLayout& layout, const PieceMemory& memory)
      : cache(PieceLayout(layout), memory), share(layout.capacity(), layout.block_bytes()) {}

  PieceCache cache;
  PageShare share;

  std::deque<std::uint64_t> batches;  // Those that wait for a turn on the node's link.
  // The request for each piece that a hint or a read might otherwise ask for a second time.
  absl::flat_hash_map<PieceKey, std::uint64_t> on_the_way;

  std::deque<PieceKey> hints;  // Not asked for yet.
  std::deque<UnsettledPiece> unsettled;
  std::size_t ahead_bytes = 0;  // On the wire, of prefetches that are in flight or unsettled.
  std::size_t passed = 0;       // The unsettled ones up to the last that was seen to be used.
  Nanos used_at = 0;
  bool is_heedless = false;  // A piece has waited too long, and none was used meanwhile.

  BlockFraction fetched;
  BlockFraction prefetched;
  BlockFraction used;
  BlockFraction late;
  BlockFraction dropped;
};

}  // namespace ff
