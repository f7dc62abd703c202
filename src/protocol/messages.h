// Everything that daemons say to each other. docs/protocol.md says when.
//
// In a message, `epoch` is the shard's epoch and `map_epoch` is the sender's map's. A `data` member
// points into the sender's or the transport's memory, and is valid only during the call.
#pragma once

#include <variant>

#include "base/byte_layout.h"
#include "protocol/patches.h"
#include "protocol/relay_tree.h"

namespace ff {

// Orders the writes of one block. The zero version is a block that was never written.
struct Version {
  Epoch epoch = 0;
  std::uint64_t sequence = 0;

  FF_FIELDS(epoch, sequence)
  auto operator<=>(const Version&) const = default;
};

// Names a write across its retries. Ids rise for each node, across restarts of its agent. A node
// has one write at a time in each slot, so a later one there says that it has finished with this
// one.
struct WriteId {
  std::uint64_t id = 0;
  std::uint32_t slot = 0;
  NodeId node = 0;

  FF_FIELDS(id, slot, node)
  auto operator<=>(const WriteId&) const = default;
};

// A version of a block, as one copy hands it to another.
struct BlockCopy {
  BlockKey key;
  Version version;
  std::uint32_t crc = 0;
  bool doubtful = false;        // Not known to have reached a second copy.
  std::vector<WriteId> writes;  // Those in it that may still be retried.
  Bytes data;
};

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

// As in RegionInfo.
struct RegionShape {
  std::uint64_t size_bytes = 0;
  std::uint32_t block_bytes = kBlockBytes;
  std::uint32_t first_block_bytes = kBlockBytes;

  // The rest of the block is padding.
  [[nodiscard]] std::uint64_t bytes_in(std::uint32_t block) const {
    const ByteLayout layout(block_bytes, first_block_bytes);
    return std::min(layout.start_of(std::uint64_t{block} + 1), size_bytes) - layout.start_of(block);
  }
};

// A write is not applied after either time, by the server's clock.
struct WriteTerm {
  Nanos expires_at = 0;
  Nanos vouched_until = 0;  // A Renew may put this off.
};

// Some of a write's blocks. Any of them may come again in a later part.
struct Write {
  WriteId write;
  std::uint32_t part = 0;
  Epoch map_epoch = 0;
  TenantId tenant = 0;
  RegionId region = 0;
  RegionShape shape;
  WriteTerm term;
  PatchOp op = PatchOp::kSet;
  bool is_retry = false;     // An earlier part with these blocks may have been applied.
  bool wants_cache = false;  // It sets whole blocks, which the agent would keep.
  bool wants_receipts = false;
  Payload patches;
};

// Asks for a lease, and confirms that the agent has taken this map.
struct Renew {
  std::uint64_t id = 0;
  Epoch map_epoch = 0;
  NodeId node = 0;          // As in its WriteIds.
  Nanos vouched_until = 0;  // For the writes on this link.
};

// Demand lane: the node waits for none of these writes any more.
struct WritesEnded {
  std::uint64_t below = 0;  // All with a lower id.
  Epoch map_epoch = 0;
  NodeId node = 0;
  std::vector<WriteId> abandoned;
};

// Confirms every invalidation on this link up to this one.
struct Invalidated {
  std::uint64_t sequence = 0;
};

// Demand lane: this block failed its checksum when it arrived. The server checks its own copy, and
// mends that before it answers another read of it.
struct Damaged {
  BlockKey key;
  ShardId shard = 0;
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

enum class Reason : std::uint8_t {
  kRetry,    // Wrong epoch, or not ready yet.
  kDropped,  // A prefetch found no room, or ran out of patience.
  kDeleted,
  kLost,
  kFull,
  kCorrupt,
  kCrowded,    // Ask the relay at the place that is given.
  kUnwritten,  // The block reads as zeros, but the asker is no sharer.
  kInDoubt,    // The block's shard changed after the write was applied to it.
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

struct BlockRefusal {
  std::uint32_t block = 0;
  Reason reason = Reason::kRetry;  // Only with kInDoubt has this message been applied to it.
};

// Acknowledges all the blocks of a Write but those that it lists.
struct Written {
  std::uint64_t id = 0;
  std::uint32_t part = 0;
  Epoch map_epoch = 0;
  std::vector<BlockRefusal> refusals;  // In rising order.
  // Blocks that hold what was written, and of which the agent is noted as a sharer. Also rising.
  std::vector<std::uint32_t> cacheable;
  std::uint64_t invalidations = 0;  // The sequence of the last Invalidate before this answer.
};

// Demand lane: one copy has applied a Write of one block. Both copies' receipts together stand for
// the Written that follows, one hop sooner. The primary gives one only if no other agent is a
// sharer and no earlier write is unfinished. With `wants_cache`, it has noted this one as a sharer.
struct Receipt {
  std::uint64_t id = 0;
  std::uint32_t part = 0;
  bool is_from_primary = false;
  std::uint64_t invalidations = 0;  // As in Written.
};

// None of it was applied.
struct WriteRefused {
  std::uint64_t id = 0;
  std::uint32_t part = 0;
  Epoch map_epoch = 0;
  Reason reason = Reason::kRetry;
};

// Demand lane: a Write has arrived, and waits for something other than room on a link.
struct WriteHeld {
  std::uint64_t id = 0;
  std::uint32_t part = 0;
};

// Answers a Renew, and is also sent unasked, with no lease, to announce a new map.
struct Grant {
  std::uint64_t id = 0;
  std::uint64_t incarnation = 0;
  Nanos lease_ns = 0;  // 0: not granted.
  Epoch map_epoch = 0;
  Nanos clock = 0;  // The server's, if it is granted.
};

struct Invalidate {
  std::uint64_t sequence = 0;
  RegionId region = 0;
  std::vector<std::uint32_t> blocks;
};

// ---- Server to server ----

// The patches of one write that go to one backup, which can take each only on the same version.
struct ReplicatePatches {
  std::uint64_t id = 0;
  WriteId write;
  Epoch writer_map_epoch = 0;
  RegionId region = 0;
  PatchOp op = PatchOp::kSet;
  std::uint32_t receipt_part = 0;  // Nonzero: the writer is owed a Receipt for this part.
  std::vector<Version> bases;      // For each block, the version that they were applied to.
  Payload patches;
};

// For a seed, a block whose patches the backup has missed, or one in doubt from an earlier epoch.
struct Replicate {
  std::uint64_t id = 0;
  Epoch epoch = 0;
  ShardId shard = 0;
  bool is_damaged = false;  // It fails its checksum at the primary too. Only 0.2.0 sends such.
  BlockCopy block;
};

// Answers either.
struct Replicated {
  std::uint64_t id = 0;
  Epoch map_epoch = 0;
  std::vector<std::uint32_t> missed;  // The places in the message of the blocks that it lacks.
  // For a Replicate that a full backup can't take: it has no version of the block at all, so no
  // write of it has been acknowledged or read. It will give no Receipt for one.
  bool is_unseen = false;
};

// From a backup to the primaries that replicate to it, when it is nearly full and when it no longer
// is. They take no new block for it meanwhile, since one that it refused could not be read.
struct RoomNotice {
  bool is_nearly_full = false;
};

// Asks for the shard's next blocks, from `cursor` on. Bulk lane, as are its answers.
struct Pull {
  BlockKey cursor;
  Epoch epoch = 0;
  ShardId shard = 0;
};

struct Fill {
  Epoch epoch = 0;
  ShardId shard = 0;
  bool is_damaged = false;  // It fails its checksum at its source too.
  BlockCopy block;
};

enum class PullOutcome : std::uint8_t { kMore, kDone, kRetry };

// Follows the Fills that answer a Pull.
struct Pulled {
  BlockKey cursor;
  Epoch epoch = 0;
  Epoch map_epoch = 0;
  ShardId shard = 0;
  PullOutcome outcome = PullOutcome::kRetry;

  FF_FIELDS(cursor.region, cursor.block, epoch, map_epoch, shard, outcome)
};

// Asks for sound copies of blocks that are damaged at the sender. Bulk lane, as are the next two.
// With no keys, it tells a server that has left the shard to free it. With keys and a cursor of 0,
// calls wait for them: they go first, and no Offer follows.
struct Wanted {
  std::uint64_t cursor = 0;
  Epoch epoch = 0;
  ShardId shard = 0;
  std::vector<BlockKey> keys;
};

struct Mend {
  Epoch epoch = 0;
  Epoch full_epoch = 0;  // The sender has every write that was acknowledged up to this epoch.
  ShardId shard = 0;
  BlockCopy block;
};

// Asks what else is wanted. It follows the Mends that answer a Wanted, with its cursor. A server
// that has left the shard begins with a cursor of 0.
struct Offer {
  std::uint64_t cursor = 0;
  Epoch epoch = 0;
  ShardId shard = 0;
  ServerId from = kNoServer;
};

// A block from the saved data of an era that has ended, for a primary that may lack it. Bulk lane.
struct Salvage {
  std::uint64_t id = 0;
  Epoch reset_epoch = 0;  // The shard's latest.
  Epoch era_end = 0;
  ShardId shard = 0;
  BlockCopy block;
};

// Both copies have that block, or a later one. Until then a Salvage gets no answer.
struct Salvaged {
  std::uint64_t id = 0;
};

// ---- Maps ----

// Says which map the sender has. Whoever has a newer one answers with it. Agents also send this to
// the controllers as their heartbeat.
struct MapQuery {
  Epoch map_epoch = 0;
  // The rest is for an agent's heartbeat.
  NodeId node = 0;
  Epoch enforced = 0;      // The node serves no job what this map has taken away.
  std::uint64_t term = 0;  // Of the sender's map.
  Nanos sent_at = 0;       // By the sender's clock.
};

// A controller's answer to an agent's heartbeat: under this map or a later one, the agent may serve
// for so long after it asked. See protocol/permit.h.
struct Permit {
  Nanos asked_at = 0;
  Nanos lasts_ns = 0;
  std::uint64_t cluster_id = 0;
  Epoch map_epoch = 0;
  std::uint64_t term = 0;
};

struct MapUpdate {
  MapPtr map;
};

struct ShardEpoch {
  ShardId shard = 0;
  Epoch epoch = 0;

  FF_FIELDS(shard, epoch)
};

// What a server has of one shard.
struct Holding {
  ShardId shard = 0;
  std::uint32_t blocks = 0;
  bool is_short = false;    // It had no room for a block of the shard, and has freed none since.
  bool is_damaged = false;  // It has damaged blocks that another server may yet mend.
  bool awaits_only_absent = false;  // Of those servers, none is up.

  FF_FIELDS(shard, blocks, is_short, is_damaged, awaits_only_absent)
  bool operator==(const Holding&) const = default;
};

// A region that a primary has been asked to write, and may not yet.
struct ShardRegion {
  ShardId shard = 0;
  RegionId region = 0;

  FF_FIELDS(shard, region)
  auto operator<=>(const ShardRegion&) const = default;
};

// All the blocks of an era are back, in the copies that the shard has had since this reset.
struct Recovery {
  ShardId shard = 0;
  Epoch reset_epoch = 0;
  Epoch era_end = 0;

  [[nodiscard]] bool is_open_in(const ClusterMap& map) const {
    return shard < map.shards.size() && map.shards[shard].reset_epoch == reset_epoch &&
           map.shards[shard].misses_era(era_end);
  }
  FF_FIELDS(shard, reset_epoch, era_end)
  auto operator<=>(const Recovery&) const = default;
};

// From a controller to a server, which keeps the latest: the last commit to etcd that it has seen.
struct CommitMark {
  std::uint64_t history = 0;
  std::uint64_t sequence = 0;
  std::uint64_t token = 0;
  std::uint64_t author = 0;  // One more than the id of the controller that committed it, or 0.

  [[nodiscard]] bool replaces(const CommitMark& other) const {
    return sequence != 0 && (history != other.history || sequence > other.sequence);
  }
  FF_FIELDS(history, sequence, token, author)
};

// From each server to every controller.
struct Heartbeat {
  ServerId server = 0;
  ServerEntry entry;
  std::uint64_t resumes = 0;     // The incarnation whose saved data it loaded whole, or 0.
  std::uint64_t cluster_id = 0;  // Of its map, or 0.
  Epoch map_epoch = 0;
  std::uint64_t used_blocks = 0;
  std::vector<ShardEpoch> filled;  // Finished fills that its map still lists as filling.
  std::vector<Holding> holdings;
  RegionId last_region = 0;          // The highest that it has blocks of. The catalog must know it.
  std::vector<NodeId> leaseholders;  // A controller may not hear these agents itself.
  std::vector<ShardRegion> rewrites;
  std::vector<Recovery> recoveries;
  CommitMark mark;
  std::vector<ShardEpoch> given_up;   // Epochs that it asks to have ended, as their primary.
  bool goes_on = false;               // It takes this back before it saves. 0.2.0 never says it.
  std::optional<Nanos> scrub_age_ns;  // See Scrubber::age.

  FF_FIELDS(server, entry, resumes, cluster_id, map_epoch, used_blocks, filled, holdings,
            last_region, leaseholders, rewrites, recoveries, mark, given_up, goes_on, scrub_age_ns)
};

// ---- Broken paths ----

// From a server to a peer that owes it an answer, and back.
struct Ping {
  bool is_answer = false;
};

// To every controller: the servers that don't answer the sender. It is repeated every lease, and an
// empty one withdraws it.
struct Complaint {
  ServerId from = kNoServer;  // kNoServer: an agent.
  std::vector<ServerId> unreachable;
  std::uint64_t cluster_id = 0;  // Of the sender's map.

  FF_FIELDS(from, unreachable, cluster_id)
};

// From a server, ahead of some bulk traffic, to time the path. The peer's transport answers it.
struct Echo {
  std::uint64_t id = 0;
  bool is_answer = false;
  std::uint32_t answered_us = 0;  // On the answerer's own clock. It wraps.
};

// A message's index here is its type on the wire: only append.
using Message =
    std::variant<Read, Write, Renew, Invalidated, Usage, Data, ReadRefused, Written, WriteRefused,
                 Grant, Invalidate, Replicate, Replicated, Pull, Fill, Pulled, MapQuery, MapUpdate,
                 Heartbeat, Ping, Complaint, Echo, RoomNotice, ReadPieces, PromotePieces, PieceData,
                 PiecesRefused, ReplicatePatches, Receipt, WritesEnded, WriteHeld, Wanted, Mend,
                 Offer, Damaged, Salvage, Salvaged, CommitMark, Permit>;

}  // namespace ff
