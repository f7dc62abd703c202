#include "base/invariant.h"
#include "server/primary.h"

namespace ff {

void Primary::on_read(LinkId link, Lane lane, const Read& read, Nanos now) {
  replica_.maps.notice(link, read.epoch, now);
  Transfer transfer{.link = link,
                    .tenant = read.tenant,
                    .deadline = now + read.patience_us * kMicrosecond,
                    .task = read.id,
                    .read = read};
  if (read.kind == ReadKind::kPrefetch) {
    ++replica_.counters.tenants[read.tenant].prefetches_offered;
    if (!replica_.sessions.note_prefetch(link, read.id, now)) return;
    if (replica_.is_outdated(read)) return refuse(Lane::kBulk, transfer, Reason::kRetry);
  } else if (read.kind == ReadKind::kDemand) {
    replica_.sessions.open(link, now);
  } else if (!take_promotion(transfer, now)) {
    return;
  }
  replica_.queue_read(lane, transfer, now);
}

bool Primary::take_promotion(Transfer& transfer, Nanos now) {
  Read& read = transfer.read;
  const bool is_unanswered = replica_.sessions.note_promotion(transfer.link, read.id, now) ||
                             replica_.scheduler->withdraw(transfer);
  if (!is_unanswered) return read.insists;
  read.kind = ReadKind::kPromote;
  read.insists = false;
  ++replica_.counters.tenants[read.tenant].prefetches_promoted;
  return true;
}

void Primary::serve(Lane lane, const Transfer& transfer, Nanos now) {
  const Read& read = transfer.read;
  const SessionSlot* session = replica_.sessions.find(transfer.link);
  if (session == nullptr) return;
  if (replica_.map().is_deleted(read.key.region)) return refuse(lane, transfer, Reason::kDeleted);
  const bool allowed = read.is_sealed() ? replica_.has_sealed_copy(read)
                                        : replica_.leads(read.shard, read.epoch, now);
  if (!allowed) return refuse(lane, transfer, Reason::kRetry);

  Block& block = replica_.store.at(read.shard, read.key);
  const ShardConfig& config = replica_.map().shards[read.shard];
  const bool is_lost_if_unwritten = config.is_lost(read.key.region);
  if (!block.written() && is_lost_if_unwritten) return refuse(lane, transfer, Reason::kLost);
  if (read.is_sealed() && !block.is_damaged) return send_block(lane, transfer, block, now);
  // A base may have a sound copy, which settling this one would outrank.
  if (block.is_damaged || !config.bases.empty() || (block.doubtful && block.commit == kNoCommit)) {
    if (const auto objection = mender_.objection_to(read.shard, read.key, block)) {
      return refuse(lane, transfer, *objection);
    }
  }
  if (!block.doubtful) {
    replica_.sessions.add_sharer(*session, read.key.region, block);
    return send_block(lane, transfer, block, now);
  }

  if (lane == Lane::kBulk) {
    if (read.kind == ReadKind::kPrefetch) ++replica_.counters.tenants[read.tenant].dropped_busy;
    refuse(lane, transfer, Reason::kDropped);
    return;
  }
  const bool is_unseen = writes_.is_unseen(read.shard, read.key);
  if (!(is_unseen && block.is_refused) &&
      writes_.await_commit(lane, transfer, read.key, read.shard, now)) {
    return;
  }
  // A first write that can't be finished now has not taken effect.
  const Reason as_before = is_lost_if_unwritten ? Reason::kLost : Reason::kUnwritten;
  refuse(lane, transfer, is_unseen ? as_before : Reason::kRetry);
}

void Primary::send_block(Lane lane, const Transfer& transfer, const Block& block, Nanos now) {
  const Read& read = transfer.read;
  FF_ASSERT(read.is_sealed() || (!block.doubtful && replica_.leads(read.shard, read.epoch, now)));
  FF_ASSERT(block.epoch <= replica_.map().shards[read.shard].epoch);
  replica_.heat.note(read.shard, kBlockBytes);
  const BlockCopy copy = replica_.store.copy_of(read.key, block);
  const Data data = note_answer(transfer, copy.crc, copy.data, now);
  // Freezing makes the next write of the frame dear, and a sealed block has none.
  if (read.is_sealed() && replica_.store.frames().freeze(block.frame)) {
    replica_.network.lend_frozen(transfer.link, lane, data);
  } else {
    replica_.network.lend(transfer.link, lane, data);
  }
}

Data Primary::note_answer(const Transfer& transfer, std::uint32_t crc, Bytes block, Nanos now) {
  const Read& read = transfer.read;
  TenantTraffic& traffic = replica_.counters.tenants[read.tenant];
  const bool is_prefetch = read.kind == ReadKind::kPrefetch;
  ++(is_prefetch ? traffic.prefetch : traffic.demand);
  (is_prefetch ? traffic.prefetch_bytes : traffic.demand_bytes) += transfer.bytes;
  return {read.id, crc, block, transfer.waited_us(now), read.insists, read.job, read.key};
}

}  // namespace ff
