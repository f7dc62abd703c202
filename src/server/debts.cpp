#include "server/debts.h"

#include <absl/container/inlined_vector.h>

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

void BlockDebts::Owed::close_gaps() {
  std::vector<std::byte> packed;
  packed.reserve(2 * live_bytes);
  for (std::uint32_t block = 0; block < kExtentBlocks; ++block) {
    if (!owing[block]) continue;
    const Bytes debts = of({0, block});
    slices[block].begin = packed.size();
    packed.insert(packed.end(), debts.begin(), debts.end());
  }
  bytes = std::move(packed);
}

void BlockDebts::look_up(BlockKey start) const {
  const auto place = places_.find(start);
  last_start_ = start;
  last_found_ = place == places_.end() ? nullptr : place->second.get();
}

BlockDebts::Owed& BlockDebts::add_extent(ShardId shard, BlockKey start) {
  if (free_.empty()) free_.push_back(std::make_unique<Owed>());
  Owed& owed = *(places_[start] = std::move(free_.back()));
  free_.pop_back();
  if (free_.size() >= 2) {
    expect_write(free_.back()->bytes.data());
    expect_bytes(std::as_bytes(std::span(free_.end()[-2].get(), 1)));
  }
  owed.shard = shard;
  last_start_ = start;
  last_found_ = &owed;
  return owed;
}

void BlockDebts::drop_extent(BlockKey start) {
  Owed& owed = *free_.emplace_back(std::move(places_.extract(start).mapped()));
  owed.bytes.clear();
  if (owed.bytes.capacity() > kBlockBytes) owed.bytes.shrink_to_fit();
  owed.live_bytes = 0;
  owed.owing.reset();
  if (last_start_ == start) last_found_ = nullptr;
}

// A round trip has pushed them out of the cache. Each extent has three misses in a row, which
// overlap with the other extents' only in short loops.
void BlockDebts::expect(const Paid& paid) const {
  const auto for_each_block = [&](auto visit) {
    std::uint32_t last = UINT32_MAX;
    for (const PaidBlock& block : paid.blocks) {
      const std::uint32_t extent = block.head.block / kExtentBlocks;
      visit(BlockKey{paid.region, block.head.block}, std::exchange(last, extent) != extent);
    }
  };
  for_each_block([&](BlockKey key, bool is_first) {
    if (is_first) expect(key);
  });
  absl::InlinedVector<const Owed*, 128> found;
  for_each_block([&](BlockKey key, bool is_first) {
    const Owed* owed = find(key);
    if (owed == nullptr) return;
    if (is_first) expect_write(found.emplace_back(owed));
    expect_write(&owed->slices[key.block % kExtentBlocks]);
  });
  for (const Owed* owed : found) expect_bytes(owed->bytes);
}

void BlockDebts::for_each(absl::FunctionRef<void(ShardId, const Debt&)> visit) const {
  for (const auto& [start, owed] : places_) {
    for (std::uint32_t block = 0; block < kExtentBlocks; ++block) {
      if (!owed->owing[block]) continue;
      for (Bytes rest = owed->of({0, block}); const auto debt = take_debt(rest);) {
        visit(owed->shard, *debt);
      }
    }
  }
}

Bytes BlockDebts::due(BlockKey key) const {
  const Owed* owed = find(key);
  if (owed == nullptr || !owed->owes(key)) return {};
  const std::uint64_t through = owed->slices[key.block % kExtentBlocks].due_through;
  return first_while(owed->of(key),
                     [&](const Debt& debt) { return debt.head.sequence <= through; });
}

void BlockDebts::add(ShardId shard, BlockKey key, Bytes debts) {
  if (debts.empty()) return;
  Owed* const found = find(key);
  Owed& owed = found != nullptr ? *found : add_extent(shard, extent_of(key));
  std::vector<std::byte>& bytes = owed.bytes;
  if (bytes.size() > 2 * owed.live_bytes) owed.close_gaps();
  Slice& slice = owed.slices[key.block % kExtentBlocks];
  const auto end = static_cast<std::uint32_t>(bytes.size());
  if (!owed.owes(key)) {
    slice = {.begin = end};
    owed.owing[key.block % kExtentBlocks] = true;
  } else if (slice.begin + slice.size != end) {
    bytes.resize(end + slice.size);
    std::memcpy(&bytes[end], &bytes[std::exchange(slice.begin, end)], slice.size);
  }
  bytes.insert(bytes.end(), debts.begin(), debts.end());
  slice.size += debts.size();
  owed.live_bytes += debts.size();
}

void BlockDebts::make_due(BlockKey key, std::uint64_t sequence) {
  Owed* const owed = find(key);
  if (owed == nullptr) return;
  std::uint64_t& due_through = owed->slices[key.block % kExtentBlocks].due_through;
  due_through = std::max(due_through, sequence);
}

template <typename Predicate>
void BlockDebts::drop_if(BlockKey key, Predicate is_doomed) {
  Owed* const owed = find(key);
  if (owed == nullptr || !owed->owes(key)) return;
  Slice& slice = owed->slices[key.block % kExtentBlocks];
  std::uint32_t kept = 0;
  for (Bytes rest = owed->of(key); const auto debt = take_debt(rest);) {
    if (is_doomed(debt->head)) continue;
    std::memmove(&owed->bytes[slice.begin + kept], debt->whole.data(), debt->whole.size());
    kept += debt->whole.size();
  }
  owed->live_bytes -= std::exchange(slice.size, kept) - kept;
  owed->owing[key.block % kExtentBlocks] = kept != 0;
  if (owed->owing.none()) drop_extent(extent_of(key));
}

void BlockDebts::replace(ShardId shard, BlockKey key, Bytes debts) {
  drop_if(key, [](const DebtHead& /*debt*/) { return true; });
  add(shard, key, debts);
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
