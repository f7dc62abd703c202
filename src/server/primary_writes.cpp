#include "server/primary_writes.h"

#include "base/invariant.h"
#include "protocol/codec.h"
#include "server/patching.h"

namespace ff {
namespace {

// What a tenant's writes may hold while they wait for their turns.
constexpr std::size_t kStagedBytes = std::size_t{64} << 20;
constexpr Nanos kReviewsPerLease = 4;

// A message of short rows has thousands of blocks. Reads would wait for them all, and so would the
// heartbeat, here and at the backup. The demand lane's messages are short.
constexpr std::size_t kBlocksAtOnce = 512;

// A copy went while the primary was silent. The map takes that one's save for current until the
// primary is heard again.
bool counts_on_a_save(const ShardConfig& shard) {
  return !shard.eras.empty() &&
         !(shard.eras.back().founders.empty() && shard.eras.back().successors.empty());
}

// Whether its backups can take its steps themselves.
bool may_forward(const Write& write) {
  return write.op == PatchOp::kStep && !write.makes_debts() &&
         write.stepping.front().terms.sets_state == 0;
}

// What its backups will be sent. But it pays for a quarter of its rows at least, as a sum does.
std::size_t charge_for(const Write& write, Lane lane, const BagVectors::Use& use) {
  const std::size_t outcome_bytes = use.row_bytes + state_bytes_for(write, use.row_bytes);
  if (lane != Lane::kBulk || !may_forward(write)) return outcome_bytes;
  return std::max(use.vectors ? use.forwarded_bytes : use.row_bytes, outcome_bytes / 4);
}

void begin_late_writes(LateWrites& late, LateWrites::Writer& writer,
                       std::span<const PreparedWrite::Item> items) {
  late.begin(writer);
  for (const PreparedWrite::Item& item : items) late.expect(writer, item.given.head.block);
}

// Remembers some of the shards that a write's blocks have been found to be welcome in.
class OpenShards {
 public:
  bool admits(const BlockHead& head, const auto& is_open) {
    const std::uint64_t name = (std::uint64_t{head.shard} + 1) << 32 | head.epoch;
    std::uint64_t& known = names_[head.shard % names_.size()];
    if (known != name && is_open()) known = name;
    return known == name;
  }

 private:
  std::array<std::uint64_t, 128> names_{};
};

}  // namespace

void PrimaryWrites::on_write(LinkId link, Lane lane, const Write& write, Nanos now) {
  replica_.maps.notice(link, write.map_epoch, now);
  const auto turn_away = [&](Reason reason) {
    if (link == kOwnLink) {
      return own_answers_.push_back({.id = write.write.id, .refusals = {{.reason = reason}}});
    }
    replica_.network.send(link, Lane::kDemand,
                          WriteRefused{write.write.id, write.part, replica_.maps.epoch(), reason});
  };
  if (write.patches.size() > kMaxWriteBytes) return turn_away(Reason::kCorrupt);
  if (!has_sound_stepping(write, replica_.options)) return turn_away(Reason::kInvalid);
  std::vector<std::byte> patches = replica_.buffers.take(write.patches.size());
  patches.assign(write.patches.begin(), write.patches.end());
  const std::size_t blocks = put_heads(patches, write.heads);
  if (blocks == 0 || (blocks > 1 && write.wants_receipts)) return turn_away(Reason::kCorrupt);
  if (staged_bytes_[write.tenant] >= kStagedBytes) return turn_away(Reason::kRetry);
  BagVectors::Use use{
      .row_bytes = unshortened_bytes(patches, replica_.options.block_bytes_of(write.region))};
  if (!write.stepping.empty() && write.stepping.front().bags != 0) {
    use = bags_.use(link, write, patches, replica_.map(), now);
    if (use.refusal) return turn_away(*use.refusal);
  }
  const std::size_t bytes = charge_for(write, lane, use);
  const Transfer transfer{
      .link = link,
      .kind = TransferKind::kWrite,
      .tenant = write.tenant,
      .task = next_task_++,
      .bytes = static_cast<std::uint32_t>(wire_bytes(ReplicatePatches{}) + bytes)};
  const auto traffic = lane == Lane::kDemand ? TrafficClass::kDemand : TrafficClass::kBatch;
  if (!replica_.scheduler->push(traffic, transfer, now)) return turn_away(Reason::kRetry);
  Staged& staged = staged_[transfer.task] = {.link = link, .lane = lane, .write = write};
  if (link != kOwnLink) staged.writer = LateWrites::writer_of(transfer.task, link, write, now);
  staged.vectors = std::move(use.vectors);
  staged.row_bytes = use.row_bytes;
  staged.write.patches = {};
  staged.write.heads = {};
  set_left(staged, std::move(patches));
  review_soon(now);
}

std::vector<std::byte> PrimaryWrites::set_left(Staged& staged, std::vector<std::byte> left) {
  staged_bytes_[staged.write.tenant] += left.size() - staged.left.size();
  return std::exchange(staged.left, std::move(left));
}

void PrimaryWrites::end_block(Staged& staged, std::uint32_t block, std::optional<Reason> refusal) {
  if (refusal) staged.answer.refusals.push_back({block, *refusal});
  if (!staged.writer) return;
  if (!refusal) late_.note_change(*staged.writer, block);
  late_.release(*staged.writer, block);
}

void PrimaryWrites::refuse_left(std::uint64_t task, Reason reason) {
  Staged& staged = staged_.at(task);
  for (PatchReader reader(staged.left); const auto patches = reader.next();) {
    end_block(staged, patches->head.block, reason);
  }
  set_left(staged, {});
  answer_if_done(task);
}

// Once its program may have been told that the outcome is unknown, it could replace a later write.
bool PrimaryWrites::is_wanted(const Staged& staged, Nanos now) const {
  if (staged.payment) return true;
  if (staged.link == kOwnLink) return now < staged.write.term.expires_at;
  return replica_.sessions.vouches_for(staged.link, staged.write, now) &&
         !replica_.store.log().is_stale(staged.write.write);
}

bool PrimaryWrites::can_commit(ShardId shard, Epoch epoch, Nanos now) const {
  return replica_.leads(shard, epoch, now) && !counts_on_a_save(replica_.map().shards[shard]) &&
         (replica_.map().shards[shard].backup != kNoServer || replica_.map().copies == 1);
}

void PrimaryWrites::serve(const Transfer& transfer, Nanos now) {
  const auto staged = staged_.find(transfer.task);
  // A snapshot's copies use memory up, and the writers of its sources must not wait for that.
  if (replica_.awaits_pages && staged != staged_.end() && staged->second.lane == Lane::kBulk &&
      !replica_.store.marks().has(staged->second.write.region)) {
    return held_.push_back(transfer);
  }
  take_up(transfer.task, now);
}

void PrimaryWrites::go_on(Nanos now) {
  if (unfinished_.empty()) return;
  const std::uint64_t task = unfinished_.front();
  unfinished_.pop_front();
  take_up(task, now);
}

PreparedWrite::Input PrimaryWrites::input_of(const Staged& staged, Bytes patches) {
  PreparedWrite::Input input{PreparedWrite::Terms::of(staged.write, staged.vectors), patches};
  if (staged.lane == Lane::kBulk) input.most_blocks = kBlocksAtOnce;
  if (staged.write.op == PatchOp::kStep) {
    input.buffer =
        replica_.buffers.take(staged.row_bytes + state_bytes_for(staged.write, staged.row_bytes));
  }
  return input;
}

// A write that holds blocks keeps its patches, so that they can be refused at any time.
void PrimaryWrites::take_up(std::uint64_t task, Nanos now) {
  const auto found = staged_.find(task);
  if (found == staged_.end()) return;
  Staged& staged = found->second;
  const bool is_long = staged.lane == Lane::kBulk || replica_.tasks.include_short;
  if (!replica_.tasks.are_taken || !is_long || staged.left.empty() || !staged.writer ||
      staged.writer->holds != 0) {
    apply(task, now);
    return conclude(now);
  }
  ++staged.commits;
  WriteTask& aside = replica_.tasks.add(task);
  aside.patches = set_left(staged, {});
  aside.input = input_of(staged, aside.patches);
}

void PrimaryWrites::finish_task(WriteTask& task, Nanos now) {
  Staged& staged = staged_.at(task.staged);
  --staged.commits;
  set_left(staged, std::move(task.patches));
  apply(task.staged, now, task.prepared.get());
  replica_.tasks.release(task);
  conclude(now);
  go_on(now);
}

// They take another turn, so that no long step follows the wait.
void PrimaryWrites::hold_batches(bool held, Nanos now) {
  replica_.awaits_pages = held;
  if (held) return;
  for (const Transfer& transfer : std::exchange(held_, {})) {
    if (!replica_.scheduler->push(TrafficClass::kBatch, transfer, now)) serve(transfer, now);
  }
}

void PrimaryWrites::apply(std::uint64_t task, Nanos now, PreparedWrite* prepared) {
  const auto found = staged_.find(task);
  if (found == staged_.end()) return;
  Staged& staged = found->second;
  if (staged.payment ? !renew_payment(task, staged) : staged.left.empty()) return;
  const RegionId region = staged.write.region;
  if (replica_.map().is_deleted(region)) return refuse_left(task, Reason::kDeleted);
  if (!commits_.has_room() || !is_wanted(staged, now)) return refuse_left(task, Reason::kRetry);
  if (staged.stage == Stage::kQueued) staged.stage = Stage::kWaiting;
  ++staged.commits;
  std::vector<std::byte> patches = set_left(staged, {});
  if (prepared == nullptr) {
    prepared = &prepared_;
    prepared->assign(input_of(staged, patches));
    prepared->prepare();
  }
  const bool is_step = staged.write.op == PatchOp::kStep;
  commits_.begin(region, task, is_step ? &prepared->terms() : nullptr);
  if (staged.write.makes_debts()) stepper_.expect(staged.write, prepared->items());
  apply_blocks(task, staged, *prepared, now);
  ask_about_writer(staged, now);
  if (const Bytes rest = prepared->rest(); !rest.empty()) {
    if (staged.left.empty()) unfinished_.push_back(task);  // Otherwise it will be woken.
    std::vector<std::byte> left = set_left(staged, {});
    left.insert(left.end(), rest.begin(), rest.end());
    set_left(staged, std::move(left));
  }
  if (is_step) replica_.buffers.give(std::exchange(patches, prepared->take_made()));
  launch(staged, std::move(patches), now);
  prepared->assign({});
}

// The writer need not confirm its own invalidation first, since that is ahead of the receipt on one
// lane. The commit goes on as any other, so the block is read by nobody else until it has ended.
void PrimaryWrites::launch(Staged& staged, std::vector<std::byte> patches, Nanos now) {
  commits_.take_sharers();
  Write& write = staged.write;
  Sessions& sessions = replica_.sessions;
  const SessionSlot* writer = write.wants_receipts ? sessions.find(staged.link) : nullptr;
  Block* block = writer != nullptr ? commits_.lone_block() : nullptr;
  const bool gives_receipt = block != nullptr && !sessions.would_wait_for_others(*writer, now);
  write.wants_receipts = gives_receipt;
  const RegionId state = write.stepping.empty() ? 0 : write.stepping.front().state;
  commits_.launch(write, std::move(patches), unpaid_.close(commits_.serial(), state), now);
  if (!gives_receipt) return;
  if (write.wants_cache) sessions.add_sharer(*writer, write.region, *block);
  replica_.network.send(
      staged.link, Lane::kDemand,
      Receipt{write.write.id, write.part, true, sessions.last_invalidation(*writer)});
}

// Whole blocks take so long to replicate that a read should find only one of them ahead of it.
bool PrimaryWrites::must_wait(const Block& block, const BlockPatches& patches,
                              const Write& write) const {
  return block.commit != kNoCommit &&
         (block.is_awaited || block.epoch != patches.head.epoch ||
          patches.replaces_block(write.op, replica_.options.block_bytes_of(write.region)) ||
          (write.makes_debts() && stepper_.owes_much({write.region, patches.head.block})));
}

bool PrimaryWrites::defer(std::uint64_t task, Staged& staged, Block& block,
                          const BlockPatches& patches, bool is_first) {
  if (staged.writer && late_.must_wait(*staged.writer, patches.head, next_task_)) return true;
  const ServerId backup = replica_.map().shards[patches.head.shard].backup;
  if (staged.lane == Lane::kBulk && commits_.is_backed_up(backup)) {
    if (!is_first) return true;
    backed_up_[backup].push_back(task);
    if (staged.stage != Stage::kHeld) staged.stage = Stage::kQueued;
    return true;
  }
  if (!must_wait(block, patches, staged.write)) return false;
  if (is_first) enqueue(task, {staged.write.region, patches.head.block}, block);
  return true;
}

bool PrimaryWrites::awaits_state(std::uint64_t task, const Write& write, bool is_first) {
  const std::optional<OwedBlock> draining = stepper_.take_draining();
  if (draining && is_first) {
    waiting_[{write.stepping.front().state, draining->number}].push_back(
        {{.kind = TransferKind::kWrite, .task = task}});
  }
  return draining.has_value();
}

void PrimaryWrites::ask_about_writer(Staged& staged, Nanos now) {
  if (!staged.writer || !std::exchange(staged.writer->has_question, false)) return;
  ++replica_.counters.writes_checked;
  replica_.network.send(staged.link, Lane::kDemand,
                        WriteCheck{staged.write.write.id, staged.writer->task, next_task_, now});
}

void PrimaryWrites::on_check(LinkId link, const WriteCheck& answer, Nanos now) {
  const auto found = staged_.find(answer.task);
  if (found == staged_.end() || found->second.link != link || !found->second.writer) return;
  if (answer.is_alive) {
    LateWrites::on_answer(*found->second.writer, answer);
    woken_writes_.push_back(answer.task);
  } else {
    refuse_left(answer.task, Reason::kRetry);
  }
  conclude(now);
}

void PrimaryWrites::enqueue(std::uint64_t task, BlockKey key, Block& block) {
  block.is_awaited = true;
  waiting_[key].push_back({{.kind = TransferKind::kWrite, .task = task}});
}

void PrimaryWrites::apply_blocks(std::uint64_t task, Staged& staged, PreparedWrite& prepared,
                                 Nanos now) {
  const Write& write = staged.write;
  WriteLog::Record& record = replica_.open_record(write.write, write.region, write.map_epoch);
  record.was_retried |= write.is_retry;  // The first try may yet come after this one.
  const std::span<PreparedWrite::Item> items = prepared.items();
  if (record.blocks.empty()) record.blocks.reserve(items.size());
  std::vector<std::byte> deferred;
  // Seeds end in order, and each waking walks all the blocks that are left. So it awaits the last.
  std::pair<BlockKey, Block*> awaited{};
  const auto purpose = prepared.row_bytes() < 2 * kBlockBytes ? Commits::SeedFor::kSmallWrite
                                                              : Commits::SeedFor::kBatch;
  if (staged.writer) begin_late_writes(late_, *staged.writer, items);
  OpenShards open;
  const std::size_t noted = record.blocks.size();
  for (PreparedWrite::Item& item : items) {
    const BlockHead& head = item.given.head;
    const BlockKey key{write.region, head.block};
    const bool is_led = open.admits(head, [&] { return can_commit(head.shard, head.epoch, now); });
    Block* const block = is_led ? &replica_.store.at(head.shard, key) : nullptr;
    // Writes would pile up behind one that the backup has turned down.
    if (block == nullptr || block->is_refused) {
      end_block(staged, head.block, Reason::kRetry);
      continue;
    }
    if (block->epoch != head.epoch && commits_.needs_seed(head.shard, key, *block)) {
      commits_.seed(head.shard, key, purpose, now);
      if (deferred.empty() || awaited.second != nullptr) awaited = {key, block};
    } else if (!defer(task, staged, *block, item.given, deferred.empty())) {
      const auto refusal = apply_block(staged, record, *block, prepared, item);
      if (!refusal || !awaits_state(task, write, deferred.empty())) {
        end_block(staged, head.block, refusal);
        continue;
      }
    }
    item.given.append_to(deferred);
  }
  if (awaited.second != nullptr) enqueue(task, awaited.first, *awaited.second);
  if (!staged.payment || staged.payment->step != 0)  // OverdueDebts don't know their tenant.
    replica_.counters.tenants[write.tenant].written_blocks += record.blocks.size() - noted;
  set_left(staged, std::move(deferred));
}

std::optional<Reason> PrimaryWrites::confirm_again(Write& write, Block& block,
                                                   const BlockHead& head) {
  const BlockKey key{write.region, head.block};
  ++replica_.counters.retries_recognised;
  write.wants_cache = false;
  // The answer must mean two copies here too, of the state as well.
  const bool owes = write.makes_debts() && !replica_.store.debts().of(key).empty();
  if (!block.doubtful && block.epoch == head.epoch && !owes) return std::nullopt;
  const auto objection = objection_to(key, head, block, false);
  if (!objection) commits_.add_unchanged(block, head);
  return objection;
}

std::optional<Reason> PrimaryWrites::apply_block(Staged& staged, WriteLog::Record& record,
                                                 Block& block, PreparedWrite& prepared,
                                                 PreparedWrite::Item& item) {
  const BlockPatches& patches = item.given;
  const BlockHead& head = patches.head;
  const BlockKey key{record.region, head.block};
  const PatchOp op = staged.write.op;
  const bool is_repeat =
      record.was_retried && replica_.store.log().contains(head.shard, key, record.write);
  if (is_repeat) return confirm_again(staged.write, block, head);
  if (item.refusal) {
    const auto share = staged.link == kOwnLink ? FrameShare::in(key.region, patches) : std::nullopt;
    if (share) return make_version(staged.lane, record, block, {patches, {}, {}, {}, {}, &*share});
    if (item.refusal == Reason::kCorrupt) ++replica_.counters.corrupt_blocks;
    return item.refusal;
  }
  const Revision& revision = item.revision;
  if (op == PatchOp::kStep) {
    const auto [refusal, debts, owed] = step(staged.write, block, prepared, item);
    if (refusal) return refusal;
    const Bytes gradients = may_forward(staged.write) ? patches.patches : Bytes{};
    return make_version(staged.lane, record, block,
                        {revision.patches, revision, debts, owed, gradients});
  }
  const std::size_t block_bytes = replica_.options.block_bytes_of(key.region);
  if (!patches.replaces_block(op, block_bytes)) {
    const std::uint64_t used_bytes = staged.write.shape.bytes_in(key.block);
    const bool is_complete =
        sets_all(patches, op, std::min<std::uint64_t>(block_bytes, used_bytes));
    if (const auto objection = objection_to(key, head, block, is_complete)) {
      // Rows alone can't replace the states beside them. Other blocks need no absent server's copy.
      const bool is_damaged = block.written();
      if (!is_complete ||
          (is_damaged && (staged.write.has_inline_states || repairer_.awaits_copy(head.shard)))) {
        return objection;
      }
      const BlockPatches whole = as_whole_block(key, patches, block_bytes, buffer_);
      const auto [offset, length, crc] = read_head<PatchHead>(whole.patches);
      return make_version(staged.lane, record, block, {whole, {whole, length, true, 0, crc}});
    }
  }
  if (!item.is_current(block)) prepared.revise_again(item, block);
  return make_version(staged.lane, record, block, {patches, revision});
}

Stepper::Outcome PrimaryWrites::step(const Write& write, Block& block, PreparedWrite& prepared,
                                     PreparedWrite::Item& item) {
  const BlockHead& head = item.given.head;
  if (const auto objection = objection_to({write.region, head.block}, head, block, false)) {
    return {objection};
  }
  const RegionId state = write.stepping.front().state;
  if (state != 0 && replica_.map().is_deleted(state)) return {Reason::kDeleted};
  return item.is_current(block) ? Stepper::Outcome{} : stepper_.step(write, block, prepared, item);
}

std::optional<Reason> PrimaryWrites::make_version(Lane lane, WriteLog::Record& record, Block& block,
                                                  const Change& change) {
  const auto& [patches, revision, debts, owed, gradients, share] = change;
  BlockStore& store = replica_.store;
  const BlockHead& head = patches.head;
  const BlockKey key{record.region, head.block};
  if (!salvaging_.clears_write(head.shard, key.region)) return Reason::kRetry;
  if (!block.written()) {
    if (const auto refusal = replica_.refusal_of_new_block(head.shard)) return refusal;
  }
  FF_ASSERT(block.version() < (Version{head.epoch, block.version().sequence + 1}));
  const Version base = block.version();
  const bool is_unseeded = block.is_damaged && block.epoch != head.epoch;
  if (!(share != nullptr ? store.borrow(block, head, *share, record)
                         : store.revise(block, revision, record))) {
    // A written block has its room. It can lack a frame only until some readers have finished.
    return block.written() ? Reason::kRetry : Reason::kFull;
  }
  if (is_unseeded) {
    const Version provisional = repairer_.provisional_version(base);
    block.epoch = provisional.epoch;
    block.sequence = provisional.sequence;
    block.doubtful = true;
    commits_.add_unchanged(block, head);
    repairer_.note_passed_on(head.shard, key);
  } else {
    if (!debts.empty()) {
      store.debts().add(head.shard, key, debts);
      unpaid_.withhold(owed);
    }
    commits_.add_patched(block, patches, base, lane, debts, gradients);
  }
  return std::nullopt;
}

// A new version of a damaged block would outrank the sound ones of earlier epochs, so each epoch's
// first is made only from bytes that have been checked.
std::optional<Reason> PrimaryWrites::objection_to(BlockKey key, const BlockHead& head, Block& block,
                                                  bool always_checks) {
  if (!block.written()) {
    const bool is_lost = replica_.map().is_lost(head.shard, key);
    return is_lost ? std::optional(Reason::kLost) : std::nullopt;
  }
  const bool checks = always_checks || block.is_damaged || block.epoch != head.epoch;
  return checks ? repairer_.objection_to(head.shard, key, block) : std::nullopt;
}

bool PrimaryWrites::commit_again(BlockKey key, ShardId shard, Block& block, Nanos now) {
  const Epoch epoch = replica_.map().shards[shard].epoch;
  if (!can_commit(shard, epoch, now) || !commits_.has_room()) return false;
  if (!block.doubtful && commits_.needs_seed(shard, key, block)) {
    commits_.seed(shard, key, Commits::SeedFor::kItself, now);
    return true;
  }
  ++replica_.counters.doubts_settled;
  commits_.begin(key.region, 0);
  commits_.add_unchanged(block, {key.block, epoch, shard});
  commits_.take_sharers();
  commits_.launch({}, {}, {}, now);
  return true;
}

bool PrimaryWrites::await_commit(const Transfer& read, BlockKey key, ShardId shard, Nanos now) {
  Block& block = replica_.store.at(shard, key);
  if (block.commit == kNoCommit && !commit_again(key, shard, block, now)) return false;
  if (block.doubtful) {
    block.is_awaited = true;
    waiting_[key].push_back({read});
    review_soon(now);
  } else {
    woken_reads_.push_back({read});
  }
  conclude(now);
  return true;
}

void PrimaryWrites::on_repair(Repair repair, Nanos now) {
  Block* block = repairer_.target_of(repair);
  if (block == nullptr) return;
  const bool is_from_copy = repair.full_epoch == repair.epoch;
  if (!is_from_copy && !commits_.has_room())
    return repairer_.ask_again(repair.shard, repair.block.key);
  if (block->commit != kNoCommit) commits_.bring_up_to_date(repair.block, *block, buffer_);
  if (!repairer_.take(repair, *block)) return;
  overdue_debts_.note(repair.shard, repair.block.key);
  if (is_from_copy && !block->doubtful) return;
  // The backup may have the damage too.
  if (block->commit != kNoCommit || commit_again(repair.block.key, repair.shard, *block, now)) {
    repairer_.note_passed_on(repair.shard, repair.block.key);
  }
  conclude(now);
}

bool PrimaryWrites::on_salvage(const Salvage& salvage, Nanos now) {
  const ShardId shard = salvage.shard;
  const BlockKey key = salvage.block.key;
  if (!salvaging_.is_current(salvage)) return false;
  if (replica_.map().is_deleted(key.region)) return true;
  const Epoch epoch = replica_.map().shards[shard].epoch;
  if (!can_commit(shard, epoch, now)) return false;
  Block& block = replica_.store.at(shard, key);
  if (!block.written() && !salvaging_.store(salvage)) return false;
  overdue_debts_.note(shard, key);
  if (block.doubtful && block.commit == kNoCommit && !repairer_.objection_to(shard, key, block)) {
    commit_again(key, shard, block, now);
    conclude(now);
  }
  return !block.doubtful;
}

void PrimaryWrites::on_closed(LinkId link, Nanos now) {
  commits_.on_closed(link, now);
  // No answer will come, and other writes would wait until the next review.
  for (const std::uint64_t task : sorted_tasks()) {
    const Staged& staged = staged_.at(task);
    if (staged.link == link && staged.writer && staged.writer->holds != 0) {
      refuse_left(task, Reason::kRetry);
    }
  }
  conclude(now);
}

void PrimaryWrites::on_replicated(const Replicated& reply, Nanos now) {
  commits_.on_replicated(reply, now);
  conclude(now);
}

void PrimaryWrites::on_released(std::span<const CommitId> commits, Nanos now) {
  commits_.on_released(commits);
  conclude(now);
}

void PrimaryWrites::on_map(const ClusterMap& old, Nanos now) {
  for (const auto& [backup, tasks] : std::exchange(backed_up_, {})) {
    woken_writes_.insert(woken_writes_.end(), tasks.begin(), tasks.end());
  }
  commits_.on_map(old, [&](const Commits::Commit& commit, const Commits::Entry& entry) {
    if (commit.task == 0) return;
    staged_.at(commit.task).answer.refusals.push_back({entry.number, Reason::kInDoubt});
  });
  overdue_debts_.on_map(old);
  unpaid_.on_map();
  late_.on_map(old, replica_.map(), now);
  conclude(now);
}

void PrimaryWrites::wake(BlockKey key, Block& block) {
  block.is_awaited = false;
  if (!block.doubtful && overdue_debts_.has(key)) {
    replica_.store.debts().make_due(key, block.sequence);
    overdue_debts_.look_again(key);
  }
  const auto waiters = waiting_.extract(key);
  if (!waiters) return;
  for (const Waiter& waiter : waiters.mapped()) {
    is_write(waiter.transfer) ? woken_writes_.push_back(waiter.transfer.task)
                              : woken_reads_.push_back(waiter);
  }
}

bool PrimaryWrites::wake_backed_up() {
  const auto queue = std::ranges::find_if(
      backed_up_, [&](const auto& each) { return !commits_.is_backed_up(each.first); });
  if (queue == backed_up_.end()) return false;
  woken_writes_.push_back(queue->second.front());
  queue->second.pop_front();
  if (queue->second.empty()) backed_up_.erase(queue);
  return true;
}

void PrimaryWrites::answer_if_done(std::uint64_t task) {
  const auto found = staged_.find(task);
  Staged& staged = found->second;
  if (staged.commits != 0 || !staged.left.empty()) return;
  if (staged.payment) {
    const std::uint64_t step = staged.payment->step;
    end_payment(staged);
    staged_.erase(found);
    if (step != 0) answer_if_done(step);
    return;
  }
  Written& answer = staged.answer;
  answer.id = staged.write.write.id;
  answer.part = staged.write.part;
  answer.map_epoch = replica_.maps.epoch();
  answer.clock = concluded_at_;
  std::ranges::sort(answer.refusals, {}, &BlockRefusal::block);
  const auto repeats =
      std::unique(answer.refusals.begin(), answer.refusals.end(),
                  [](const auto& left, const auto& right) { return left.block == right.block; });
  answer.refusals.erase(repeats, answer.refusals.end());
  staged.link == kOwnLink ? own_answers_.push_back(std::move(answer))
                          : replica_.network.send(staged.link, staged.lane, std::move(answer));
  staged_.erase(found);
}

// Those that waited have had their turn on the link. The reads go first: no write that waited with
// them has taken effect, so none waits for more than the commits that it found.
void PrimaryWrites::conclude(Nanos now) {
  if (std::exchange(is_concluding_, true)) return;
  concluded_at_ = now;
  for (;;) {
    if (!woken_reads_.empty()) {
      const Waiter waiter = woken_reads_.front();
      woken_reads_.pop_front();
      resume_(waiter.transfer, now);
    } else if (const Commits::Commit* commit = commits_.take_ended()) {
      finish(*commit);
    } else if (!woken_writes_.empty()) {
      apply(woken_writes_.front(), now);
      woken_writes_.pop_front();
    } else if (!wake_backed_up()) {
      break;
    }
  }
  is_concluding_ = false;
}

void PrimaryWrites::finish(const Commits::Commit& commit) {
  if (commit.task == 0) return;
  stage_payment(commit);
  Staged& staged = staged_.at(commit.task);
  const SessionSlot* session = replica_.sessions.find(staged.link);
  // The blocks of a write's earlier commits may have changed again by the time of its answer.
  const bool is_last = staged.commits == 1 && staged.left.empty();
  if (staged.write.wants_cache && is_last && session != nullptr) {
    staged.answer.invalidations = replica_.sessions.last_invalidation(*session);
    for (const Commits::Entry& entry : commit.entries) {
      if (!entry.is_settled()) continue;
      replica_.sessions.add_sharer(*session, commit.region, *entry.block);
      staged.answer.cacheable.push_back(entry.number);
    }
  }
  FF_ASSERT(staged.commits != 0);
  --staged.commits;
  answer_if_done(commit.task);
}

void PrimaryWrites::review_soon(Nanos now) {
  next_review_ = std::min(next_review_, now + replica_.options.timing.lease_ns / kReviewsPerLease);
}

void PrimaryWrites::advance(Nanos now) {
  for (const auto& [shard, key] : repairer_.take_stalled()) {
    Block& block = replica_.store.at(shard, key);
    if (block.commit != kNoCommit || !repairer_.is_sound(shard, key, block)) continue;
    commit_again(key, shard, block, now);
    conclude(now);
  }
  if (now >= commits_.next_due()) {
    commits_.advance(now);
    conclude(now);
  }
  if (now >= overdue_debts_.next_due()) pay_arrears(now);
  if (now < next_review_) return;
  next_review_ = kNever;
  review_writes(now);
  conclude(now);
  review_queues();
  bags_.forget_unused_since(now - replica_.options.timing.lease_ns);
  commits_.forget_vectors_unused_since(now - replica_.options.timing.lease_ns);
  if (!staged_.empty() || !waiting_.empty() || !bags_.empty()) review_soon(now);
}

std::vector<std::uint64_t> PrimaryWrites::sorted_tasks() const {
  std::vector<std::uint64_t> tasks;
  tasks.reserve(staged_.size());
  for (const auto& [task, staged] : staged_) tasks.push_back(task);
  std::ranges::sort(tasks);
  return tasks;
}

void PrimaryWrites::review_writes(Nanos now) {
  for (const std::uint64_t task : sorted_tasks()) {
    Staged& staged = staged_.at(task);
    if (staged.stage == Stage::kOld) {
      staged.stage = Stage::kHeld;
      replica_.network.send(staged.link, Lane::kDemand,
                            WriteHeld{staged.write.write.id, staged.write.part});
    }
    if (staged.stage == Stage::kWaiting) staged.stage = Stage::kOld;
    if (!staged.left.empty() && !is_wanted(staged, now)) refuse_left(task, Reason::kRetry);
  }
}

// Referrals has given up on a read before its place goes.
void PrimaryWrites::review_queues() {
  const auto has_ended = [&](std::uint64_t task) { return !staged_.contains(task); };
  for (auto& [key, queue] : waiting_) {
    std::vector<Waiter> rest;
    for (const Waiter& waiter : queue) {
      if (is_write(waiter.transfer)) {
        if (!has_ended(waiter.transfer.task)) rest.push_back(waiter);
      } else if (!waiter.is_old) {
        rest.push_back({waiter.transfer, true});
      }
    }
    queue = std::move(rest);
  }
  for (auto& [backup, tasks] : backed_up_) std::erase_if(tasks, has_ended);
  std::erase_if(backed_up_, [](const auto& queue) { return queue.second.empty(); });
}

}  // namespace ff
