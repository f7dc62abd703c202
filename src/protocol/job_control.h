// The calls that a program makes on its agent's socket, one at a time, in MessagePack.
#pragma once

#include <filesystem>
#include <string>

#include "protocol/cluster_map.h"
#include "protocol/listing.h"
#include "protocol/region.h"
#include "protocol/requests.h"
#include "protocol/served_map.h"
#include "protocol/snapshot_steps.h"
#include "protocol/sync.h"

namespace ff {

// Covers these messages and the layout of all shared memory.
inline constexpr std::uint32_t kJobProtocolVersion = 10;
inline constexpr std::size_t kMaxTextBytes = 1024;  // Of a name or a credential.
inline constexpr std::uint32_t kDefaultTimeoutMs = 10'000;
inline constexpr std::uint32_t kMaxTimeoutMs = 600'000;

inline std::filesystem::path agent_socket(const std::filesystem::path& directory, unsigned node) {
  return directory / ("agent-" + std::to_string(node) + ".sock");
}

// A job on its node: the start of the agent that it first attached to, and its number there.
struct JobName {
  std::uint32_t incarnation = 0;
  JobId number = 0;
  std::uint64_t key = 0;  // Random, since the counters can be guessed, and go back with a backup.

  FF_FIELDS(incarnation, number, key)
};

// The first message.
struct AttachCall {
  std::uint32_t version = kJobProtocolVersion;
  std::string credential;
  std::string name;
  std::uint64_t cache_blocks = 0;
  std::uint32_t prefetch = 0;
  std::uint32_t timeout_ms = 0;
  JobName job;  // To join, or to start again if it has no process left. Zero for a new one.
  // Random. It names this membership of this process, at every start of the agent.
  std::uint64_t link = 0;

  FF_FIELDS(version, credential, name, cache_blocks, prefetch, timeout_ms, job, link)
};

// The descriptors that come with its reply, in order. A doorbell for each I/O worker follows them.
enum JobFile : std::uint8_t {
  kLeasesFile,
  kCacheFile,   // CacheLayout::writable_bytes.
  kStampsFile,  // The rest of that layout.
  kRingsFile,
  kDemandBell,
  kPlannerBell,
  kBeaconFile,
  kRollFile,
  kChildLocksFile,
  kRequestBuffersFile,
  kJobFiles
};

// The byte of the roll and the heirs' file that is locked by whoever has the sealed or private
// region open.
constexpr std::int64_t hold_byte(RegionId region) { return (std::int64_t{1} << 59) + region; }

enum class JobVerb : std::uint8_t {
  kCreate,
  kOpen,
  kReopen,  // By id, with no more rights than are asked for.
  kPublish,
  kClose,
  kDelete,
  kStats,
  kReport,  // The reply's message is the text.
  kList,
  kDeclareIndex,
  kRestore,   // Opens again what the process had open with an earlier agent, or inherited.
  kReturned,  // It has restored all. From now on, what it owns goes when it hangs up.
  kProlong,
  kPin,
  kUnpin,
  kReserve,
  kRename,
  kGrow,
  kSnapshot,
  kSync,     // Only asks: see await_sync. With no handle, about all the tenant's sealed regions.
  kRefresh,  // Gives the region's present size. `size_bytes` is what the caller needs.
  kEach,     // Its parts all create, open, reopen, publish, delete or sync. Each has its own reply.
  // The snapshot's targets, at one moment. The reply's region has only their sealed_epoch.
  kPublishAll,
  kRenameFolder,
  kCountReceipts,
  kSetTime,  // `size_bytes` is the RegionInfo::modified_at of a handle.
  // Each part is a MarkSwap for its handle, from `predecessor` to `size_bytes`, with its own reply.
  kSwapRestoreMarks
};

// Names one opening of a region, with the rights that it was given then. The program chooses it.
using HandleId = std::uint64_t;

// As many fit in a call.
inline constexpr std::size_t kMaxRestorations = 256;
inline constexpr std::size_t kMaxParts = 128;

struct Restoration {
  HandleId handle = 0;
  FullRegionId region = 0;
  bool writable = false;
  bool is_owner = false;  // It is private or unpublished, and goes with this handle.
  // As the process knows them: see RegionInfo::placement_digest.
  std::uint64_t size_bytes = 0;
  std::uint64_t placement = 0;
  ServedMap served;  // The newest under which the process is known to have had it open.

  FF_FIELDS(handle, region, writable, is_owner, size_bytes, placement, served)
};

struct Restored {
  std::uint32_t status = FF_OK;  // Or FF_NOT_FOUND, or FF_DENIED.
  bool writable = false;
  bool was_rolled_back = false;  // A restore from a backup has undone its `served` map.

  FF_FIELDS(status, writable, was_rolled_back)
};

struct JobCall {
  JobVerb verb = JobVerb::kStats;
  std::string name;
  HandleId handle = 0;
  std::uint64_t size_bytes = 0;
  RegionKind kind = RegionKind::kShared;
  bool replace = false;
  ServerId pinned_server = kNoServer;
  std::uint32_t min_servers = 0;
  HandleId target = 0;
  std::uint64_t id_bytes = 0;
  std::uint64_t row_bytes = 0;
  FullRegionId region = 0;
  bool writable = false;
  bool hidden = false;
  std::vector<Restoration> restorations;
  std::uint32_t block_bytes = kBlockBytes;
  Nanos deadline = kNever;  // By the agent's clock. Nobody waits for the answer after that.
  std::uint32_t first_block_bytes = kBlockBytes;
  Lifetime lifetime = Lifetime::kCreator;
  ListQuery query;
  std::string new_name;
  std::vector<JobCall> parts;
  bool unlinks = false;  // A deletion leaves sealed versions to those who have them open.
  Likeness like;
  SnapshotCall snapshot;
  std::uint64_t sync_up_to = 0;
  // The hidden region whose room a creation takes, or the only version that a publication replaces.
  std::optional<FullRegionId> predecessor;
  // For a renaming that the program may repeat: see ChangeId.
  std::uint64_t change = 0;
  std::uint64_t since = 0;
  InlineStates inline_states;

  [[nodiscard]] bool makes_hidden() const {
    return verb == JobVerb::kCreate && (kind != RegionKind::kShared || replace || hidden);
  }
  FF_FIELDS(verb, name, handle, size_bytes, kind, replace, pinned_server, target, id_bytes,
            row_bytes, region, writable, hidden, restorations, block_bytes, deadline,
            first_block_bytes, lifetime, query, new_name, parts, min_servers, unlinks, like,
            snapshot, sync_up_to, predecessor, change, since, inline_states)
};

// The part of ff_job_stats that the agent counts.
struct FetchStats {
  std::uint64_t fetched_blocks = 0;
  std::uint64_t prefetched_blocks = 0;
  std::uint64_t used_prefetches = 0;
  std::uint64_t late_prefetches = 0;
  std::uint64_t dropped_prefetches = 0;

  FF_FIELDS(fetched_blocks, prefetched_blocks, used_prefetches, late_prefetches, dropped_prefetches)
};

struct JobReply {
  std::uint32_t status = FF_OK;
  std::string message;
  JobName job;
  std::uint32_t member = 0;
  std::uint32_t start = 0;  // Of the agent, since which it has counted the stats.
  WorkerCounts worker_counts;
  RegionInfo region;
  FetchStats stats;
  std::uint64_t predictor_ns = 0;
  std::uint64_t predictor_bytes = 0;
  ListPage listed;
  std::vector<Restored> restored;
  std::vector<JobReply> parts;
  SnapshotProgress snapshot;
  SyncState sync;
  std::uint64_t receipts = 0;
  std::uint64_t reserved_bytes = 0;
  std::uint64_t reservable_bytes = 0;

  FF_FIELDS(status, message, job, member, start, worker_counts, region, stats, predictor_ns,
            predictor_bytes, listed, restored, parts, snapshot, sync, receipts, reserved_bytes,
            reservable_bytes)
};

// A reply that doesn't fit in one message goes in pieces, each after one of these bytes.
inline constexpr char kMorePieces = '+';
inline constexpr char kLastPiece = '=';

// What a stopping agent sends last. It has answered each call that it took up.
inline constexpr std::string_view kFarewell = "farewell";

}  // namespace ff
