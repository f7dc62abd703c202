// The one message that reads, and its answer. It asks a server for pieces of many regions: rows,
// whole blocks, or the blocks of a run one after the other.
//
// The answer is those pieces back to back. It comes as fragments and gaps, which cover it exactly
// once and in any order, so that other traffic can pass and each fragment can be received in place.
//
// A batch may ask for *sums* of rows instead. The answer then has one vector for each run of
// pieces, and a piece that is not in its sum has a gap of no bytes.
#pragma once

#include <vector>

#include "base/checksum.h"
#include "protocol/pieces.h"
#include "protocol/reason.h"
#include "protocol/relay_tree.h"

namespace ff {

inline constexpr std::size_t kMostGatherParts = 256;
inline constexpr std::size_t kMostGatherPieces = 8192;
inline constexpr std::size_t kMostAnswerBytes = std::size_t{4} << 20;
// An answer takes its turns on a link in slices of this size, which hold 25 Gb/s for 5 µs.
inline constexpr std::size_t kSliceBytes = 4 * kBlockBytes;
// Slices that have their turns together may travel as one fragment.
inline constexpr std::size_t kMostFragmentBytes = 4 * kSliceBytes;
inline constexpr std::size_t kFragmentHeadBytes = 44;  // With the frame's header.

// What an answer of this length takes on a link.
constexpr std::uint32_t wire_answer_bytes(std::size_t bytes) {
  return static_cast<std::uint32_t>(bytes +
                                    (bytes + kSliceBytes - 1) / kSliceBytes * kFragmentHeadBytes);
}

enum class Urgency : std::uint8_t {
  kSingle,  // Demand for a few pieces.
  kBatch,   // Demand for many.
  kPrefetch,
};

// A tenant writes these, and only the server checks them.
struct [[gnu::packed]] RoutedPiece {
  std::uint32_t block = 0;
  std::uint16_t offset = 0;
  std::uint16_t length = 0;
  ShardId shard = 0;

  [[nodiscard]] Piece piece() const { return {block, offset, length}; }
};
static_assert(sizeof(RoutedPiece) == 10 && alignof(RoutedPiece) == 1);

// In the offset of a piece that is in the same sum as the one before it.
inline constexpr std::uint16_t kJoinsSum = 0x8000;
inline constexpr std::size_t kMostSummedPieces = 64;

// The pieces of one region. The agent vouches for all of this.
struct GatherPart {
  RegionId region = 0;
  Epoch sealed_epoch = 0;    // 0 if the region is writable.
  std::uint32_t blocks = 0;  // The region's size.
  std::uint32_t pieces = 0;
  bool is_uncached = false;  // The answer reaches no cache, so the asker becomes no sharer.
  // Nonzero in all the parts of a Gather of sums: the ff_element of rows of one length.
  std::uint8_t summed_as = 0;
};

struct Gather {
  std::uint64_t id = 0;       // Unique on its connection.
  std::uint64_t session = 0;  // As in Grant. It becomes the sharer. Sealed regions need none.
  TenantId tenant = 0;
  Epoch epoch = 0;      // The newest of the pieces' shards', and of the regions' seals.
  Epoch map_epoch = 0;  // The map by which the pieces were routed.
  std::uint32_t answer_bytes = 0;
  // How long a prefetch may wait for its turn, or demand for a write to commit.
  std::uint32_t patience_us = 0;
  Urgency urgency = Urgency::kSingle;
  bool checks = false;       // An answer has failed its sum, so check each block before it is sent.
  bool takes_relay = false;  // A copy or a spot may answer kCrowded.
  Place place = kRootPlace;  // Where in the blocks' tree of relays the server stands.
  std::vector<GatherPart> parts;
  Payload pieces;  // A RoutedPiece for each, part after part.
};

inline Payload as_payload(std::span<const RoutedPiece> pieces) { return {std::as_bytes(pieces)}; }
inline std::span<const RoutedPiece> pieces_in(Bytes payload) {
  return {reinterpret_cast<const RoutedPiece*>(payload.data()),
          payload.size() / sizeof(RoutedPiece)};
}

// Consecutive pieces, and where they lie in the answer.
struct AnswerRange {
  std::uint32_t first_piece = 0;
  std::uint32_t pieces = 0;
  std::uint32_t offset = 0;
  std::uint32_t bytes = 0;

  bool operator==(const AnswerRange&) const = default;
};

struct Fragment {
  std::uint64_t id = 0;
  AnswerRange range;
  std::uint32_t sum = 0;        // The total of the pieces' answer_sum.
  std::uint32_t waited_us = 0;  // How long it was in the server's scheduler.
  Payload data;
};

// Pieces that are not sent.
struct Gap {
  std::uint64_t id = 0;
  AnswerRange range;
  Epoch map_epoch = 0;
  Reason reason = Reason::kRetry;
  Place place = kRootPlace;
  bool offers_spot = false;  // Single reads should go to kSpotPlace, and only the rest to `place`.
};

// What is still queued of these pieces of a prefetch becomes a batch of demand, or is dropped.
struct Expedite {
  std::uint64_t id = 0;
  bool cancels = false;
  std::uint32_t first_piece = 0;
  std::uint32_t pieces = 0;  // 0: all of them.
};

// A whole block has its writer's checksum. Only the simulator has shorter blocks.
inline std::uint32_t answer_sum(BlockKey key, std::size_t offset, Bytes bytes,
                                std::size_t block_bytes = kBlockBytes) {
  return bytes.size() == block_bytes ? checksum(key, bytes) : piece_sum(key, offset, bytes);
}

// The same for a sum. It covers the vector, and which pieces are in it.
class SumCheck {
 public:
  explicit SumCheck(RegionId region) : region_(region) {}

  void add(Piece piece) {
    members_ += static_cast<std::uint32_t>(mix(piece.bits()));
    is_empty_ = false;
  }
  // An empty one need not have been sent.
  [[nodiscard]] std::uint32_t of(Bytes vector) const {
    return is_empty_ ? 0 : piece_sum({region_, members_}, 0, vector);
  }

 private:
  RegionId region_;
  std::uint32_t members_ = 0;
  bool is_empty_ = true;
};

}  // namespace ff
