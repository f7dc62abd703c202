// The part of PrimaryWrites that pays the debts of steps. A payment is staged as a write of its
// own, which needs no turn on the link and no agent to vouch for it: its step has had both.
#include "server/primary_writes.h"

namespace ff {

void PrimaryWrites::stage_payment(const Commits::Commit& commit) {
  Staged& step = staged_.at(commit.task);
  if (!step.write.makes_debts()) return;
  const Stepping& stepping = step.write.stepping.front();
  Payment payment{commit.task, {commit.region, stepping.state}, commit.serial};
  payment.paid.blocks.reserve(commit.entries.size());
  for (const Commits::Entry& entry : commit.entries) {
    if (entry.block == nullptr) {  // Its next primary pays.
      step.answer.refusals.push_back({entry.number, Reason::kInDoubt});
      continue;
    }
    payment.paid.blocks.push_back({{entry.number, entry.epoch, entry.shard}, entry.sequence});
  }
  if (payment.paid.blocks.empty()) return unpaid_.release(commit.serial);
  replica_.store.debts().expect(payment.paid);
  for (const auto& [head, sequence] : payment.paid.blocks) {
    replica_.store.debts().make_due({commit.region, head.block}, sequence);
  }
  ++step.commits;
  Staged staged{.link = step.link,
                .lane = step.lane,
                .write = {.write = step.write.write,
                          .part = step.write.part,
                          .map_epoch = step.write.map_epoch,
                          .tenant = step.write.tenant,
                          .region = stepping.state,
                          .shape = stepping.state_shape},
                .payment = std::make_unique<Payment>(std::move(payment))};
  woken_writes_.push_back(next_task_);
  staged_[next_task_++] = std::move(staged);
}

bool PrimaryWrites::renew_payment(std::uint64_t task, Staged& staged) {
  std::optional<std::vector<std::byte>> patches(std::in_place);
  if (!replica_.map().is_deleted(staged.write.region)) {
    patches = staged.payment->patches(replica_.store.debts(), staged.write.shape, staged.left);
  }
  // A server that has left a shard may have dropped debts that nobody has paid.
  const auto is_current = [&](const PaidBlock& block) {
    return replica_.config(block.head.shard, block.head.epoch) != nullptr;
  };
  if (!patches || !std::ranges::all_of(staged.payment->paid.blocks, is_current)) {
    staged.answer.refusals.emplace_back();
  }
  set_left(staged, std::move(patches).value_or(std::vector<std::byte>()));
  if (!staged.left.empty()) return true;
  answer_if_done(task);
  return false;
}

void PrimaryWrites::end_payment(const Staged& ended) {
  const Paid& paid = ended.payment->paid;
  Staged* step = ended.payment->step != 0 ? &staged_.at(ended.payment->step) : nullptr;
  if (step != nullptr) {
    --step->commits;
  } else {
    arrears_under_way_.erase({{paid.region, paid.blocks.front().head.block}, paid.state});
  }
  replica_.store.debts().expect(paid);
  absl::btree_map<ServerId, std::vector<PaidBlock>> by_backup;
  for (const PaidBlock& block : paid.blocks) {
    if (!ended.answer.refusals.empty()) {
      if (step == nullptr) continue;
      step->answer.refusals.push_back({block.head.block, Reason::kInDoubt});
      overdue_debts_.note(block.head.shard, {paid.region, block.head.block});
    } else if (const ShardConfig* shard = replica_.config(block.head.shard, block.head.epoch)) {
      replica_.store.debts().drop_paid({paid.region, block.head.block}, paid.state, block.sequence);
      overdue_debts_.look_again({paid.region, block.head.block});
      if (shard->backup != kNoServer) by_backup[shard->backup].push_back(block);
    }
  }
  unpaid_.release(ended.payment->commit);
  for (auto& [backup, blocks] : by_backup) {
    replica_.network.send(replica_.link_to(backup), ended.lane,
                          Paid{paid.region, paid.state, std::move(blocks)});
  }
}

void PrimaryWrites::await_payments(const Transfer& read, BlockKey key, Block& block, Nanos now) {
  block.is_draining = true;
  waiting_[key].push_back({read});
  review_soon(now);
}

void PrimaryWrites::pay_arrears(Nanos now) {
  for (const OverdueDebts::Account& account : overdue_debts_.review(now)) {
    if (arrears_under_way_.contains({account.debtor, account.last.state})) continue;
    const Epoch epoch = replica_.map().shards[account.shard].epoch;
    if (can_commit(account.shard, epoch, now) && are_due(account, now))
      stage_arrears(account, epoch);
  }
  conclude(now);
}

// It waits for a doubtful block as a read does, so that writes can't keep it doubtful for ever.
bool PrimaryWrites::are_due(const OverdueDebts::Account& account, Nanos now) {
  const auto& [shard, key, last] = account;
  BlockDebts& debts = replica_.store.debts();
  Block& block = replica_.store.at(shard, key);
  if (!block.doubtful) debts.make_due(key, block.sequence);
  for (Bytes rest = debts.due(key); const auto debt = take_debt(rest);) {
    if (debt->head.sequence >= last.sequence) return true;
  }
  if (!block.doubtful) return false;
  if (block.commit == kNoCommit && repairer_.objection_to(shard, key, block)) {
    overdue_debts_.note_damage(key);
  } else {
    await_commit({.kind = TransferKind::kReferral}, key, shard, now);
  }
  return false;
}

bool PrimaryWrites::has_corrupt_debtor(ShardId shard, BlockKey state) {
  return std::ranges::any_of(overdue_debts_.damaged_debtors_of(state), [&](BlockKey key) {
    Block* debtor = replica_.store.find(shard, key);
    return debtor != nullptr && debtor->doubtful &&
           repairer_.objection_to(shard, key, *debtor) == Reason::kCorrupt;
  });
}

// It writes as a RegionCopier does, in a slot of its own. A payment may be applied twice, so
// nothing needs the record of the one before.
void PrimaryWrites::stage_arrears(const OverdueDebts::Account& account, Epoch epoch) {
  const auto& [shard, key, last] = account;
  const Epoch map_epoch = replica_.maps.epoch();
  last_arrears_id_ = std::max(last_arrears_id_ + 1, std::uint64_t{map_epoch} << 32);
  const WriteId id{last_arrears_id_, std::numeric_limits<decltype(WriteId::slot)>::max(),
                   static_cast<NodeId>(~replica_.options.id)};
  const Paid paid{key.region, last.state, {{{key.block, epoch, shard}, last.sequence}}};
  arrears_under_way_.insert({key, last.state});
  woken_writes_.push_back(next_task_);
  staged_[next_task_++] = {
      .link = kOwnLink,
      .stage = Stage::kHeld,  // There is no agent to tell.
      .write = {.write = id,
                .map_epoch = map_epoch,
                .region = last.state,
                .shape = last.state_shape(replica_.options.block_bytes_of(last.state))},
      .payment = std::make_unique<Payment>(Payment{.paid = paid})};
}

}  // namespace ff
