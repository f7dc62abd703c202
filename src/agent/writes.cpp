#include "agent/writes.h"

#include "base/invariant.h"

namespace ff {
namespace {

// A longer write takes the bulk lane, so that it holds up nobody's reads.
constexpr std::size_t kDemandLaneBytes = 4 * kBlockBytes;

// After FF_UNAVAILABLE the library even sends the write again, to the next agent.
bool says_nothing_was_written(ff_status status) {
  return status == FF_TIMEOUT || status == FF_UNAVAILABLE;
}

ff_status status_of(Reason reason) {
  switch (reason) {
    case Reason::kDeleted:
      return FF_NOT_FOUND;
    case Reason::kLost:
      return FF_DATA_LOST;
    case Reason::kFull:
      return FF_FULL;
    default:
      return FF_CORRUPT;
  }
}

}  // namespace

void Writes::start_block(Job& job, const Operation& operation, Bytes data, std::uint32_t crc,
                         Nanos now) {
  block_.clear();
  append_patch(block_, operation.key.block, 0, data, crc);
  // A write costs the servers two reads' work.
  const Lane lane = 2 * job.load.writes < node_.options.single_reads ? Lane::kDemand : Lane::kBulk;
  start({.job = &job, .operation = operation, .lane = lane, .wants_cache = true}, block_, now);
}

void Writes::start_blocks(Job& job, const Operation& operation, Bytes patches, Nanos now) {
  start({.job = &job, .operation = operation, .lane = Lane::kBulk, .wants_cache = true}, patches,
        now);
}

void Writes::start_patches(Job& job, const Operation& operation, PatchOp op, Bytes patches,
                           Nanos now) {
  const Lane lane = patches.size() > kDemandLaneBytes ? Lane::kBulk : Lane::kDemand;
  start({.job = &job, .operation = operation, .op = op, .lane = lane}, patches, now);
}

void Writes::start(Pending write, Bytes patches, Nanos now) {
  if (free_slots_.empty()) free_slots_.push_back(pending_.size());
  write.id = {++last_id_, free_slots_.back(), node_.options.id};
  free_slots_.pop_back();
  // Receipts cost each copy a send, which pays only if the tenant waits for this block alone.
  PatchReader reader(patches);
  write.wants_receipts = ++write.job->load.writes == 1 && write.lane == Lane::kDemand &&
                         reader.next() && !reader.next();
  ++write.job->region_of(write.operation.key)->writes_pending;
  next_check_ = std::min(next_check_, now + node_.options.timing.retry_ns);
  const auto entry = pending_.emplace_hint(pending_.end(), last_id_, std::move(write));
  Pending& started = entry->second;
  started.status = route(started, patches, false, now);
  if (started.parts.empty()) {
    finish(entry);
  } else if (started.wants_cache && (started.lane == Lane::kBulk || started.wants_receipts)) {
    for (const auto& [server, block] : routed_) {
      started.watched.push_back(block.head.block);
      ++watches_[{started.operation.key.region, block.head.block}].writes;
    }
  }
}

// Without both leases a write would seldom be acknowledged. Unsent, it can end as not written.
ServerId Writes::address(const RegionInfo& region, BlockHead& head, Nanos now) const {
  const ClusterMap& map = node_.map();
  if (map.epoch == 0) return kNoServer;
  head.shard = region.shard_of(head.block, map.shards.size());
  const ShardConfig& config = map.shards[head.shard];
  head.epoch = config.epoch;
  const bool is_served =
      node_.servers.lessors(head.shard, now) && (config.backup != kNoServer || map.copies == 1);
  return is_served ? config.primary : kNoServer;
}

ff_status Writes::route(Pending& write, Bytes patches, bool is_retry, Nanos now) {
  const RegionInfo& region = write.job->region_of(write.operation.key)->info;
  const std::size_t servers = node_.map().servers.size();
  routed_.clear();
  PatchReader reader(patches);
  while (auto block = reader.next()) {
    if (block->head.block >= region.blocks()) return FF_OUT_OF_RANGE;
    const ServerId server = address(region, block->head, now);
    routed_.emplace_back(std::min<std::size_t>(server, servers), *block);
  }
  if (!reader.has_read_all()) return FF_INVALID;

  // First each server's bytes, and then the place of its part.
  shares_.assign(servers + 1, 0);
  for (const auto& [server, block] : routed_)
    shares_[server] += sizeof block.head + block.head.bytes;
  const std::size_t first_part = write.parts.size();
  for (std::size_t& share : shares_) {
    if (share == 0) continue;
    write.parts.emplace_back(Part{.is_retry = is_retry}).patches.reserve(share);
    share = write.parts.size() - first_part;
  }
  Part* const parts = write.parts.data() + first_part;
  for (const auto& [server, block] : routed_) block.append_to(parts[shares_[server] - 1].patches);
  for (std::size_t server = 0; server < servers; ++server) {
    if (shares_[server] != 0) send(write, parts[shares_[server] - 1], server);
  }
  return FF_OK;
}

void Writes::send(Pending& write, Part& part, ServerId server) {
  if (part.is_retry) ++node_.counters.write_retries;
  FF_ASSERT(part.sent_on == kNoLink && !part.patches.empty());
  part.number = ++write.last_part;
  part.sent_on = node_.servers[server].link;
  node_.network.send(part.sent_on, write.lane,
                     Write{.write = write.id,
                           .part = part.number,
                           .map_epoch = node_.maps.epoch(),
                           .tenant = write.job->tenant,
                           .region = write.operation.key.region,
                           .op = write.op,
                           .is_retry = part.is_retry,
                           .wants_cache = write.wants_cache && !part.is_retry,
                           .wants_receipts = write.wants_receipts && !part.is_retry,
                           .patches = Payload{part.patches}});
}

Writes::Table::iterator Writes::finish(Table::iterator write) {
  const Pending& ended = write->second;
  OpenRegion& region = *ended.job->region_of(ended.operation.key);
  FF_ASSERT(region.writes_pending != 0 && ended.job->load.writes != 0);
  FF_ASSERT(ended.status != FF_OK || ended.parts.empty());
  FF_ASSERT(!says_nothing_was_written(ended.status) || !ended.has_effect);
  --region.writes_pending;
  --ended.job->load.writes;
  for (const std::uint32_t block : ended.watched) {
    const auto watch = watches_.find(BlockKey{ended.operation.key.region, block});
    if (--watch->second.writes == 0) watches_.erase(watch);
  }
  if (ended.status == FF_WRITE_UNKNOWN) region.has_unknown_write = true;
  free_slots_.push_back(ended.id.slot);
  ended.job->port.complete(ended.operation.token, ended.status, {});
  return pending_.erase(write);
}

Writes::Table::iterator Writes::give_up(Table::iterator write, ff_status status) {
  Pending& rest = write->second;
  if (rest.status == FF_OK) rest.status = status;
  if (std::ranges::any_of(rest.parts, &Part::may_take_effect) ||
      (says_nothing_was_written(rest.status) && rest.has_effect)) {
    rest.status = FF_WRITE_UNKNOWN;
  }
  return finish(write);
}

std::optional<Writes::Part> Writes::take_part(Pending& write, std::uint32_t number) {
  auto* found = std::ranges::find(write.parts, number, &Part::number);
  if (found == write.parts.end()) return std::nullopt;
  Part part = std::move(*found);
  write.parts.erase(found);
  return part;
}

void Writes::note_failure(Pending& write, const Part& part, Reason reason) {
  if (write.status == FF_OK) write.status = status_of(reason);
  if (part.is_retry) write.status = FF_WRITE_UNKNOWN;
}

void Writes::on_written(LinkId link, const Written& answer, Nanos now) {
  const auto found = pending_.find(answer.id);
  if (found == pending_.end()) return;
  Pending& write = found->second;
  const auto part = take_part(write, answer.part);
  if (!part) return;
  // Once it has been taken back, the answer may be from an earlier configuration.
  if (write.wants_cache && part->sent_on == link) cache_blocks(write, *part, answer, now);

  Part again{.is_retry = true};
  auto refusal = answer.refusals.begin();
  for (PatchReader reader(part->patches); const auto block = reader.next();) {
    if (refusal == answer.refusals.end() || refusal->block != block->head.block) {
      write.has_effect = true;
      if (refusal == answer.refusals.end()) break;
    } else if (const Reason reason = refusal++->reason; reason == Reason::kRetry) {
      block->append_to(again.patches);
    } else {
      note_failure(write, *part, reason);
    }
  }
  if (!again.patches.empty()) write.parts.push_back(std::move(again));
  if (write.parts.empty()) finish(found);
}

void Writes::on_receipt(LinkId link, const Receipt& receipt, Nanos now) {
  const auto found = pending_.find(receipt.id);
  if (found == pending_.end()) return;
  auto& parts = found->second.parts;
  auto* part = std::ranges::find(parts, receipt.part, &Part::number);
  if (part == parts.end() || part->sent_on == kNoLink) return;
  if (!receipt.is_from_primary) part->backup_has_it = true;
  if (receipt.is_from_primary && link == part->sent_on)
    part->primary_invalidations = receipt.invalidations;
  if (!part->backup_has_it || !part->primary_invalidations) return;
  ++node_.counters.writes_by_receipts;
  on_written(part->sent_on,
             {.id = receipt.id,
              .part = receipt.part,
              .cacheable = {PatchReader(part->patches).next()->head.block},
              .invalidations = *part->primary_invalidations},
             now);
}

void Writes::cache_blocks(const Pending& write, const Part& part, const Written& answer,
                          Nanos now) {
  Job& job = *write.job;
  auto cacheable = answer.cacheable.begin();
  for (PatchReader reader(part.patches); const auto block = reader.next();) {
    if (cacheable == answer.cacheable.end() || *cacheable != block->head.block) continue;
    const BlockKey key{write.operation.key.region, *cacheable++};
    const auto watch = watches_.find(key);
    if (watch != watches_.end() && watch->second.invalidation > answer.invalidations) continue;
    // The program may have packed anything.
    const std::size_t bytes = job.cache.layout().block_bytes();
    const Bytes data = block->patches.subspan(sizeof(PatchHead));
    if (data.size() != bytes || !block->replaces_block(write.op, bytes)) continue;
    const auto lessors = node_.servers.lessors(block->head.shard, now);
    if (!lessors || job.cache.reader().find(key) != kNoEntry) continue;
    caches_.fill(job, job.reserve(key, {}), {data}, *lessors, Origin::kDemand, now);
  }
}

void Writes::invalidate(BlockKey key, std::uint64_t sequence) {
  const auto watch = watches_.find(key);
  if (watch == watches_.end()) return;
  watch->second.invalidation = std::max(watch->second.invalidation, sequence);
}

void Writes::on_refused(const WriteRefused& refusal) {
  const auto found = pending_.find(refusal.id);
  if (found == pending_.end()) return;
  Pending& write = found->second;
  auto part = take_part(write, refusal.part);
  if (!part) return;
  if (refusal.reason == Reason::kRetry) {
    write.parts.push_back({.patches = std::move(part->patches), .is_retry = part->is_retry});
  } else {
    note_failure(write, *part, refusal.reason);
  }
  if (write.parts.empty()) finish(found);
}

void Writes::on_closed(LinkId link) {
  for (auto& [id, write] : pending_) {
    for (Part& part : write.parts) {
      if (part.sent_on == link) part.take_back();
    }
  }
}

void Writes::on_map(const ClusterMap& old) {
  for (auto entry = pending_.begin(); entry != pending_.end();) {
    bool was_reset = false;
    for (Part& part : entry->second.parts) {
      if (!part.may_take_effect()) continue;
      for (PatchReader reader(part.patches); const auto block = reader.next();) {
        const ShardConfig& before = old.shards[block->head.shard];
        const ShardConfig& after = node_.map().shards[block->head.shard];
        was_reset = was_reset || after.reset_epoch != before.reset_epoch;
        if (after.epoch != before.epoch) part.take_back();
      }
    }
    // A reset loses the record that would stop a retry from being applied twice.
    entry = was_reset ? give_up(entry, FF_WRITE_UNKNOWN) : std::next(entry);
  }
}

void Writes::cancel(Job& job, RegionId region) {
  for (auto write = pending_.begin(); write != pending_.end();) {
    const bool matches = write->second.job == &job && write->second.operation.key.region == region;
    write = matches ? give_up(write, node_.why_cancelled(region)) : std::next(write);
  }
}

void Writes::retry_blocked(Nanos now) {
  for (auto& [id, write] : pending_) {
    for (std::size_t index = write.parts.size(); index-- > 0;) {
      if (write.parts[index].sent_on != kNoLink) continue;
      const Part part = std::move(write.parts[index]);
      write.parts.erase(write.parts.begin() + index);
      route(write, part.patches, part.is_retry, now);
    }
  }
}

void Writes::advance(Nanos now) {
  if (now < next_check_) return;
  for (auto write = pending_.begin(); write != pending_.end();) {
    write = write->second.operation.deadline <= now ? give_up(write, FF_TIMEOUT) : std::next(write);
  }
  retry_blocked(now);
  next_check_ = pending_.empty() ? kNever : now + node_.options.timing.retry_ns;
}

}  // namespace ff
