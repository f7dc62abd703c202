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
#include <absl/functional/function_ref.h>

#include <bitset>

#include "base/block_copy.h"
#include "protocol/relay_tree.h"
#include "protocol/replication_messages.h"

namespace ff {

// Debts are kept and sent back to back, oldest first, each as this head and then its bytes.
struct DebtHead {
  std::uint32_t crc = 0;  // Of all that follows it.
  std::uint32_t block = 0;
  std::uint64_t sequence = 0;  // Of the block's version that made it.
  RegionId state = 0;
  std::uint32_t length = 0;
  std::int64_t offset = 0;  // In the state's region.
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

// A step's rows come by rising block, and often many lie in one extent. So each extent's debts are
// kept together, and are found only once for a run of calls about its blocks.
class BlockDebts {
 public:
  // The bytes last until the next change.
  [[nodiscard]] Bytes of(BlockKey key) const {
    const Owed* owed = find(key);
    return owed != nullptr && owed->owes(key) ? owed->of(key) : Bytes{};
  }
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
  void drop_extents(Predicate is_doomed) {
    for (auto each = places_.begin(); each != places_.end();) {
      const auto& [start, owed] = *each++;
      if (is_doomed(owed->shard, start.region)) drop_extent(start);
    }
  }
  void for_each(absl::FunctionRef<void(ShardId, const Debt&)> visit) const;
  // Starts loading what the other calls will need.
  void expect(BlockKey key) const { places_.prefetch(extent_of(key)); }
  void expect(const Paid& paid) const;

 private:
  // One block's part of its extent's bytes.
  struct Slice {
    std::uint32_t begin = 0;
    std::uint32_t size = 0;
    std::uint64_t due_through = 0;
  };
  struct alignas(kCacheLine) Owed {
    std::vector<std::byte> bytes;  // With gaps where debts have gone.
    std::size_t live_bytes = 0;
    std::bitset<kExtentBlocks> owing;  // The other blocks' slices mean nothing.
    ShardId shard = 0;
    std::array<Slice, kExtentBlocks> slices;

    [[nodiscard]] bool owes(BlockKey key) const { return owing[key.block % kExtentBlocks]; }
    [[nodiscard]] Bytes of(BlockKey key) const {
      const Slice& slice = slices[key.block % kExtentBlocks];
      return Bytes(bytes).subspan(slice.begin, slice.size);
    }
    void close_gaps();
  };

  [[nodiscard]] Owed* find(BlockKey key) const {
    if (extent_of(key) != last_start_) look_up(extent_of(key));
    return last_found_;
  }
  void look_up(BlockKey start) const;
  Owed& add_extent(ShardId shard, BlockKey start);
  void drop_extent(BlockKey start);
  template <typename Predicate>
  void drop_if(BlockKey key, Predicate is_doomed);

  absl::flat_hash_map<BlockKey, std::unique_ptr<Owed>> places_;  // By the extent's first block.
  // Extents come and go all the time. The last one that was freed is the next to be used, with its
  // memory, so that neither needs allocating.
  std::vector<std::unique_ptr<Owed>> free_;
  mutable BlockKey last_start_;
  mutable Owed* last_found_ = nullptr;
};

}  // namespace ff
