#include "agent/writes.h"

namespace ff {

void Writes::start(Job& job, const Operation& operation, Bytes data, std::uint32_t crc, Nanos now) {
  ++job.region_of(operation.key)->writes_pending;
  Pending& write = pending_[++last_id_] = {&job, operation, {data.begin(), data.end()}, crc};
  next_check_ = std::min(next_check_, now + node_.options.timing.retry_ns);
  send(last_id_, write, now);
}

// Holding both leases shows that no later configuration has completed a write yet. So if a deposed
// primary takes this one, a retry may count it as having come before them.
void Writes::send(std::uint64_t id, Pending& write, Nanos now) {
  const ClusterMap& map = node_.map();
  if (map.epoch == 0) return;
  const BlockKey key = write.operation.key;
  write.shard = write.job->region_of(key)->info.shard_of(key.block, map.shards.size());
  const ShardConfig& config = map.shards[write.shard];
  if (!node_.servers.lessors(config, now) || (config.backup == kNoServer && map.copies > 1)) return;

  if (write.attempts++ != 0) ++node_.counters.write_retries;
  write.sent_on = node_.servers[config.primary].link;
  node_.network.send(write.sent_on, Lane::kDemand,
                     Write{.write = {id, pending_.begin()->first, node_.options.id},
                           .key = key,
                           .epoch = config.epoch,
                           .tenant = write.job->tenant,
                           .crc = write.crc,
                           .shard = write.shard,
                           .data = write.data});
}

Writes::Table::iterator Writes::finish(Table::iterator write, ff_status status) {
  Job& job = *write->second.job;
  OpenRegion& region = *job.region_of(write->second.operation.key);
  --region.writes_pending;
  if (status == FF_WRITE_UNKNOWN) region.has_unknown_write = true;
  job.port.complete(write->second.operation.token, status, {});
  return pending_.erase(write);
}

Writes::Table::iterator Writes::give_up(Table::iterator write, ff_status status) {
  return finish(write, write->second.attempts == 0 ? status : FF_WRITE_UNKNOWN);
}

void Writes::on_written(LinkId link, const Written& answer, Nanos now) {
  const auto found = pending_.find(answer.id);
  if (found == pending_.end()) return;
  const Pending& write = found->second;
  Job& job = *write.job;
  const BlockKey key = write.operation.key;
  // After a retry, the answer may be from an earlier configuration.
  const bool is_current = answer.cacheable && write.attempts == 1 && write.sent_on == link;
  const auto lessors = node_.servers.lessors(node_.map().shards[write.shard], now);
  if (is_current && lessors && job.cache.reader().find(key) == kNoEntry) {
    const EntryId entry = job.reserve(key, {.shard = write.shard});
    caches_.fill(job, entry, {write.data}, *lessors, Origin::kDemand, now);
  }
  finish(found, FF_OK);
}

void Writes::on_refused(const WriteRefused& refusal) {
  const auto found = pending_.find(refusal.id);
  if (found == pending_.end()) return;
  found->second.sent_on = kNoLink;
  if (refusal.reason == Reason::kRetry) return;
  --found->second.attempts;  // This one was turned away whole.
  give_up(found, refusal.reason == Reason::kDeleted ? FF_NOT_FOUND
                 : refusal.reason == Reason::kFull  ? FF_FULL
                                                    : FF_CORRUPT);
}

void Writes::on_closed(LinkId link) {
  for (auto& [id, write] : pending_) {
    if (write.sent_on == link) write.sent_on = kNoLink;
  }
}

void Writes::on_map(const ClusterMap& old) {
  for (auto entry = pending_.begin(); entry != pending_.end();) {
    Pending& write = entry->second;
    if (write.attempts != 0) {
      const ShardConfig& before = old.shards[write.shard];
      const ShardConfig& after = node_.map().shards[write.shard];
      // A reset loses the record that would stop a retry from being applied twice.
      if (after.reset_epoch != before.reset_epoch) {
        entry = finish(entry, FF_WRITE_UNKNOWN);
        continue;
      }
      if (after.epoch != before.epoch) write.sent_on = kNoLink;
    }
    ++entry;
  }
}

void Writes::cancel(Job& job, RegionId region) {
  for (auto write = pending_.begin(); write != pending_.end();) {
    const bool matches = write->second.job == &job && write->second.operation.key.region == region;
    write = matches ? give_up(write, FF_NOT_FOUND) : std::next(write);
  }
}

void Writes::retry_blocked(Nanos now) {
  for (auto& [id, write] : pending_) {
    if (write.sent_on == kNoLink) send(id, write, now);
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
