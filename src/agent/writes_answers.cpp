// The part of Writes that takes the servers' answers, and decides what is sent again.
#include "agent/writes.h"
#include "protocol/making_room.h"

namespace ff {
namespace {

constexpr std::uint8_t kMostRetriesApart = 16;

ff_status status_of(Reason reason) {
  switch (reason) {
    case Reason::kDeleted:
      return FF_NOT_FOUND;
    case Reason::kLost:
      return FF_DATA_LOST;
    case Reason::kFull:
      return FF_FULL;
    case Reason::kInvalid:
      return FF_INVALID;
    default:
      return FF_CORRUPT;
  }
}

}  // namespace

void Writes::resend_at(const Pending& write, Part& part, Nanos time) {
  part.resend_at = time;
  to_resend_.insert(write.id.id);
}

// A long part costs both ends so much that it waits longer each time.
void Writes::resend_later(Pending& write, Part part, Nanos now) {
  const bool is_long = part.patches().size() > kDemandLaneBytes;
  resend_at(write, part, is_long ? now + write.refusals * node_.options.timing.retry_ns : 0);
  if (is_long) write.refusals = std::min<std::uint8_t>(write.refusals + 1, kMostRetriesApart);
  write.parts.push_back(std::move(part));
}

bool Writes::awaits_room(Pending& write, Nanos now) {
  const ClusterMap& map = node_.map();
  const Nanos patience_ns = time_to_make_room_ns(map, node_.options.timing);
  // If the map stays as it is for so long, no room is being made, and later writes needn't wait.
  if (std::exchange(full_in_, map.epoch) != map.epoch) room_due_by_ = now + patience_ns;
  // The refusal must still reach the program before its timeout.
  if (write.awaits_room_until == kNever) {
    write.awaits_room_until = now + std::min(patience_ns, (write.operation.deadline - now) / 2);
  }
  return now < std::min(write.awaits_room_until, room_due_by_);
}

std::optional<Writes::Part> Writes::take_part(Pending& write, std::uint32_t number) {
  auto* found = std::ranges::find(write.parts, number, &Part::number);
  if (found == write.parts.end()) return std::nullopt;
  leave_window(write, *found);
  if (!found->borrowed.empty() || found->sending.is_new) --write.loans;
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

  Part in_doubt{.is_retry = true};
  Part put_off{.is_retry = part->is_retry};
  Part without_room{.is_retry = part->is_retry};
  auto refusal = answer.refusals.begin();
  for (PatchReader reader = part->reader(); const auto block = reader.next();) {
    if (refusal == answer.refusals.end() || refusal->block != block->head.block) {
      write.has_effect = true;
      if (refusal == answer.refusals.end()) break;
    } else if (const Reason reason = refusal++->reason; reason == Reason::kRetry) {
      block->append_to(put_off.copied);
    } else if (reason == Reason::kInDoubt) {
      block->append_to(in_doubt.copied);
    } else if (reason == Reason::kFull && awaits_room(write, now)) {
      block->append_to(without_room.copied);
    } else {
      note_failure(write, *part, reason);
    }
  }
  if (!in_doubt.copied.empty()) resend_later(write, std::move(in_doubt), now);
  if (!put_off.copied.empty()) resend_later(write, std::move(put_off), now);
  if (!without_room.copied.empty()) {
    resend_at(write, without_room,
              std::min(now + node_.options.timing.heartbeat_ns, write.awaits_room_until));
    write.parts.push_back(std::move(without_room));
  }
  finish_if_answered(found);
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
              .cacheable = {part->reader().next()->head.block},
              .invalidations = *part->primary_invalidations},
             now);
}

void Writes::cache_blocks(const Pending& write, const Part& part, const Written& answer,
                          Nanos now) {
  Job& job = *write.job;
  if (!job.may_cache(write.operation.key)) return;
  auto cacheable = answer.cacheable.begin();
  for (PatchReader reader = part.reader(); const auto block = reader.next();) {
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

void Writes::on_refused(const WriteRefused& refusal, Nanos now) {
  const auto found = pending_.find(refusal.id);
  if (found == pending_.end()) return;
  Pending& write = found->second;
  auto part = take_part(write, refusal.part);
  if (!part) return;
  if (refusal.reason == Reason::kRetry) {
    sent_vectors_.doubt(part->sent_on, write.job->tenant, part->sending.id);
    resend_later(write,
                 {.copied = std::move(part->copied),
                  .borrowed = part->borrowed,
                  .heads = std::move(part->heads),
                  .is_retry = part->is_retry},
                 now);
  } else {
    note_failure(write, *part, refusal.reason);
  }
  finish_if_answered(found);
}

void Writes::on_check(LinkId link, WriteCheck question) {
  const auto found = pending_.find(question.id);
  question.is_alive =
      found != pending_.end() && !found->second.job->port.has_ended(found->second.operation.token);
  node_.network.send(link, Lane::kDemand, question);
}

void Writes::on_state_shape(LinkId link, const StateShape& question) {
  for (auto& [id, job] : node_.jobs) {
    if (const OpenRegion* open = job.region_of({question.state, 0})) {
      return node_.network.send(link, Lane::kDemand,
                                StateShape{question.state, open->info.block_bytes});
    }
  }
}

void Writes::on_held(const WriteHeld& notice) {
  const auto found = pending_.find(notice.id);
  if (found == pending_.end()) return;
  for (Part& part : found->second.parts) {
    if (part.number == notice.part && part.sent_on != kNoLink) leave_window(found->second, part);
  }
}

}  // namespace ff
