#include "server/debts.h"

#include "base/expect.h"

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

void renumber(std::span<std::byte> debts, std::uint64_t sequence) {
  for (Bytes rest = debts; auto debt = take_debt(rest);) {
    std::byte* place = &debts[debt->whole.data() - debts.data()];
    debt->head.crc ^= debt->checksum();
    debt->head.sequence = sequence;
    std::memcpy(place, &debt->head, sizeof debt->head);
    debt->head.crc ^= debt->checksum();
    std::memcpy(place, &debt->head, sizeof debt->head);
  }
}

Bytes BlockDebts::of(BlockKey key) const {
  const auto place = places_.find(key);
  return place == places_.end() ? Bytes{} : Bytes(owed_[place->second].debts);
}

// A round trip has pushed them out of the cache. Each block has three misses in a row, which
// overlap with the other blocks' only in short loops.
void BlockDebts::expect(const Paid& paid) const {
  for (const PaidBlock& block : paid.blocks) expect(BlockKey{paid.region, block.head.block});
  std::vector<const Owed*> found;
  found.reserve(paid.blocks.size());
  for (const PaidBlock& block : paid.blocks) {
    const auto place = places_.find(BlockKey{paid.region, block.head.block});
    if (place != places_.end()) expect_write(found.emplace_back(&owed_[place->second]));
  }
  for (const Owed* owed : found) expect_bytes(owed->debts);
}

Bytes BlockDebts::due(BlockKey key) const {
  const auto place = places_.find(key);
  if (place == places_.end()) return {};
  const Owed& owed = owed_[place->second];
  return first_while(owed.debts,
                     [&](const Debt& debt) { return debt.head.sequence <= owed.due_through; });
}

void BlockDebts::add(ShardId shard, BlockKey key, Bytes debts) {
  if (debts.empty()) return;
  if (free_.empty()) {
    free_.push_back(owed_.size());
    owed_.emplace_back();
  }
  const auto [place, is_new] = places_.try_emplace(key, free_.back());
  if (is_new) free_.pop_back();
  if (free_.size() >= 2) {
    expect_write(owed_[free_.back()].debts.data());
    expect_write(&owed_[free_.end()[-2]]);
  }
  Owed& owed = owed_[place->second];
  owed.shard = shard;
  owed.debts.insert(owed.debts.end(), debts.begin(), debts.end());
}

void BlockDebts::drop(Places::iterator place) {
  constexpr std::size_t kMostKeptBytes = 1024;
  Owed& owed = owed_[place->second];
  owed.debts.clear();
  if (owed.debts.capacity() > kMostKeptBytes) owed.debts.shrink_to_fit();
  owed.due_through = 0;
  free_.push_back(place->second);
  places_.erase(place);
}

void BlockDebts::replace(ShardId shard, BlockKey key, Bytes debts) {
  if (const auto place = places_.find(key); place != places_.end()) drop(place);
  add(shard, key, debts);
}

void BlockDebts::make_due(BlockKey key, std::uint64_t sequence) {
  const auto place = places_.find(key);
  if (place == places_.end()) return;
  std::uint64_t& due_through = owed_[place->second].due_through;
  due_through = std::max(due_through, sequence);
}

template <typename Predicate>
void BlockDebts::drop_if(BlockKey key, Predicate is_doomed) {
  const auto place = places_.find(key);
  if (place == places_.end()) return;
  std::vector<std::byte>& debts = owed_[place->second].debts;
  std::size_t kept = 0;
  for (Bytes rest = debts; const auto debt = take_debt(rest);) {
    if (is_doomed(debt->head)) continue;
    std::memmove(&debts[kept], debt->whole.data(), debt->whole.size());
    kept += debt->whole.size();
  }
  kept == 0 ? drop(place) : debts.resize(kept);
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
