#include "server/debts.h"

namespace ff {
namespace {

// The first of the debts, for as long as `holds` does.
template <typename Predicate>
Bytes first_while(Bytes debts, Predicate holds) {
  std::size_t bytes = 0;
  for (Bytes rest = debts; const auto debt = take_debt(rest);) {
    if (!holds(*debt)) break;
    bytes += debt->whole.size();
  }
  return debts.first(bytes);
}

}  // namespace

Bytes take_debts_of(std::uint32_t block, Bytes& debts) {
  const auto take_while = [&](auto holds) {
    const Bytes taken = first_while(debts, holds);
    debts = debts.subspan(taken.size());
    return taken;
  };
  take_while([&](const Debt& debt) { return debt.head.block < block; });
  return take_while([&](const Debt& debt) { return debt.head.block == block; });
}

bool are_intact(Bytes debts) {
  return first_while(debts, std::mem_fn(&Debt::is_intact)).size() == debts.size();
}

Bytes BlockDebts::of(BlockKey key) const {
  const auto found = owed_.find(key);
  return found == owed_.end() ? Bytes{} : Bytes(found->second.debts);
}

Bytes BlockDebts::due(BlockKey key) const {
  const auto found = owed_.find(key);
  if (found == owed_.end()) return {};
  const Owed& owed = found->second;
  return first_while(owed.debts,
                     [&](const Debt& debt) { return debt.head.sequence <= owed.due_through; });
}

void BlockDebts::add(ShardId shard, BlockKey key, Bytes debts) {
  if (debts.empty()) return;
  Owed& owed = owed_[key];
  owed.shard = shard;
  const std::size_t size = owed.debts.size();
  owed.debts.resize(size + debts.size());
  std::memcpy(&owed.debts[size], debts.data(), debts.size());
}

void BlockDebts::replace(ShardId shard, BlockKey key, Bytes debts) {
  if (!owed_.empty()) owed_.erase(key);
  add(shard, key, debts);
}

void BlockDebts::make_due(BlockKey key, std::uint64_t sequence) {
  const auto found = owed_.find(key);
  if (found == owed_.end()) return;
  found->second.due_through = std::max(found->second.due_through, sequence);
}

template <typename Predicate>
void BlockDebts::drop_if(BlockKey key, Predicate is_doomed) {
  const auto found = owed_.find(key);
  if (found == owed_.end()) return;
  auto& debts = found->second.debts;
  std::size_t kept = 0;
  for (Bytes rest = debts; const auto debt = take_debt(rest);) {
    if (is_doomed(debt->head)) continue;
    std::memmove(&debts[kept], debt->whole.data(), debt->whole.size());
    kept += debt->whole.size();
  }
  kept == 0 ? owed_.erase(found) : debts.resize(kept);
}

void BlockDebts::drop_paid(BlockKey key, RegionId state, std::uint64_t sequence) {
  drop_if(key,
          [&](const DebtHead& debt) { return debt.state == state && debt.sequence <= sequence; });
}

void BlockDebts::drop_outdated(BlockKey key, const ClusterMap& map) {
  absl::flat_hash_map<std::pair<RegionId, std::int64_t>, std::size_t> counts;
  for (Bytes rest = of(key); const auto debt = take_debt(rest);) {
    ++counts[{debt->head.state, debt->head.offset}];
  }
  drop_if(key, [&](const DebtHead& debt) {
    return --counts[{debt.state, debt.offset}] != 0 || map.is_deleted(debt.state);
  });
}

}  // namespace ff
