// The part of PrimaryWrites that pays the debts of steps. A payment is staged as a write of its
// own, which needs no turn on the link and no agent to vouch for it: its step has had both.
#include "server/primary_writes.h"

namespace ff {

void PrimaryWrites::stage_payment(const Commits::Commit& commit) {
  Staged& step = staged_.at(commit.task);
  if (step.write.stepping.empty() || step.write.stepping.front().state == 0) return;
  const Stepping& stepping = step.write.stepping.front();
  Payment payment{commit.task, {commit.region, stepping.state}};
  payment.paid.blocks.reserve(commit.entries.size());
  for (const Commits::Entry& entry : commit.entries) {
    if (entry.block == nullptr) {  // Its next primary pays, when the agent tries again.
      step.answer.refusals.push_back({entry.number, Reason::kInDoubt});
      continue;
    }
    payment.paid.blocks.push_back({{entry.number, entry.epoch, entry.shard}, entry.sequence});
  }
  if (payment.paid.blocks.empty()) return;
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
  Staged& step = staged_.at(ended.payment->step);
  --step.commits;
  replica_.store.debts().expect(paid);
  absl::btree_map<ServerId, std::vector<PaidBlock>> by_backup;
  for (const PaidBlock& block : paid.blocks) {
    if (!ended.answer.refusals.empty()) {
      step.answer.refusals.push_back({block.head.block, Reason::kInDoubt});
    } else if (const ShardConfig* shard = replica_.config(block.head.shard, block.head.epoch)) {
      replica_.store.debts().drop_paid({paid.region, block.head.block}, paid.state, block.sequence);
      if (shard->backup == kNoServer) continue;
      std::vector<PaidBlock>& blocks = by_backup[shard->backup];
      if (by_backup.size() == 1) blocks.reserve(paid.blocks.size());
      blocks.push_back(block);
    }
  }
  for (auto& [backup, blocks] : by_backup) {
    replica_.network.send(replica_.link_to(backup), ended.lane,
                          Paid{paid.region, paid.state, std::move(blocks)});
  }
}

}  // namespace ff
