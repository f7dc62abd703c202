// The messages that read blocks and pieces of blocks, and those by which a server paces its link.
#pragma once

#include "base/types.h"
#include "protocol/reason.h"
#include "protocol/relay_tree.h"

namespace ff {

// ---- Agent to server ----

enum class ReadKind : std::uint8_t {
  kDemand,    // Demand lane.
  kPrefetch,  // Bulk lane. Ids rise on each link.
  kPromote,   // Demand lane: serve the prefetch with this id now, unless it has been answered.
};

struct Read {
  std::uint64_t id = 0;
  BlockKey key;
  Epoch epoch = 0;
  TenantId tenant = 0;
  std::uint32_t patience_us = 0;  // A prefetch that has waited this long is dropped.
  Epoch sealed_epoch = 0;         // Its region's.
  ShardId shard = 0;
  ReadKind kind = ReadKind::kDemand;
  JobId job = 0;
  // Only for a sealed block: where in its tree of relays the server stands.
  Place place = kRootPlace;
  bool takes_relay = false;  // A copy or a spot may answer kCrowded.
  bool insists = false;      // A promotion wants the block again if the bulk lane has taken it.

  [[nodiscard]] bool is_sealed() const { return sealed_epoch != 0; }
};

// Asks for pieces of one region's blocks, on either lane. Ids rise on each link.
struct ReadPieces {
  std::uint64_t id = 0;
  RegionId region = 0;
  Epoch epoch = 0;  // The newest of their shards', and of the region's seal.
  Epoch map_epoch = 0;
  Epoch sealed_epoch = 0;
  TenantId tenant = 0;
  bool is_prefetch = false;
  bool is_batch = false;  // It is answered on the bulk lane, whichever it came on.
  Payload pieces;         // A PieceList.
};

// Bulk lane: serve the prefetch of pieces with this id as demand, unless it has been answered.
struct PromotePieces {
  std::uint64_t id = 0;
};

// What became of prefetches that this server sent, since the last report, in bytes on the link.
struct Usage {
  TenantId tenant = 0;
  std::uint64_t arrived_bytes =
      0;  // Told once they are settled, or the program has gone past them.
  // Each of those is reported as one of these, then or later.
  std::uint64_t used_bytes = 0;
  std::uint64_t wasted_bytes = 0;
  // How fast the server may now send prefetches on this link, whoever's they are. 0: no limit.
  std::uint64_t allowed_bytes_per_second = 0;

  void add(const Usage& other) {
    allowed_bytes_per_second = other.allowed_bytes_per_second;
    arrived_bytes += other.arrived_bytes;
    used_bytes += other.used_bytes;
    wasted_bytes += other.wasted_bytes;
  }
};

// ---- Server to agent ----

struct Data {
  std::uint64_t id = 0;
  std::uint32_t crc = 0;
  Bytes data;
  std::uint32_t waited_us = 0;  // How long the read was in the server's scheduler.
  bool repeat = false;          // The same request has been answered on the bulk lane too.
  // As in the Read, so that the agent can check and store the block before it looks the id up.
  JobId job = 0;
  BlockKey key;
};

struct ReadRefused {
  std::uint64_t id = 0;
  Epoch map_epoch = 0;
  Reason reason = Reason::kRetry;
  Place place = kRootPlace;
  bool offers_spot = false;  // Single reads should go to kSpotPlace, and only the rest to `place`.
};

struct PieceData {
  std::uint64_t id = 0;
  std::uint64_t skipped = 0;  // A bit for each piece that is left out.
  std::uint32_t sum = 0;      // Of the others: see piece_sum.
  std::uint32_t waited_us = 0;
  Payload data;  // Those pieces, back to back.
};

struct PiecesRefused {
  std::uint64_t id = 0;
  Epoch map_epoch = 0;
  Reason reason = Reason::kRetry;
};

// From a server, ahead of some bulk traffic, to time the path. The peer's transport answers it.
struct Echo {
  std::uint64_t id = 0;
  bool is_answer = false;
  std::uint32_t answered_us = 0;  // On the answerer's own clock. It wraps.
};

}  // namespace ff
