// What each metric means. A test fails if a daemon reports one that is not here.
#include <algorithm>
#include <array>

#include "admin/metrics.h"

namespace ff {
namespace {

constexpr std::string_view kPrefix = "fairfetch_";

struct Help {
  std::string_view name;
  std::string_view text;
};

constexpr auto kHelp = std::to_array<Help>({
    {"agent_cache_blocks", "Blocks of cache that the attached jobs hold."},
    {"agent_corrupt_blocks_total", "Blocks that arrived with a wrong checksum."},
    {"agent_epoch", "The number of the newest cluster map that it has."},
    {"agent_invalidations_total", "Notices from servers that a block was overwritten."},
    {"agent_path_limit_bytes_per_second",
     "The rate that the network in has been found to bear, or 0."},
    {"agent_rerouted_reads_total", "Sealed reads moved from a silent server to the other copy."},
    {"agent_tenants_cache_blocks", "Blocks of cache that the tenant's jobs hold."},
    {"agent_tenants_demand_p99_us", "The 99th percentile of a miss's time since the last look."},
    {"agent_tenants_dropped_by_server_total", "Prefetches that a server refused."},
    {"agent_tenants_errors_total", "Reads and writes that failed."},
    {"agent_tenants_jobs", "The tenant's attached jobs."},
    {"agent_tenants_miss_seconds", "How long misses took, inside the agent."},
    {"agent_tenants_misses_total", "Reads that missed the cache, late prefetches included."},
    {"agent_tenants_reads_total", "Reads, hits included."},
    {"agent_tenants_skipped_queue_full_total",
     "Prefetches not asked for because the job's queue was full."},
    {"agent_tenants_skipped_stale_total", "Prefetches that waited too long to be asked for."},
    {"agent_tenants_skipped_unavailable_total", "Prefetches that no server could be asked for."},
    {"agent_tenants_used_prefetches_total", "Prefetched blocks that were read in time."},
    {"agent_tenants_wasted_prefetches_total", "Prefetched blocks that were not read in time."},
    {"agent_tenants_write_seconds", "How long writes took, inside the agent."},
    {"agent_tenants_writes_total", "Writes."},
    {"agent_voided_prefetches_total",
     "Prefetches thrown away because a write may have overtaken them."},
    {"agent_wire_bytes_total", "Bytes received from the network, headers included."},
    {"agent_write_retries_total", "Writes that were sent again."},
    {"controller_balanced", "1 if no shard is degraded, and none is due to move."},
    {"controller_commit_seconds", "How long etcd took to answer this controller's commits."},
    {"controller_copies", "Copies kept of each shard."},
    {"controller_corrupt_shards", "Shards with a damaged block of which no copy is sound."},
    {"controller_degraded_shards", "Shards that one more failure could lose or put out of use."},
    {"controller_epoch", "The number of the newest cluster map that it has."},
    {"controller_unsaved_bytes", "Of the sealed regions' copies that are not on disk yet."},
    {"controller_unloaded_bytes", "Of the sealed regions' copies that are being loaded from disk."},
    {"controller_loading_shards", "Shards that are degraded until sealed blocks are loaded."},
    {"controller_lost_sealed_regions", "Those with blocks that no memory and no disk has."},
    {"controller_lost_shards", "Shards that lost every copy of some region that still exists."},
    {"controller_map_spread_ms", "How long the last map took to reach the last agent."},
    {"controller_moving_shards", "Shards that are being moved, and are at no more risk for it."},
    {"controller_placed", "1 if it is balanced, or will be once sealed blocks are loaded."},
    {"controller_problems", "Problems that `fairfetch status` lists, such as no answer from etcd."},
    {"controller_regions", "Regions, of all tenants."},
    {"controller_reserved_bytes", "Room that regions have reserved."},
    {"controller_room_bytes", "Room that regions may reserve in all."},
    {"controller_servers_awaited", "1 if shards with no copy up wait for the server."},
    {"controller_servers_capacity_bytes", "The server's memory for blocks."},
    {"controller_servers_deletions_known", "Deleted regions that the server has been told of."},
    {"controller_servers_draining", "1 if the server is being emptied."},
    {"controller_servers_emptied", "1 if the server has been drained to the end."},
    {"controller_servers_has_needed_save", "1 if a save of its has lost blocks to give back."},
    {"controller_servers_forgotten", "1 if an operator has given the server up for good."},
    {"controller_servers_group", "The number of the server's group."},
    {"controller_servers_heard", "1 if this controller hears the server."},
    {"controller_servers_runs_unheard", "1 if the server answers only at its admin port."},
    {"controller_servers_map_epoch", "The newest map that the server has reported."},
    {"controller_servers_disk_bytes", "Of the sealed regions' files on its disk."},
    {"controller_servers_unsaved_bytes", "Of the sealed regions that it has yet to write."},
    {"controller_servers_disk_listed", "1 if it knows which files its disk has."},
    {"controller_servers_disk_failing", "1 if its disk is full, slow or failing."},
    {"controller_servers_damaged_files_total", "Files on its disk that have failed a check."},
    {"controller_servers_scrub_age_seconds",
     "The time since the server's last whole check of its blocks began."},
    {"controller_servers_rebuilds_put_off", "Shards that await the server before they rebuild."},
    {"controller_servers_saved_wait_seconds", "For how long the server is awaited after its save."},
    {"controller_servers_slow",
     "1 if the server stalls for most of the time, or its link is narrow."},
    {"controller_servers_shards_held", "Shards of which the server has a copy."},
    {"controller_servers_shards_led", "Shards of which the server is the primary."},
    {"controller_servers_up",
     "1 if the server is up in the map, and heard unless this controller is cut off."},
    {"controller_servers_used_bytes", "Memory that the server's blocks take."},
    {"controller_shards", "Shards in the cluster."},
    {"controller_shards_away", "Shards that have a copy outside their own group."},
    {"controller_shards_in_one_rack", "Shards that have both copies, but in one rack."},
    {"controller_shards_on_one_host", "Degraded shards that have both copies, but on one host."},
    {"controller_shards_without_room", "Degraded shards for whose second copy no server has room."},
    {"controller_suspicions_total", "Times that it saw a server marked down."},
    {"controller_tenants_quota_bytes",
     "The most that the tenant's regions may reserve. 0 is no limit."},
    {"controller_tenants_used_bytes", "Room that the tenant's regions have reserved."},
    {"controller_tenants_weight", "The tenant's weight in the sharing of links."},
    {"controller_unavailable_shards", "Shards that have no full copy on a server that is up."},
    {"server_bookkeeping_bytes", "Memory that it uses to keep track of its blocks."},
    {"server_corrupt_blocks_total", "Blocks that it found to have a wrong checksum."},
    {"server_doubts_settled_total", "Unfinished writes that it replicated again to serve a read."},
    {"server_epoch", "The number of the newest cluster map that it has."},
    {"server_fills_received_total", "Blocks received to build its copies of shards."},
    {"server_fills_sent_total", "Blocks sent to build other servers' copies of shards."},
    {"server_member", "1 if the map names this start of the server."},
    {"server_merges_total", "Partial copies that it merged after a primary was lost."},
    {"server_path_limit_bytes_per_second",
     "The rate that the network out has been found to bear, or 0."},
    {"server_relay_answers_total", "Blocks that it passed on as a relay."},
    {"server_relay_fetches_total", "Blocks that it took in as a relay."},
    {"server_relay_refusals_total", "Reads whose block it could not get as a relay."},
    {"server_retries_recognised_total", "Retried writes that it had applied already."},
    {"server_sent_to_relays_total", "Reads of its crowded extents that it sent on to relays."},
    {"server_sessions", "Agents that it keeps a session for."},
    {"server_tenants_accuracy", "The part of the tenant's recent prefetches that was used."},
    {"server_tenants_demand_blocks_total",
     "Blocks' worth of blocks and rows sent for reads that a program waited for."},
    {"server_tenants_dropped_busy_total",
     "Prefetches dropped because the block was being written."},
    {"server_tenants_dropped_late_total", "Prefetches dropped because they had waited too long."},
    {"server_tenants_dropped_queue_full_total",
     "Prefetches dropped because the tenant's queue was full."},
    {"server_tenants_prefetch_blocks_total",
     "Blocks' worth of blocks and rows sent as prefetches."},
    {"server_tenants_prefetches_offered_total", "Prefetches that agents asked for."},
    {"server_tenants_prefetches_promoted_total", "Waiting prefetches that became demand reads."},
    {"server_tenants_used_prefetches_total", "Prefetches that agents reported as used."},
    {"server_tenants_wasted_prefetches_total", "Prefetches that agents reported as wasted."},
    {"server_tenants_written_blocks_total", "Blocks written, as their primary."},
    {"server_used_blocks", "Blocks in its memory, backups included."},
    {"server_wire_bytes_total", "Bytes that its link has carried out, headers included."},
});

}  // namespace

std::string_view metric_help(std::string_view name) {
  if (!name.starts_with(kPrefix)) return {};
  const auto* found = std::ranges::find(kHelp, name.substr(kPrefix.size()), &Help::name);
  return found == kHelp.end() ? std::string_view() : found->text;
}

}  // namespace ff
