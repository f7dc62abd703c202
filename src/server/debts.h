// What a table's blocks owe to an optimizer's state.
//
// A step must change a row and its state together, but they lie in two blocks, and only one block
// changes atomically. So the step changes the row's block alone, and its new version carries the
// row's new state as a debt. Once that version is committed, the primary pays: it sets the state's
// own bytes. Once those are committed too, both copies drop the debt. Until then the debt, and not
// the state's block, is what the next step builds on. Debts travel with the block, and are replaced
// with it, so any copy that has the row's step has the state's.
#pragma once

#include <absl/container/flat_hash_map.h>

#include "base/block_copy.h"
#include "protocol/replication_messages.h"
#include "protocol/write_messages.h"

namespace ff {

// Debts are kept and sent back to back, oldest first, each as this head and then its bytes.
struct DebtHead {
  std::uint32_t crc = 0;  // Of all that follows it.
  std::uint32_t block = 0;
  std::uint64_t sequence = 0;  // Of the block's version that made it.
  RegionId state = 0;
  std::uint16_t length = 0;
  std::uint16_t state_block_bytes = 0;  // 0 in what release 0.3.0 saved.
  std::int64_t offset = 0;              // In the state's region.

  // As far as a payment needs it. See StateLayout for the first block.
  [[nodiscard]] RegionShape state_shape(std::size_t first_block_bytes) const {
    return {UINT64_MAX, state_block_bytes, static_cast<std::uint32_t>(first_block_bytes)};
  }
};

struct Debt {
  DebtHead head;
  Bytes whole;  // With the head.

  [[nodiscard]] Bytes bytes() const { return whole.subspan(sizeof head); }
  [[nodiscard]] std::uint32_t checksum() const {
    return extend_checksum(1, whole.subspan(sizeof head.crc));
  }
  [[nodiscard]] bool is_intact() const { return checksum() == head.crc; }
};

// Takes the first from `debts`. Empty at their end, and where they are malformed.
inline std::optional<Debt> take_debt(Bytes& debts) {
  if (debts.size() < sizeof(DebtHead)) return std::nullopt;
  const auto head = read_head<DebtHead>(debts);
  if (head.length > debts.size() - sizeof head) return std::nullopt;
  const Debt debt{head, debts.first(sizeof head + head.length)};
  debts = debts.subspan(debt.whole.size());
  return debt;
}

// Takes all up to this block's from the debts of a write, and gives this block's.
Bytes take_debts_of(std::uint32_t block, Bytes& debts);
bool are_intact(Bytes debts);
// Makes them all the debts of this version of their block. A damaged one stays damaged.
void renumber(std::span<std::byte> debts, std::uint64_t sequence);

class BlockDebts {
 public:
  // The bytes last until the next change.
  [[nodiscard]] Bytes of(BlockKey key) const;
  // Only those that no failure can undo, which may therefore be paid.
  [[nodiscard]] Bytes due(BlockKey key) const;

  void add(ShardId shard, BlockKey key, Bytes debts);
  void replace(ShardId shard, BlockKey key, Bytes debts);
  // The block's versions up to this one are committed.
  void make_due(BlockKey key, std::uint64_t sequence);
  void drop_paid(BlockKey key, RegionId state, std::uint64_t sequence);
  // Keeps only the last debt for each row of a live state. No payment may be under way unless all
  // are due.
  void drop_outdated(BlockKey key, const ClusterMap& map);

  template <typename Predicate>
  void drop_blocks(Predicate is_doomed) {
    for (auto each = places_.begin(); each != places_.end();) {
      const auto place = each++;
      if (is_doomed(owed_[place->second].shard, place->first)) drop(place);
    }
  }
  template <typename Visit>
  void for_each(Visit visit) const {
    for (const auto& [key, place] : places_) {
      const Owed& owed = owed_[place];
      for (Bytes rest = owed.debts; const auto debt = take_debt(rest);) visit(owed.shard, *debt);
    }
  }
  template <typename Visit>
  void for_each_debtor(Visit visit) const {
    for (const auto& [key, place] : places_) visit(owed_[place].shard, key);
  }
  // Starts loading what the other calls will need.
  void expect(BlockKey key) const { places_.prefetch(key); }
  void expect(const Paid& paid) const;

 private:
  struct alignas(kCacheLine) Owed {
    std::vector<std::byte> debts;
    std::uint64_t due_through = 0;
    ShardId shard = 0;
  };
  using Places = absl::flat_hash_map<BlockKey, std::uint32_t>;

  template <typename Predicate>
  void drop_if(BlockKey key, Predicate is_doomed);
  void drop(Places::iterator place);

  // A million blocks a second come and go. The last place that was freed is the next to be used,
  // with its memory, so that neither needs allocating.
  Places places_;  // In `owed_`.
  std::vector<Owed> owed_;
  std::vector<std::uint32_t> free_;
};

}  // namespace ff
