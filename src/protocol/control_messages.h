// The messages that settle who may serve and cache what: leases, maps, and the reports from which
// the controllers make the next map.
#pragma once

#include <optional>
#include <vector>

#include "protocol/disk_messages.h"
#include "protocol/served_map.h"

namespace ff {

// ---- Leases ----

// Asks for a lease, and confirms that the agent has taken this map.
struct Renew {
  std::uint64_t id = 0;
  Epoch map_epoch = 0;
  NodeId node = 0;          // As in its WriteIds.
  Nanos vouched_until = 0;  // For the writes on this link.
  // Every call of this agent's that made a write with a lower id has ended.
  std::uint64_t ended_below = 0;
};

// Answers a Renew, and is also sent unasked, with no lease, to announce a new map.
struct Grant {
  std::uint64_t id = 0;
  std::uint64_t incarnation = 0;
  Nanos lease_ns = 0;  // 0: not granted.
  Epoch map_epoch = 0;
  Nanos clock = 0;  // The server's, if it is granted.
  // In an answer to Renew: names the link's session, for reads that come on other connections.
  std::uint64_t session = 0;
};

struct Invalidate {
  std::uint64_t sequence = 0;
  RegionId region = 0;
  std::vector<std::uint32_t> blocks;
};

// Confirms every invalidation on this link up to this one.
struct Invalidated {
  std::uint64_t sequence = 0;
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
  // Of the catalog: see LeaseBook::heard.
  Sequence heard = 0;
  Sequence settled = 0;
  std::vector<ServerId> lessors;  // It holds their leases. A controller may not hear them itself.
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

// The new value of one of a map's fields, or for a list, its length and some of its elements.
struct FieldDelta {
  std::uint8_t field = 0;  // As ClusterMap lists them.
  std::uint32_t size = 0;
  std::vector<std::uint32_t> places;
  std::string values;  // Packed.

  FF_FIELDS(field, size, places, values)
};

// A newer map, as its changes since the one that the receiver is thought to have. See map_deltas.h.
struct MapDelta {
  Epoch epoch = 0;
  std::uint64_t digest = 0;
  std::vector<FieldDelta> changes;

  FF_FIELDS(epoch, digest, changes)
};

// Answers a delta that did not fit.
struct WholeMapQuery {
  Epoch epoch = 0;  // The delta's.
};

struct ShardEpoch {
  ShardId shard = 0;
  Epoch epoch = 0;

  FF_FIELDS(shard, epoch)
};

// What a server has of one shard.
struct Holding {
  ShardId shard = 0;
  std::uint32_t blocks = 0;  // With those that its save left out, and that it has yet to load.
  bool is_short = false;     // It had no room for a block of the shard, and has freed none since.
  bool is_damaged = false;   // It has damaged blocks that another server may yet repair.
  bool awaits_only_absent = false;  // Of those servers, none is up.
  bool is_corrupt = false;  // It has damage that no disk and no server that is up could repair.

  FF_FIELDS(shard, blocks, is_short, is_damaged, awaits_only_absent, is_corrupt)
  bool operator==(const Holding&) const = default;
};

struct ShardTraffic {
  ShardId shard = 0;
  std::uint64_t bytes = 0;

  FF_FIELDS(shard, bytes)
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
struct SeenCommit {
  std::uint64_t history = 0;
  std::uint64_t sequence = 0;
  std::uint64_t token = 0;
  std::uint64_t author = 0;  // One more than the id of the controller that committed it, or 0.

  [[nodiscard]] bool replaces(const SeenCommit& other) const {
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
  SeenCommit mark;
  std::vector<ShardEpoch> given_up;   // Epochs that it asks to have ended, as their primary.
  bool goes_on = false;               // It takes this back before it saves.
  std::optional<Nanos> scrub_age_ns;  // See Scrubber::age.
  std::vector<ShardTraffic> served;   // Since the last heartbeat.
  double link_gbps = 0;
  std::uint64_t term = 0;       // Of its map.
  std::uint64_t deletions = 0;  // That it knows of.
  DiskReport disk;
  // Until it has joined with no save: the map in which its folder's last process did, and crashed.
  MapName crashed_after;
  // Since it started, for jobs and for other servers.
  std::uint64_t sent_bytes = 0;
  std::uint64_t taken_blocks = 0;

  FF_FIELDS(server, entry, resumes, cluster_id, map_epoch, used_blocks, filled, holdings,
            last_region, leaseholders, rewrites, recoveries, mark, given_up, goes_on, scrub_age_ns,
            served, link_gbps, term, deletions, disk, crashed_after, sent_bytes, taken_blocks)
};

// ---- Broken paths ----

// From a server to a peer that owes it an answer, or from a controller behind what it has sent.
// It is sent back.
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

// ---- Slow servers ----

// From a controller to a server, which sends it back. Only a long one shows a narrow link.
struct HealthCheck {
  std::uint64_t id = 0;
  std::string padding;

  FF_FIELDS(id, padding)
};

}  // namespace ff
