// The agent's side towards its jobs.
#include "agent/agent.h"
#include "base/invariant.h"

namespace ff {
namespace {

// A thread that was paused repeats a write that has timed out. After its call's last, that would
// pass for a new call.
Status status_of_lapsed(const Operation& operation) {
  return operation.has_more ? FF_TIMEOUT : FF_WRITE_UNKNOWN;
}

void take_growth(RegionInfo& known, const RegionInfo& region) {
  if (region.size_bytes <= known.size_bytes) return;
  const RegionInfo before = std::exchange(known, region);
  known.writable = before.writable;
  known.grant = before.grant;
}

}  // namespace

Job& Agent::attach(TenantId tenant, BlockCache cache, JobPort& port) {
  const JobId id = ++last_job_;
  node_.admission->add_job(id, tenant);
  return node_.jobs.try_emplace(id, id, tenant, node_.loads[tenant], port, std::move(cache))
      .first->second;
}

std::map<JobId, Job>::node_type Agent::detach(Job& job, Nanos now) {
  job.cache.end();
  gate_.let_go(job, now);
  while (!job.regions.empty()) close(job, job.regions.begin()->first, now);
  FF_ASSERT(job.prefetches == 0 && job.prefetches_in_flight == 0);
  caches_.drop_unsettled(job, now);
  reclaimer_.on_detached(job);
  const bool was_in_call = has_open_call(job);
  node_.calls.on_detached(job.id);
  if (was_in_call && leased_regions_ == 0) writes_.report_ended(now);
  update_needs(now);
  node_.io_workers.tell_all(notice::Detached{job.id});
  node_.admission->remove_job(job.id);
  return node_.jobs.extract(job.id);
}

void Agent::forget(TenantId tenant) {
  node_.loads.erase(tenant);
  node_.counters.skips.erase(tenant);
  absl::erase_if(node_.counters.use, [&](const auto& use) { return use.first.first == tenant; });
}

void Agent::open(Job& job, const RegionInfo& region, Nanos now) {
  const auto [open, is_new] = job.regions.try_emplace(region.id, OpenRegion{region});
  ++open->second.handles;
  open->second.info.writable |= region.writable;
  if (region.grant) take_grant(job, open->second, *region.grant);
  if (is_new) {
    reclaimer_.on_opened(job, region.id);
    ++open_regions_;
    leased_regions_ += open->second.is_sealed() ? 0 : 1;
    add_use(open->second, now);
    update_needs(now);
  } else {
    update(job, region, now);
  }
  apply_losses(job, open->second, now);
  entitle(job, region.id);
}

void Agent::cut_off(Job& job, RegionId region, Status refusal, Nanos now) {
  Status& current = job.regions.at(region).refusal;
  if (current == refusal || current == FF_NOT_FOUND) return;
  current = refusal;
  job.regions.at(region).is_suspended = false;
  snapshots_.end_using(job, region);
  entitle(job, region);
  job.cache.bar(region);
  prefetches_.cancel(job, region, now);
  job.pages.drop_region(job.stamps, region);
  job.pages.unpin(region);
  refusal == FF_DENIED ? writes_.forbid(job, region, refusal) : writes_.cancel(job, region);
  reclaimer_.review(job, now);
}

void Agent::close(Job& job, RegionId region, Nanos now) {
  const auto open = job.regions.find(region);
  if (open == job.regions.end() || --open->second.handles != 0) return;
  entitle(job, region);
  cancel(job, region, now);
  --open_regions_;
  // No renewal will say that the last calls have ended.
  if (open->second.is_leased() && --leased_regions_ == 0) writes_.report_ended(now);
  remove_use(open->second);
  job.regions.erase(open);
  reclaimer_.on_closed(job, region, now);
  update_needs(now);
}

void Agent::cancel(Job& job, RegionId region, Nanos now) {
  gate_.let_go(job, now);
  snapshots_.end_using(job, region);
  prefetches_.cancel(job, region, now);
  job.pages.drop_region(job.stamps, region);
  job.pages.unpin(region);
  writes_.cancel(job, region);
}

void Agent::update_needs(Nanos now) {
  FF_ASSERT((leased_regions_ != 0) == std::ranges::any_of(node_.jobs, [](const auto& entry) {
              return entry.second.has_leased_region();
            }));
  // Only renewals keep a call's claims in force, and it may have closed its regions.
  const bool needs_leases =
      leased_regions_ != 0 || node_.calls.ended_below() <= node_.calls.last_id();
  node_.servers.set_needs(open_regions_ != 0 || needs_leases, needs_leases, now);
}

void Agent::add_use(const OpenRegion& open, Nanos now) {
  if (uses_.add(open.info, open.is_leased())) publish_uses(now);
}

void Agent::remove_use(const OpenRegion& open) {
  uses_.remove(open.info, open.is_leased(), node_.calls.last_id());
}

void Agent::publish_uses(Nanos now) { node_.servers.set_uses(uses_.of_servers(node_.map()), now); }

Epoch Agent::end_loading(Job& job, RegionId region) const {
  const auto found = job.regions.find(region);
  if (found == job.regions.end()) fail(FF_NOT_FOUND, "the region is not open");
  OpenRegion& open = found->second;
  if (open.info.kind != RegionKind::kSealed) return node_.maps.epoch();
  if (open.writes_pending != 0) {
    fail(FF_INVALID, "can't seal a region while {} writes to it are pending", open.writes_pending);
  }
  if (snapshots_.is_filling(job, region)) {
    fail(FF_INVALID, "can't seal a region while a snapshot is being copied into it");
  }
  if (open.has_unknown_write) {
    fail(FF_WRITE_UNKNOWN,
         "can't seal a region after a write with an unknown outcome: load it anew");
  }
  open.info.writable = false;
  return node_.maps.epoch();
}

void Agent::update(Job& job, const RegionInfo& region, Nanos now) {
  const auto open = job.regions.find(region.id);
  if (open == job.regions.end() || open->second.is_sealed()) return;
  remove_use(open->second);
  if (region.sealed_epoch == 0) {
    take_growth(open->second.info, region);
    add_use(open->second, now);
    return entitle(job, region.id);
  }
  open->second.info = region;
  open->second.has_unsealed_handles = open->second.handles > 1;
  add_use(open->second, now);
  entitle(job, region.id);
  // What it cached or asked for while loading needs leases, which may now end.
  restart_reads(job, region.id, now);
  if (!open->second.is_leased()) --leased_regions_;
  update_needs(now);
}

void Agent::restart_reads(Job& job, RegionId region, Nanos now) {
  prefetches_.cancel(job, region, now);
  job.pages.drop_region(job.stamps, region);
  reclaimer_.review(job, now);
}

Status Agent::check(Job& job, BlockKey key) {
  const auto open = job.regions.find(key.region);
  if (open == job.regions.end()) return FF_NOT_FOUND;
  return key.block < open->second.info.blocks() ? open->second.refusal : FF_OUT_OF_RANGE;
}

void Agent::lend_to_rows(Job& job, Nanos now) {
  job.pages.lend_to_rows([&] { caches_.make_room(job, Origin::kDemand, now); });
}

bool Agent::pin_some(Job& job, RegionId region, std::uint64_t size_bytes, Nanos now) {
  const OpenRegion& open = job.regions.at(region);
  if (open.refusal != FF_OK) fail(open.refusal, "the job can no longer read the region");
  const std::uint64_t blocks =
      open.info.layout().blocks_for(std::min(size_bytes, open.info.size_bytes));
  return job.pages.pin_some(region, blocks, [&] { caches_.make_room(job, Origin::kDemand, now); });
}

std::optional<JobPages::Reserved> Agent::reserve_some(Job& job, ReservationId id, std::size_t pages,
                                                      std::vector<Page>& taken, Nanos now) {
  return job.pages.reserve_some(id, pages, taken,
                                [&] { caches_.make_room(job, Origin::kDemand, now); });
}

void Agent::hint(Job& job, std::span<const IndexedBlock> blocks, Nanos now) {
  take_reports(now);  // An I/O worker reports a read of rows before it answers that read.
  std::vector<BlockKey> keys;
  for (const auto& [region, piece] : blocks) {
    const OpenRegion* open = job.region_of({region, piece.block});
    // The library follows the index for the rows that it reads.
    if (open != nullptr && open->is_read_as_rows && piece.length != 0) continue;
    keys.push_back({region, piece.block});
  }
  prefetch(job, keys, PrefetchKind::kHint, now);
}

Status Agent::check_write(Job& job, BlockKey key) {
  const Status status = check(job, key);
  return status == FF_OK && !job.region_of(key)->info.writable ? FF_READ_ONLY : status;
}

void Agent::write(Job& job, const Operation& operation, Bytes data, std::uint32_t crc, Nanos now) {
  if (!gate_.is_idle()) {
    const auto later = [=, this, &job, copy = std::vector(data.begin(), data.end())](Nanos then) {
      write(job, operation, copy, crc, then);
    };
    if (gate_.hold(job, operation, {operation.key.region}, later, now)) return;
  }
  const Calls::Entry entry(node_.calls, job, operation, now);
  const Status status =
      entry.has_lapsed() ? status_of_lapsed(operation) : check_write(job, operation.key);
  if (status != FF_OK) return job.port.complete(operation.token, status, {});
  writes_.start_block(job, entry.operation(), data, crc, now);
}

void Agent::write_sections(Job& job, const Operation& operation, Bytes batch, Nanos now) {
  const std::vector<Section> sections = read_sections(batch);
  if (!gate_.is_idle()) {
    std::vector<RegionId> regions(sections.size());
    std::ranges::transform(sections, regions.begin(), &Section::region);
    const auto later = [=, this, &job](Nanos then) { write_sections(job, operation, batch, then); };
    if (gate_.hold(job, operation, std::move(regions), later, now)) return;
  }
  const Calls::Entry entry(node_.calls, job, operation, now);
  if (entry.has_lapsed()) {
    return job.port.complete(operation.token, status_of_lapsed(operation), {});
  }
  if (sections.empty()) return job.port.complete(operation.token, FF_INVALID, {});
  const auto check_region = [&](FullRegionId id, std::optional<RegionId> state_of) -> Status {
    const BlockKey key{static_cast<RegionId>(id), 0};
    const OpenRegion* open = job.region_of(key);
    if (open == nullptr || open->info.full_id() != id) return FF_NOT_FOUND;
    return state_of && open->info.state_of != state_of ? FF_INVALID : check_write(job, key);
  };
  for (const Section& section : sections) {
    Status status = check_region(section.head.region, std::nullopt);
    if (status == FF_OK && section.head.state != 0) {
      status = check_region(section.head.state, section.region());
    }
    if (status != FF_OK) return Writes::complete(job, operation, section.region(), status);
  }
  writes_.start_sections(job, entry.operation(), sections, now);
}

void Agent::end_call(Job& job, const Operation& operation, Nanos now) {
  const auto later = [=, this, &job](Nanos then) { end_call(job, operation, then); };
  if (gate_.hold(job, operation, {}, later, now)) return;
  const bool has_lapsed = Calls::Entry(node_.calls, job, operation, now).has_lapsed();
  job.port.complete(operation.token, has_lapsed ? FF_TIMEOUT : FF_OK, {});
  if (leased_regions_ != 0) return;
  writes_.report_ended(now);
  update_needs(now);
}

void Agent::pass(Job& job, std::span<const BlockKey> keys, Nanos now) {
  for (const BlockKey key : keys) {
    const EntryId entry = job.cache.reader().find(key);
    if (entry != kNoEntry && job.cache.is_filled(entry)) caches_.pass(job, entry, now);
  }
}

void Agent::fetch_due(Job& job, Nanos now) {
  std::vector<BlockKey> keys;
  job.cache.take_due(keys);
  if (!keys.empty()) prefetch(job, keys, PrefetchKind::kGuess, now);
}

Conditions Agent::observe(Job& job, std::span<Access> accesses, Nanos now) {
  for (const Access& access : accesses) job.cache.reader().expect(access.key);
  for (Access& access : accesses) {
    const OpenRegion* region = job.region_of(access.key);
    if (region == nullptr) continue;
    access.region_blocks = static_cast<std::uint32_t>(region->info.blocks());
    if (access.outcome == Outcome::kMiss && !access.write) prefetches_.note_miss(job, access, now);
    access.outcome = caches_.note_access(job, access, now);
  }
  return {job.round_trip_ns, node_.admission->pressure(job.id)};
}

}  // namespace ff
