// What an agent keeps for one job's pieces.
#pragma once

#include <deque>

#include "agent/page_share.h"
#include "cache/piece_cache.h"

namespace ff {

struct PieceKey {
  RegionId region = 0;
  Piece piece;

  bool operator==(const PieceKey&) const = default;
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

// The request that last asked for each piece, so that a hint or a read doesn't ask a second time.
// Nothing is erased, since a request that has ended is simply not found. Pieces may displace each
// other, which costs only that second copy.
class LastRequests {
 public:
  void expect(std::uint64_t hash) const {
    if (!entries_.empty()) expect_write(&entries_[hash % kEntries]);
  }
  void note(std::uint64_t hash, std::uint64_t request) {
    entries_.resize(kEntries);
    entries_[hash % kEntries] = (hash & ~kLowBits) | (request & kLowBits);
  }
  // 0 if there is none. `newest` is the last number that was given out.
  [[nodiscard]] std::uint64_t find(std::uint64_t hash, std::uint64_t newest) const {
    const std::uint64_t entry = entries_.empty() ? 0 : entries_[hash % kEntries];
    return (entry ^ hash) > kLowBits ? 0 : newest - ((newest - entry) & kLowBits);
  }

 private:
  static constexpr std::size_t kEntries = std::size_t{1} << 16;
  static constexpr std::uint64_t kLowBits = 0xffffffff;

  std::vector<std::uint64_t> entries_;
};

struct JobPieces {
  JobPieces(const CacheLayout& layout, const PieceMemory& memory)
      : cache(PieceLayout(layout), memory), share(layout.capacity(), layout.block_bytes()) {}

  [[nodiscard]] bool is_hinting() const { return ahead_bytes != 0 || !hints.empty(); }

  PieceCache cache;
  PageShare share;

  std::deque<std::uint64_t> batches;  // Those that wait for a turn on the node's link.
  LastRequests last_requests;
  std::size_t listed_requests = 0;  // In flight, and noted there.

  std::deque<PieceKey> hints;     // Not asked for yet.
  std::size_t grouped_hints = 0;  // So many of the first are in the order of their servers.
  std::deque<UnsettledPiece> unsettled;
  std::size_t ahead_bytes = 0;  // On the wire, of prefetches that are in flight or unsettled.
  std::size_t passed =
      0;  // The unsettled ones up to the last seen used. Accuracy counts only these.
  Nanos used_at = 0;
  bool is_heedless = false;  // A piece has waited too long, and none was used meanwhile.

  BlockFraction fetched;
  BlockFraction prefetched;
  BlockFraction used;
  BlockFraction late;
  BlockFraction dropped;
};

}  // namespace ff
