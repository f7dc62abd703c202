#include "server/primary.h"

namespace ff {

void Primary::on_read(LinkId link, Lane lane, const Read& read, Nanos now) {
  replica_.maps.notice(link, read.epoch, now);
  LinkScheduler& scheduler = *replica_.scheduler;
  Transfer transfer{.link = link, .read = read, .deadline = now + read.patience_us * kMicrosecond};

  if (read.kind == ReadKind::kPrefetch) {
    TenantTraffic& traffic = replica_.counters.tenants[read.tenant];
    ++traffic.prefetches_offered;
    if (!replica_.sessions.note_prefetch(link, read.id, now)) return;
    if (replica_.is_outdated(read)) return refuse(Lane::kBulk, transfer, Reason::kRetry);
    if (scheduler.push(TrafficClass::kPrefetch, transfer, now)) return;
    ++traffic.dropped_queue_full;
    return refuse(Lane::kBulk, transfer, Reason::kDropped);
  }

  if (read.kind == ReadKind::kNudge && scheduler.is_crowded()) return;
  if (read.kind != ReadKind::kDemand) {
    const bool unanswered = replica_.sessions.note_promotion(link, read.id, now) ||
                            scheduler.withdraw(read.tenant, link, read.id);
    if (unanswered) {
      transfer.read.kind = ReadKind::kPromote;
      ++replica_.counters.tenants[read.tenant].prefetches_promoted;
    } else if (read.kind != ReadKind::kInsist) {
      return;
    }
  }
  replica_.sessions.open(link, now);
  const auto traffic = lane == Lane::kDemand ? TrafficClass::kDemand : TrafficClass::kBatch;
  if (!scheduler.push(traffic, transfer, now)) refuse(lane, transfer, Reason::kRetry);
}

void Primary::serve(Lane lane, const Transfer& transfer, Nanos now) {
  if (transfer.task == 0) {
    serve_read(lane, transfer, now);
  } else {
    serve_write(transfer, now);
  }
}

void Primary::refuse(Lane lane, const Transfer& transfer, Reason reason) {
  const Epoch epoch = replica_.maps.epoch();
  if (const auto staged = staged_.extract(transfer.task)) {
    replica_.store.frames().release(staged.mapped().frame);
    const std::uint64_t id = staged.mapped().write.write.id;
    replica_.network.send(transfer.link, lane, WriteRefused{id, epoch, reason});
  } else {
    replica_.network.send(transfer.link, lane, ReadRefused{transfer.read.id, epoch, reason});
  }
}

void Primary::serve_read(Lane lane, const Transfer& transfer, Nanos now) {
  const Read& read = transfer.read;
  const SessionSlot* session = replica_.sessions.find(transfer.link);
  if (session == nullptr) return;
  if (replica_.map().is_deleted(read.key.region)) return refuse(lane, transfer, Reason::kDeleted);
  const ShardConfig* config = replica_.config(read.shard, read.epoch);
  const bool allowed = read.sealed ? config != nullptr && config->is_full_copy(replica_.options.id)
                                   : replica_.leads(read.shard, read.epoch, now);
  if (!allowed) return refuse(lane, transfer, Reason::kRetry);

  Block& block = replica_.store.at(read.shard, read.key);
  if (!block.written() && read.key.region < config->lost_below) {
    return refuse(lane, transfer, Reason::kLost);
  }
  if (read.sealed) return send_block(lane, transfer, block, now);
  if (!block.doubtful) {
    block.sharers.add(*session);
    return send_block(lane, transfer, block, now);
  }

  if (lane == Lane::kBulk) {
    if (read.kind == ReadKind::kPrefetch) ++replica_.counters.tenants[read.tenant].dropped_busy;
    refuse(lane, transfer, Reason::kDropped);
  } else if (const auto commit = commits_.find(read.key); commit != commits_.end()) {
    commit->second.waiting.push_back(transfer);
  } else if (can_commit(read.shard, read.epoch, now)) {
    ++replica_.counters.doubts_settled;
    replica_.store.restamp(read.key, block, read.epoch);
    begin_commit(read.key, {.shard = read.shard, .epoch = read.epoch, .waiting = {transfer}}, now);
  } else {
    refuse(lane, transfer, Reason::kRetry);
  }
}

void Primary::send_block(Lane lane, const Transfer& transfer, const Block& block, Nanos now) {
  const BlockCopy copy = replica_.store.copy_of(transfer.read.key, block);
  const Data data{transfer.read.id,
                  copy.crc,
                  copy.data,
                  transfer.waited_us(now),
                  transfer.read.kind == ReadKind::kInsist,
                  transfer.read.job,
                  transfer.read.key};
  // Freezing makes the next write of the frame dear, and a sealed block has none.
  if (transfer.read.sealed && replica_.store.frames().freeze(block.frame)) {
    replica_.network.lend_frozen(transfer.link, lane, data);
  } else {
    replica_.network.lend(transfer.link, lane, data);
  }
  TenantTraffic& traffic = replica_.counters.tenants[transfer.read.tenant];
  ++(transfer.read.kind == ReadKind::kPrefetch ? traffic.prefetch : traffic.demand);
}

}  // namespace ff
