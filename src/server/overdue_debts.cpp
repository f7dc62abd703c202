#include "server/overdue_debts.h"

namespace ff {
namespace {

// Each may cost a commit and a whole block for the backup.
constexpr std::size_t kDebtorsPerReview = 32;
constexpr Nanos kRoundsPerLease = 4;

}  // namespace

void OverdueDebts::note(ShardId shard, BlockKey debtor) {
  const Block* block = replica_.store.find(shard, debtor);
  if (block == nullptr) return;
  Debtor& noted = debtors_[debtor];
  noted.shard = shard;
  noted.sequence = block->sequence;
  std::vector<Account> accounts;
  update(debtor, accounts);
}

// In the other shards, each debt still has its step's payment, or is in arrears already.
void OverdueDebts::on_map(const ClusterMap& old) {
  round_at_ = gap_ns_ = 0;
  const std::vector<ShardConfig>& shards = replica_.map().shards;
  std::vector<ShardId> changed;
  for (std::size_t shard = 0; shard < shards.size(); ++shard) {
    if (shards[shard].primary != replica_.options.id) continue;
    if (shard < old.shards.size() && old.shards[shard].epoch == shards[shard].epoch) continue;
    changed.push_back(static_cast<ShardId>(shard));
  }
  if (changed.empty()) return;
  replica_.store.debts().for_each_debtor([&](ShardId shard, BlockKey key) {
    if (std::ranges::binary_search(changed, shard)) note(shard, key);
  });
}

void OverdueDebts::look_again(BlockKey debtor) {
  if (has(debtor)) unreviewed_.insert(debtor);
}

void OverdueDebts::ask_for_shapes(LinkId link) {
  for (const auto& [state, count] : unshaped_) {
    if (!block_bytes_.contains(state))
      replica_.network.send(link, Lane::kDemand, StateShape{state});
  }
}

void OverdueDebts::on_state_shape(const StateShape& answer) {
  const auto [state, block_bytes] = answer;
  if (!unshaped_.contains(state) || block_bytes == 0 ||
      block_bytes > replica_.options.block_bytes_of(state)) {
    return;
  }
  block_bytes_.emplace(state, block_bytes);
  round_at_ = gap_ns_ = 0;
}

std::vector<BlockKey> OverdueDebts::damaged_debtors_of(BlockKey state) const {
  std::vector<BlockKey> found;
  for (const BlockKey debtor : damaged_) {
    if (std::ranges::count(debtors_.at(debtor).withheld, state) != 0) found.push_back(debtor);
  }
  return found;
}

Nanos OverdueDebts::next_due() const {
  if (!unreviewed_.empty()) return 0;
  return debtors_.empty() ? kNever : round_at_;
}

std::vector<OverdueDebts::Account> OverdueDebts::review(Nanos now) {
  std::vector<Account> accounts;
  for (std::size_t count = 0; count < kDebtorsPerReview && now >= next_due(); ++count) {
    if (unreviewed_.empty()) go_round(now);
    if (unreviewed_.empty()) break;
    const BlockKey key = unreviewed_.extract(unreviewed_.begin()).value();
    if (has(key)) update(key, accounts);
  }
  return accounts;
}

void OverdueDebts::go_round(Nanos now) {
  if (const auto next = debtors_.lower_bound(round_from_); next != debtors_.end()) {
    unreviewed_.insert(next->first);
    round_from_ = BlockKey::from_bits(next->first.bits() + 1);
    return;
  }
  const Timing& timing = replica_.options.timing;
  gap_ns_ = std::min(std::max(2 * gap_ns_, timing.retry_ns), timing.lease_ns / kRoundsPerLease);
  round_at_ = now + gap_ns_;
  round_from_ = {};
}

void OverdueDebts::update(BlockKey key, std::vector<Account>& accounts) {
  Debtor& debtor = debtors_.at(key);
  const auto before = std::exchange(debtor.withheld, {});
  const auto unshaped_before = std::exchange(debtor.unshaped, {});
  const std::size_t known = accounts.size();
  list(key, debtor, accounts);
  for (const BlockKey state : before) release(debtor.shard, state);
  for (const RegionId state : debtor.unshaped) count_unshaped(state, 1);
  for (const RegionId state : unshaped_before) count_unshaped(state, -1);
  if (accounts.size() != known || !debtor.unshaped.empty()) return;
  debtors_.erase(key);
  damaged_.erase(key);
}

void OverdueDebts::list(BlockKey key, Debtor& debtor, std::vector<Account>& accounts) {
  const ClusterMap& map = replica_.map();
  if (debtor.shard >= map.shards.size() || map.shards[debtor.shard].primary != replica_.options.id)
    return;
  absl::btree_map<RegionId, DebtHead> last;
  for (Bytes rest = replica_.store.debts().of(key); const auto debt = take_debt(rest);) {
    DebtHead head = debt->head;
    const bool is_payable = debt->is_intact() && !map.is_deleted(head.state);
    if (!is_payable || head.sequence > debtor.sequence) continue;
    if (head.state_block_bytes == 0) {
      const auto told = block_bytes_.find(head.state);
      if (told == block_bytes_.end()) {
        debtor.unshaped.push_back(head.state);
        continue;
      }
      head.state_block_bytes = told->second;
    }
    withhold(debtor, head);
    last[head.state] = head;
  }
  for (const auto& [state, head] : last) accounts.push_back({debtor.shard, key, head});
}

void OverdueDebts::withhold(Debtor& debtor, const DebtHead& debt) {
  const auto each = [&](std::uint32_t number, std::size_t /*offset*/, std::size_t /*length*/) {
    const BlockKey key{debt.state, number};
    if (!debtor.withheld.empty() && debtor.withheld.back() == key) return;
    debtor.withheld.push_back(key);
    ++withheld_[key];
    Block& block = replica_.store.at(debtor.shard, key);
    const bool was_served = !block.is_owed;
    block.set_owed(true);
    if (was_served) replica_.sessions.recall(block, key);
  };
  const RegionShape shape = debt.state_shape(replica_.options.block_bytes_of(debt.state));
  shape.layout().for_each_part(debt.offset, debt.length, each);
}

void OverdueDebts::count_unshaped(RegionId state, int change) {
  const auto [count, is_new] = unshaped_.try_emplace(state, 0);
  if ((count->second += change) == 0) {
    unshaped_.erase(count);
  } else if (!is_new) {
    return;
  }
  ReadView view = replica_.reads.view();
  view.withheld.clear();
  for (const auto& each : unshaped_) view.withheld.push_back(each.first);
  replica_.reads.publish(std::move(view));
}

void OverdueDebts::release(ShardId shard, BlockKey key) {
  const auto count = withheld_.find(key);
  if (--count->second != 0) return;
  withheld_.erase(count);
  if (Block* block = replica_.store.find(shard, key)) block->set_owed(false);
}

}  // namespace ff
