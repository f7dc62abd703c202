#include "server/arrears.h"

namespace ff {

void Arrears::note(ShardId shard, BlockKey debtor) {
  const Block* block = replica_.store.find(shard, debtor);
  if (block == nullptr) return;
  std::vector<Account> accounts;
  if (const Debtor found{shard, block->sequence}; list(debtor, found, accounts)) {
    debtors_[debtor] = found;
  }
}

void Arrears::note_all() {
  replica_.store.debts().for_each_debtor([&](ShardId shard, BlockKey key) { note(shard, key); });
}

std::vector<Arrears::Account> Arrears::review() {
  const auto before = std::exchange(withheld_, {});
  std::vector<Account> accounts;
  absl::erase_if(debtors_,
                 [&](const auto& each) { return !list(each.first, each.second, accounts); });
  for (const auto& [key, shard] : before) {
    Block* block = replica_.store.find(shard, key);
    if (block != nullptr && !withheld_.contains(key)) block->set_owed(false);
  }
  return accounts;
}

bool Arrears::list(BlockKey key, const Debtor& debtor, std::vector<Account>& accounts) {
  const ClusterMap& map = replica_.map();
  if (debtor.shard >= map.shards.size() || map.shards[debtor.shard].primary != replica_.options.id)
    return false;
  absl::btree_map<RegionId, DebtHead> last;
  for (Bytes rest = replica_.store.debts().of(key); const auto debt = take_debt(rest);) {
    const DebtHead& head = debt->head;
    const bool is_payable =
        debt->is_intact() && head.state_block_bytes != 0 && !map.is_deleted(head.state);
    if (!is_payable || head.sequence > debtor.sequence) continue;
    withhold(debtor.shard, head);
    last[head.state] = head;
  }
  for (const auto& [state, head] : last) accounts.push_back({debtor.shard, key, head});
  return !last.empty();
}

void Arrears::withhold(ShardId shard, const DebtHead& debt) {
  const auto each = [&](std::uint32_t number, std::size_t /*offset*/, std::size_t /*length*/) {
    const BlockKey key{debt.state, number};
    replica_.store.at(shard, key).set_owed(true);
    withheld_[key] = shard;
  };
  const RegionShape shape = debt.state_shape(replica_.options.block_bytes_of(debt.state));
  shape.layout().for_each_part(debt.offset, debt.length, each);
}

}  // namespace ff
