// The agent's side towards its jobs.
#include "agent/agent.h"

namespace ff {

Job& Agent::attach(TenantId tenant, BlockCache cache, JobPort& port) {
  const JobId id = ++last_job_;
  node_.admission->add_job(id, tenant);
  return node_.jobs.try_emplace(id, id, tenant, node_.loads[tenant], port, std::move(cache))
      .first->second;
}

void Agent::detach(Job& job, Nanos now) {
  while (!job.regions.empty()) close(job, job.regions.begin()->first, now);
  const JobId id = job.id;
  node_.admission->remove_job(id);
  node_.jobs.erase(id);
}

void Agent::open(Job& job, const RegionInfo& region, Nanos now) {
  const auto [open, is_new] = job.regions.try_emplace(region.id, OpenRegion{region});
  ++open->second.handles;
  open->second.info.writable |= region.writable;
  if (!is_new) return update(job, region, now);
  node_.readers[region.id].push_back(&job);
  update_needs(now);
}

void Agent::close(Job& job, RegionId region, Nanos now) {
  const auto open = job.regions.find(region);
  if (open == job.regions.end() || --open->second.handles != 0) return;
  forget(job, region, now);
  job.regions.erase(open);
  auto& readers = node_.readers[region];
  readers.erase(std::ranges::find(readers, &job));
  if (readers.empty()) node_.readers.erase(region);
  update_needs(now);
}

Frame Agent::shed(Job& job, RegionId region, Frame from, Nanos now) {
  constexpr std::size_t kFramesPerStep = 32;
  const auto open = job.regions.find(region);
  if (open != job.regions.end() && open->second.handles > 1) return 0;
  const std::vector<EntryId>& holders = job.cache.holders();
  const std::size_t end = std::min(from + kFramesPerStep, holders.size());
  for (std::size_t frame = from; frame < end; ++frame) {
    const EntryId entry = holders[frame];
    if (entry != kNoEntry && (region == 0 || job.cache.key(entry).region == region)) {
      caches_.drop(job, entry, now);
    }
  }
  return end == holders.size() ? 0 : static_cast<Frame>(end);
}

void Agent::forget(Job& job, RegionId region, Nanos now) {
  fetches_.cancel(job, region, now);
  writes_.cancel(job, region);
  caches_.drop_if(
      job, [&](EntryId entry) { return job.cache.key(entry).region == region; }, now);
}

void Agent::update_needs(Nanos now) {
  const bool leases = std::ranges::any_of(
      node_.jobs, [](const auto& entry) { return entry.second.has_leased_region(); });
  node_.servers.set_needs(!node_.readers.empty(), leases, now);
}

Epoch Agent::end_loading(Job& job, RegionId region) const {
  const auto found = job.regions.find(region);
  if (found == job.regions.end()) fail(FF_NOT_FOUND, "the region is not open");
  OpenRegion& open = found->second;
  if (open.info.kind != RegionKind::kSealed) return node_.maps.epoch();
  if (open.writes_pending != 0) {
    fail(FF_INVALID, "can't seal a region while {} writes to it are pending", open.writes_pending);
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
  if (open == job.regions.end() || open->second.is_sealed() || region.sealed_epoch == 0) return;
  open->second.info = region;
  // What it cached or asked for while loading needs leases, which now end.
  fetches_.restart_if(
      [&](const Fetches::Fetch& fetch) {
        return fetch.job == &job && fetch.key.region == region.id;
      },
      now);
  caches_.drop_if(
      job, [&](EntryId entry) { return job.cache.key(entry).region == region.id; }, now);
  update_needs(now);
}

Status Agent::check(Job& job, BlockKey key) const {
  if (!job.regions.contains(key.region) || node_.map().is_deleted(key.region)) return FF_NOT_FOUND;
  return job.region_of(key) == nullptr ? FF_OUT_OF_RANGE : FF_OK;
}

void Agent::read(Job& job, const Operation& operation, Nanos now) {
  const Status status = check(job, operation.key);
  if (status != FF_OK) return job.port.complete(operation.token, status, {});
  fetches_.read(job, operation, now);
}

void Agent::write(Job& job, const Operation& operation, Bytes data, std::uint32_t crc, Nanos now) {
  Status status = check(job, operation.key);
  if (status == FF_OK && !job.region_of(operation.key)->info.writable) status = FF_READ_ONLY;
  if (status != FF_OK) return job.port.complete(operation.token, status, {});
  writes_.start(job, operation, data, crc, now);
}

void Agent::pass(Job& job, std::span<const BlockKey> keys, Nanos now) {
  for (const BlockKey key : keys) {
    const EntryId entry = job.cache.reader().find(key);
    if (entry == kNoEntry || !job.cache.is_filled(entry)) continue;
    job.hint_window.note_heeded(now);
    caches_.pass_hint(job, job.slots[entry], now);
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
    access.outcome = caches_.note_access(job, access, now);
  }
  return {job.round_trip_ns, node_.admission->pressure(job.id)};
}

}  // namespace ff
