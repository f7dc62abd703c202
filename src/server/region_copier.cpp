#include "server/region_copier.h"

#include "protocol/making_room.h"

namespace ff {
namespace {

// The tenant's own batches wait behind these, for 0.3 ms at 25 Gb/s.
constexpr std::size_t kFlightsPerCut = 8;
// Most of them are other servers', and cost only a hash.
constexpr std::size_t kBlocksPerStep = 2048;

// Sharing leaves the copying to the block's next write, which is unfair to those who are writing
// now.
bool is_being_written(const CopyOnWrite::Mark* mark) {
  return mark != nullptr && !mark->memory.empty();
}

}  // namespace

bool RegionCopier::Task::awaits_flights() const {
  if (flights == 0 || !refused.empty() || block != 0) return flights == kFlightsPerCut;
  const std::optional<RestorePass>& pass = order.copies[copy].restore;
  return flights == kFlightsPerCut || (pass && pass->kind != RestorePass::Kind::kBlocks);
}

Nanos RegionCopier::Task::due() const {
  if (status != FF_OK || (!has_more() && flights == 0)) return 0;
  return has_more() && !awaits_flights() ? not_before : kNever;
}

void RegionCopier::start(const Cut& order, Nanos now) {
  Task& task = tasks_[order.id] = {order, std::vector<bool>(replica_.map().shards.size())};
  for (const ShardId shard : order.shards) task.is_own[shard] = true;
  for (std::size_t at = 0; at < order.copies.size(); ++at) {
    task.last_copies[order.copies[at].source] = at;
    if (order.copies[at].restore) writes_.note_restore(order.copies[at].target.id, now);
  }
}

void RegionCopier::prolong(CutId cut, Nanos expires_at) {
  const auto task = tasks_.find(cut);
  if (task == tasks_.end()) return;
  task->second.order.expires_at = std::max(task->second.order.expires_at, expires_at);
}

void RegionCopier::stop(CutId cut) {
  const auto task = tasks_.extract(cut);
  if (!task) return;
  for (const RegionCopy& copy : task.mapped().order.copies) {
    if (copy.restore) sums_ahead_.forget(copy.target.id);
  }
}

std::uint64_t RegionCopier::progress(CutId cut) const {
  const auto task = tasks_.find(cut);
  return task == tasks_.end() ? 0 : task->second.passed_blocks;
}

Nanos RegionCopier::next_due() const {
  Nanos due = writes_.own_answers().empty() ? kNever : 0;
  for (const auto& [cut, task] : tasks_) due = std::min(due, task.due());
  return due;
}

std::optional<RegionCopier::Ending> RegionCopier::advance(Nanos now) {
  for (const Written& answer : std::exchange(writes_.own_answers(), {})) take_answer(answer, now);
  const auto is_due = [&](const auto& each) { return each.second.due() <= now; };
  auto next = std::find_if(tasks_.upper_bound(last_turn_), tasks_.end(), is_due);
  if (next == tasks_.end()) next = std::ranges::find_if(tasks_, is_due);
  if (next == tasks_.end()) return std::nullopt;
  last_turn_ = next->first;
  Task& task = next->second;
  if (task.status != FF_OK || !task.has_more()) return Ending{last_turn_, task.status};
  if (now >= task.order.expires_at) {
    task.not_before = now + replica_.options.timing.retry_ns;
  } else if (task.refused.empty()) {
    send(task, pack(task, now), now);
  } else {
    send(task, std::move(task.refused.back()), now);
    task.refused.pop_back();
  }
  return std::nullopt;
}

void RegionCopier::take_answer(const Written& answer, Nanos now) {
  Flight flight = std::move(flights_.extract(answer.id).mapped());
  free_slots_.push_back(flight.slot);
  const auto found = tasks_.find(flight.cut);
  if (found == tasks_.end()) return;
  Task& task = found->second;
  --task.flights;
  for (const BlockRefusal& refusal : answer.refusals) {
    // The step has found a block damaged, which the next try will therefore write whole.
    const bool needs_new_try = refusal.reason == Reason::kCorrupt && !flight.batch.stepping.empty();
    note_refusal(task, needs_new_try ? Reason::kInDoubt : refusal.reason, now);
  }
  if (!answer.refusals.empty()) task.refused.push_back(std::move(flight.batch));
}

void RegionCopier::note_refusal(Task& task, Reason reason, Nanos now) const {
  task.not_before = now + replica_.options.timing.retry_ns;
  if (reason == Reason::kDeleted) task.status = FF_NOT_FOUND;
  if (reason == Reason::kLost) task.status = FF_DATA_LOST;
  if (reason == Reason::kFull) {
    const Nanos patience_ns = time_to_make_room_ns(replica_.map(), replica_.options.timing);
    task.awaits_room_until = std::min(task.awaits_room_until, now + patience_ns);
    if (now >= task.awaits_room_until) task.status = FF_FULL;
  }
  if (reason == Reason::kCorrupt) task.status = FF_CORRUPT;
  if (reason == Reason::kInvalid) task.status = FF_INVALID;
  if (reason == Reason::kInDoubt) task.status = FF_UNAVAILABLE;
}

CopyBatch RegionCopier::pack(Task& task, Nanos now) {
  const RegionCopy& copy = task.order.copies[task.copy];
  const auto& [source, target, restore] = copy;
  CopyBatch batch(copy);
  const auto is_deleted = [&](RegionId id) { return id != 0 && replica_.map().is_deleted(id); };
  // Their blocks would seem unwritten.
  if (is_deleted(source) || (restore && (is_deleted(restore->source_state) ||
                                         is_deleted(target.id) || is_deleted(restore->state.id)))) {
    note_refusal(task, Reason::kDeleted, now);
    return batch;
  }
  CopyOnWrite::Mark* mark = std::ranges::binary_search(task.order.marked, source)
                                ? &replica_.store.marks().at(source, task.order.id)
                                : nullptr;
  const bool frees_images = mark != nullptr && task.last_copies.at(source) == task.copy;
  const std::uint64_t blocks = target.blocks();
  const std::uint64_t end = std::min(blocks, std::uint64_t{task.block} + kBlocksPerStep);
  for (; task.block < end && batch.has_room(); ++task.block, ++task.passed_blocks) {
    const ShardId shard = target.shard_of(task.block, task.is_own.size());
    if (shard >= task.is_own.size() || !task.is_own[shard]) continue;
    const auto refusal = restore ? restore_packer_.pack(copy, shard, task.block, batch, now)
                                 : pack_block(task, shard, mark, batch, now);
    if (refusal) {
      note_refusal(task, *refusal, now);
      break;
    }
    if (frees_images) mark->images.erase(task.block);
  }
  if (frees_images) mark->copied_below = task.block;
  if (mark != nullptr && mark->has_missed_one) {
    task.status = FF_FULL;
    return CopyBatch(copy);  // It may have blocks from after the mark.
  }
  if (task.block == blocks) {
    if (frees_images) mark->keeps_images = false;
    ++task.copy;
    task.block = 0;
  }
  return batch;
}

std::optional<Reason> RegionCopier::pack_block(const Task& task, ShardId shard,
                                               CopyOnWrite::Mark* mark, CopyBatch& batch,
                                               Nanos now) {
  const RegionCopy& copy = task.order.copies[task.copy];
  const BlockKey from{copy.source, task.block};
  const ShardConfig& config = replica_.map().shards[shard];
  Block* block = replica_.store.find(shard, from);
  if (mark != nullptr && block != nullptr) {
    mark->undo(from.block, replica_.store.frames().at(block->frame));
  }
  const CopyOnWrite::Image* image =
      mark != nullptr && mark->images.contains(from.block) ? &mark->images[from.block] : nullptr;
  const bool is_sealed = mark == nullptr;
  const bool is_unwritten = block == nullptr || !block->written();
  if (is_sealed && is_unwritten) {
    const Reason reason = replica_.why_missing(shard, from, is_sealed, now);
    return reason == Reason::kUnwritten ? std::nullopt : std::optional(reason);
  }
  if (image != nullptr ? image->data.empty() : is_unwritten) {
    return replica_.map().is_lost(shard, from) ? std::optional(Reason::kLost) : std::nullopt;
  }
  if (image == nullptr) {
    if (const auto objection = repairer_.objection_to(shard, from, *block)) return objection;
  } else if (!replica_.is_intact(from, image->crc, image->data)) {
    return Reason::kInDoubt;  // Only the block can be repaired, for the next try.
  }
  // As a read does, it waits for a write that may yet be undone.
  const bool is_doubtful = !is_sealed && block != nullptr && block->doubtful;
  if (is_doubtful && (image == nullptr || image->was_doubtful)) {
    writes_.settle(from, shard, *block, now);
    return Reason::kRetry;
  }
  const BlockHead head{from.block, config.epoch, shard};
  if (image != nullptr) {
    batch.add_copy(from.region, head, image->data, image->crc);
  } else {
    batch.add_block(replica_, from.region, head, *block, /*may_share=*/!is_being_written(mark));
  }
  return std::nullopt;
}

// It writes as a node whose id no agent has. A restart brings a new map, so its ids go on rising.
void RegionCopier::send(Task& task, CopyBatch batch, Nanos now) {
  if (batch.patches.empty()) return;
  const Epoch epoch = replica_.maps.epoch();
  last_id_ = std::max(last_id_ + 1, std::uint64_t{epoch} << 32);
  if (free_slots_.empty()) free_slots_.push_back(flights_.size());
  const WriteId id{last_id_, free_slots_.back(), static_cast<NodeId>(~replica_.options.id)};
  free_slots_.pop_back();
  ++task.flights;
  const Flight& flight = flights_[id.id] = {task.order.id, id.slot, std::move(batch)};
  writes_.on_write(kOwnLink, Lane::kBulk,
                   {.write = id,
                    .map_epoch = epoch,
                    .tenant = task.order.tenant,
                    .region = flight.batch.target,
                    .shape = flight.batch.shape,
                    .term = {task.order.expires_at},
                    .op = flight.batch.stepping.empty() ? PatchOp::kSet : PatchOp::kStep,
                    .stepping = flight.batch.stepping,
                    .patches = Payload{flight.batch.patches}},
                   now);
}

}  // namespace ff
