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
  if (send_away(lane, transfer, now)) return;
  if (relay_.answers(read)) return relay_.admit(lane, transfer, now);
  replica_.queue_read(lane, transfer, now);
}

// The answer is small, so it does not wait for a turn, and the link stays free for others.
bool Primary::send_away(Lane lane, const Transfer& transfer, Nanos now) {
  const Read& read = transfer.read;
  if (!read.takes_relay) return false;
  ReadRefused refusal{read.id, replica_.maps.epoch(), Reason::kCrowded};
  if (read.place == kSpotPlace) {
    if (crowds_.fits_spot(read.key, now)) return false;
  } else {
    refusal.place = crowds_.place_for(lane, transfer, now);
    if (refusal.place == kRootPlace) return false;
    refusal.offers_spot = lane == Lane::kDemand && read.kind == ReadKind::kDemand &&
                          crowds_.is_scattered(read.key) && crowds_.fits_spot(read.key, now);
  }
  ++replica_.counters.sent_to_relays;
  replica_.network.send(transfer.link, lane, refusal);
  return true;
}

bool Primary::take_promotion(Transfer& transfer, Nanos now) {
  Read& read = transfer.read;
  const bool is_unanswered = replica_.sessions.note_promotion(transfer.link, read.id, now) ||
                             (read.place != kRootPlace && relay_.withdraw(transfer.link, read)) ||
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
  if (relay_.answers(read)) return serve_relayed(lane, transfer, now);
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

// The block is copied, since its place in the cache may be reused at any time.
void Primary::serve_relayed(Lane lane, const Transfer& transfer, Nanos now) {
  const auto cached = relay_.find(transfer.read);
  if (!cached) return refuse(lane, transfer, Reason::kRetry);
  ++replica_.counters.relay_answers;
  replica_.network.send(transfer.link, lane, note_answer(transfer, cached->crc, cached->data, now));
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
