// A compute node's state machine. It trusts its caller with jobs and regions, and checks every key.
#pragma once

#include "agent/call_gate.h"
#include "agent/index_follower.h"
#include "agent/prefetches.h"
#include "agent/reclaimer.h"
#include "agent/snapshots.h"
#include "agent/writes.h"
#include "base/error.h"

namespace ff {

// A job's hold on a region, which waits for the catalog to say if it still exists and is granted.
struct Suspension {
  JobId job = 0;
  TenantId tenant = 0;
  FullRegionId region = 0;
  std::uint64_t lost_grants = 0;  // As in the GrantSeen that is out of date.
  std::uint32_t doubts = 0;       // As in OpenRegion.
};

class Agent final : public Machine {
 public:
  // `leases` starts as zeros.
  Agent(AgentOptions options, Network& network, LeaseTable& leases)
      : node_(std::move(options), network, leases) {}

  void on_message(LinkId link, Lane lane, const Message& message, Nanos now) override;
  void on_closed(LinkId link, Nanos now) override;
  void advance(Lane lane, Nanos now) override;
  [[nodiscard]] Nanos next_due(Lane lane) const override;

  // The job lasts until detach, as must `port` and the cache's memory. Ids are never reused.
  Job& attach(TenantId tenant, BlockCache cache, JobPort& port);
  // Before it opens a region. The I/O workers let go of them soon after it is detached, and until
  // then they may write to the cache's memory too.
  void serve_request_buffers(Job& job, std::shared_ptr<JobRequestBuffers> request_buffers);
  // One short step towards detach, which then has little left to do. True if more remain.
  bool shed(Job& job, Nanos now) { return caches_.drop_some_unsettled(job, now); }
  // The program is served nothing more from its cache. Returns what is left of the job, which takes
  // long to free.
  std::map<JobId, Job>::node_type detach(Job& job, Nanos now);
  // Drops the counters of a tenant that has no job here.
  void forget(TenantId tenant);

  // Handles are counted. The job may write if any was opened for that, until it is forbidden.
  void open(Job& job, const RegionInfo& region, Nanos now);
  void close(Job& job, RegionId region, Nanos now);
  static void forbid_writes(Job& job, RegionId region) {
    job.regions.at(region).info.writable = false;
  }
  // Stops writes to a region that is being loaded, and returns a map epoch under which both copies
  // had them all. Throws if one is pending or ended unknown.
  Epoch end_loading(Job& job, RegionId region) const;
  // The catalog has published an open region.
  void update(Job& job, const RegionInfo& region, Nanos now);

  // Each is one short step: see JobPages. A pin ends when the region is closed or cut off.
  void lend_to_rows(Job& job, Nanos now);
  bool pin_some(Job& job, RegionId region, std::uint64_t size_bytes, Nanos now);
  std::optional<JobPages::Reserved> reserve_some(Job& job, ReservationId id, std::size_t pages,
                                                 std::vector<Page>& taken, Nanos now);

  // For what was heard while a region was being opened. A change may come any number of times.
  void apply(std::span<const RegionChange> changes, Nanos now);
  [[nodiscard]] std::vector<RegionId> open_regions() const;
  // With what the catalog has said of those since that commit.
  void catch_up(std::span<const RegionChange> changes, Sequence sequence, Nanos now);

  // A process of the job has shown the credential that followed so many others of its tenant.
  void note_credential(Job& job, std::uint64_t lost_credentials, Nanos now);
  // Every region that such a job has open, or opens later, gives FF_DENIED.
  [[nodiscard]] bool is_expelled(const Job& job) const;
  [[nodiscard]] bool has_permit(Nanos now) const { return node_.servers.leases().has_permit(now); }
  // Another agent has taken the node over, so this one will get no permit again.
  [[nodiscard]] bool is_ousted() const { return is_ousted_; }
  // A call that may yet delete these has failed. Those that can be written are suspended.
  void doubt(std::span<const RegionId> regions, Nanos now);
  std::vector<Suspension> suspensions();
  // With what the catalog has answered since to an opening of that region by that tenant.
  void end_suspension(const Suspension& asked, Status status, const RegionInfo& region, Nanos now);

  // Each is answered once on the job's port, perhaps before it returns. A job may have
  // kMaxJobOperations outstanding.
  void write(Job& job, const Operation& operation, Bytes data, std::uint32_t crc, Nanos now);
  // `batch` is laid out as in protocol/sections.h. Its bytes must last until the operation ends,
  // and may change meanwhile. A failure's data is the RegionId that it concerns.
  void write_sections(Job& job, const Operation& operation, Bytes batch, Nanos now);
  // For a call whose last write said that more might follow.
  void end_call(Job& job, const Operation& operation, Nanos now);
  [[nodiscard]] bool has_open_call(const Job& job) const { return node_.calls.has_open(job.id); }
  // The agent is about to stop, and its jobs' programs may go on with the next.
  void leave_calls_open() { node_.calls.leave_open(); }
  // Before the agent stops. Snapshots would wait for calls whose end no server had heard of.
  void report_ended_calls(Nanos now) { writes_.report_ended(now); }

  // Takes accesses marked kHit or kMiss, and completes their outcome and region_blocks, which stays
  // zero for one outside the job's regions. Then they are ready for the job's Planner.
  Conditions observe(Job& job, std::span<Access> accesses, Nanos now);
  // The job no longer needs these blocks kept for it, so its hints may run on beyond them.
  void pass(Job& job, std::span<const BlockKey> keys, Nanos now);
  // A program has stopped waiting for these prefetches, and fetches their blocks itself.
  void withdraw(Job& job, std::span<const BlockKey> keys, Nanos now) {
    prefetches_.withdraw(job, keys, now);
  }
  // Caches some of the blocks that the job's programs have fetched. See cache/intake.h.
  void take_offers(Job& job, Nanos now) { prefetches_.take_offers(job, now); }
  // advance(Lane::kBulk) sends them.
  void prefetch(Job& job, std::span<const BlockKey> keys, PrefetchKind kind, Nanos now) {
    prefetches_.queue(job, keys, kind, now);
  }
  void hint(Job& job, std::span<const IndexedBlock> blocks, Nanos now);
  // Asks for some of the queued prefetches that admission lets go. `advance` does so too.
  void dispatch(Nanos now);
  // Guesses the blocks that the eviction rule holds to be due.
  void fetch_due(Job& job, Nanos now);

  [[nodiscard]] const MapPtr& map() const { return node_.maps.shared(); }
  [[nodiscard]] const Admission& admission() const { return *node_.admission; }
  [[nodiscard]] Snapshots& snapshots() { return snapshots_; }
  [[nodiscard]] IoWorkers& io_workers() { return node_.io_workers; }
  [[nodiscard]] bool may_hold_calls() const { return !gate_.is_idle(); }
  [[nodiscard]] const AgentCounters& counters() const { return node_.counters; }

 private:
  [[nodiscard]] static Status check(Job& job, BlockKey key);
  [[nodiscard]] static Status check_write(Job& job, BlockKey key);
  void invalidate(BlockKey key, Nanos now);
  // Asks for as many waiting prefetches as admission allows.
  // Tells the I/O workers what the job may now do with the region, before the job can learn of it.
  void entitle(const Job& job, RegionId region);
  void take_reports(Nanos now);
  void retry_blocked(Nanos now);
  void cancel(Job& job, RegionId region, Nanos now);
  // From now on its calls on the region fail, also for blocks that it has cached.
  void cut_off(Job& job, RegionId region, Status refusal, Nanos now);
  // Ends its prefetches, and begins to drop what may no longer be cached.
  void restart_reads(Job& job, RegionId region, Nanos now);
  void apply_losses(Job& job, Nanos now);
  void apply_losses(Job& job, OpenRegion& open, Nanos now);
  void take_grant(Job& job, OpenRegion& open, const GrantSeen& grant);
  void confirm_rights(Nanos now);
  void send_heartbeat(Nanos now);
  void update_needs(Nanos now);
  void add_use(const OpenRegion& open, Nanos now);
  void remove_use(const OpenRegion& open);
  void publish_uses(Nanos now);
  void on_grant(ServerId server, LinkId link, const Grant& grant, Nanos now);
  void on_map(const MapPtr& map, Nanos now);
  void on_news(const CatalogNews& news, Nanos now);
  void note_heard(Sequence sequence);
  void take_recalls(const ClusterMap& old, Nanos now);
  void drop_changed_shards(const ClusterMap& old, Nanos now);
  void confirm_map(const ClusterMap& old, Nanos now);
  template <typename Predicate>
  void drop_shards_if(Predicate doomed, Nanos now);

  Node node_;
  Caches caches_{node_};
  Prefetches prefetches_{node_, caches_};
  Writes writes_{node_, caches_};
  CallGate gate_{node_};
  Snapshots snapshots_{node_};
  Reclaimer reclaimer_{node_, caches_};
  // Counted once for each job that has them open.
  std::size_t open_regions_ = 0;
  std::size_t leased_regions_ = 0;
  BandUses uses_;
  JobId last_job_ = 0;
  Nanos next_heartbeat_ = 0;
  Epoch enforced_ = 0;
  Nanos strays_end_ = 0;  // Of what had been given up by the last map that took a right away.
  bool is_ousted_ = false;
  Sequence heard_ = node_.catalog->heard();
  bool may_have_suspended_ = false;
};

}  // namespace ff
