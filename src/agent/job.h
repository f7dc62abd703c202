// What an agent keeps for one attached job.
#pragma once

#include <absl/container/btree_map.h>

#include <deque>

#include "agent/hint_window.h"
#include "agent/job_pages.h"
#include "cache/block_cache.h"
#include "protocol/job_control.h"
#include "protocol/job_counters.h"
#include "protocol/machine.h"

namespace ff {

class SparePages;

// Where a job's writes are answered. It must not call back into the agent.
class JobPort {
 public:
  virtual ~JobPort() = default;
  // `data` is the block, for a simulated read that succeeded.
  virtual void complete(std::uint64_t token, ff_status status, Bytes data) = 0;
  // Some of the job's threads sleep on this word.
  virtual void wake(std::atomic<std::uint32_t>& /*word*/) {}
  // Whether the program has stopped waiting for this write. See LeaseTable::writes_end.
  [[nodiscard]] virtual bool is_given_up(std::uint64_t /*token*/) const { return false; }
  // Whether the process that made this write is known to have ended. It may make a system call.
  [[nodiscard]] virtual bool has_ended(std::uint64_t /*token*/) const { return false; }
  // Tells that process from the job's others.
  [[nodiscard]] virtual std::uint32_t process_of(std::uint64_t /*token*/) const { return 0; }
  // The write is about to end, though servers may apply it until LeaseTable::writes_end.
  virtual void cut_short(std::uint64_t /*token*/) {}
  // Whether no more operations will come from this Operation::caller.
  [[nodiscard]] virtual bool has_left(std::uint64_t /*caller*/) const { return false; }
};

struct Operation {
  std::uint64_t token = 0;
  BlockKey key;
  Nanos deadline = kNever;
  // The next three are for agent/calls.h.
  std::uint64_t caller = 0;  // One of the job's threads.
  bool has_more = false;     // Its next operation belongs to the same call.
  Nanos unheard_ns = 0;      // See longest_unheard_ns.
  Nanos fence = kNever;      // The deadline is never put off beyond this.
  // If it is after the deadline, a batch may take until then, while its call keeps its claim.
  Nanos latest_deadline = 0;
};

struct OpenRegion {
  RegionInfo info;
  std::uint32_t handles = 0;
  bool has_unsealed_handles = false;  // They know nothing of its seal, and read under leases.
  std::uint32_t writes_pending = 0;
  bool has_unknown_write = false;
  bool is_read_as_rows = false;
  bool is_being_loaded = false;  // Its creator has yet to publish it.
  ff_status refusal = FF_OK;     // Why the job has been cut off from it.
  bool is_suspended = false;     // It, or its grant, may have ended. Calls wait.
  std::uint32_t doubts = 0;    // Failed calls that may delete it, since the catalog last answered.
  std::uint64_t grown_to = 0;  // Its size by the news, if that is above the one in `info`.

  [[nodiscard]] bool is_in_use() const { return refusal == FF_OK && !is_suspended; }
  [[nodiscard]] bool is_sealed() const { return info.sealed_epoch != 0; }
  [[nodiscard]] bool is_leased() const { return !is_sealed() || has_unsealed_handles; }
};

using FlightIndex = std::uint32_t;
inline constexpr FlightIndex kNoFlight = 0xffffffff;

// A prefetch's place in a queue. It is stale once its slot has another turn.
struct QueuedBlock {
  EntryId entry;
  std::uint64_t turn;
};

// What the program must not see of a cache entry.
struct Slot {
  std::uint64_t turn = 0;          // 0 unless it is queued.
  std::uint64_t queued_hint = 0;   // Its number among the hints that were queued, or 0.
  std::uint64_t hint = 0;          // The same among those that were asked for.
  Nanos since = 0;                 // When it was queued, and later when it arrived.
  FlightIndex flight = kNoFlight;  // The message that asks for it,
  std::uint8_t piece = 0;          // and its place there.
  std::uint8_t requeues = 0;
  std::uint8_t relays_left = 0;
  bool voided = false;          // An invalidation came while it was on its way.
  ServerId server = kNoServer;  // Where its prefetch was asked for.
  bool unobserved = false;      // Prefetched, and the predictor has seen no access to it.
  bool wanted = false;          // Read before it arrived.
  bool unused = false;          // Prefetched, arrived, and not read yet.
  // Unused and within kUseWindow. Such slots form a list, in order of arrival.
  bool unsettled = false;
  // Unsettled, and no part of its tenant's accuracy yet. These are the newest.
  bool uncounted = false;
  EntryId older = kNoEntry;
  EntryId newer = kNoEntry;
};

// What a tenant's jobs on one node have in common.
struct TenantLoad {
  std::size_t writes = 0;  // Pending.
};

struct Job {
  Job(JobId job_id, TenantId tenant_id, TenantLoad& tenant_load, JobPort& job_port,
      BlockCache job_cache)
      : id(job_id),
        tenant(tenant_id),
        load(tenant_load),
        port(job_port),
        cache(std::move(job_cache)) {
    slots.reserve(cache.layout().entries());
  }

  // Adds an entry with no frame for an absent key.
  EntryId reserve(BlockKey key, const Slot& slot) {
    const EntryId entry = cache.reserve(key);
    if (entry == slots.size()) slots.emplace_back();
    slots[entry] = slot;
    return entry;
  }

  // Null unless the key lies in a region that the job has open.
  [[nodiscard]] OpenRegion* region_of(BlockKey key) {
    const auto found = regions.find(key.region);
    const bool inside = found != regions.end() && key.block < found->second.info.blocks();
    return inside ? &found->second : nullptr;
  }

  [[nodiscard]] bool may_cache(BlockKey key) {
    const OpenRegion* region = region_of(key);
    return region != nullptr && region->is_in_use();
  }

  // These two count a prefetched block that has come or has been read. `stats` can't be summed from
  // `counts`, where programs add a hinted row when they take it, and not when it comes.
  void count_prefetched(RegionId region, ServerId server) {
    ++stats.prefetched_blocks;
    if (counts) counts->note_fetched(region, server, kBlockBytes, /*is_prefetch=*/true);
  }
  void count_used(RegionId region, bool is_late) {
    ++stats.used_prefetches;
    if (is_late) ++stats.late_prefetches;
    if (counts) counts->add_to_region(region, Count::kUsedBytes, kBlockBytes);
  }

  [[nodiscard]] bool has_leased_region() const {
    return std::ranges::any_of(regions, [](const auto& open) { return open.second.is_leased(); });
  }

  JobId id;
  TenantId tenant;
  TenantLoad& load;
  JobPort& port;
  BlockCache cache;
  JobPages pages{cache};
  StampWriter stamps{cache.layout().capacity(), cache.memory() + cache.layout().stamps_offset()};
  IntakeKeeper intake{cache.reader().intake(), cache.layout().first_intake_page()};
  std::shared_ptr<SparePages> spare_pages;
  std::vector<Slot> slots;  // By EntryId.
  absl::btree_map<RegionId, OpenRegion> regions;
  // The tenant's count when its processes' oldest credential was checked. They share their memory,
  // so one credential that has ended expels them all.
  std::uint64_t lost_credentials = std::numeric_limits<std::uint64_t>::max();

  std::size_t prefetches = 0;  // Entries with no frame.
  std::size_t prefetches_in_flight = 0;
  std::uint64_t turns = 0;
  std::deque<QueuedBlock> guesses;
  std::deque<QueuedBlock> hints;
  HintWindow hint_window;
  EntryId oldest_unsettled = kNoEntry;
  EntryId oldest_uncounted = kNoEntry;
  EntryId newest_unsettled = kNoEntry;
  bool is_expiring = false;                 // It is in the list of jobs that may have such entries.
  Nanos round_trip_ns = 60 * kMicrosecond;  // Of its prefetches.
  Nanos least_round_trip_ns = kNever;

  FetchStats stats;
  std::optional<CountWriter> counts;  // For its report, once it has request buffers.
};

}  // namespace ff
