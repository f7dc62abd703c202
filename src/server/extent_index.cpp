#include "server/extent_index.h"

#include <bit>

namespace ff {

ExtentIndex::Slot& ExtentIndex::slot_of(BlockKey start, Table& table) {
  std::size_t at = home_of(start, table);
  while (table[at].key != start.bits() && table[at].key != kFree)
    at = (at + 1) & (table.size() - 1);
  return table[at];
}

void ExtentIndex::add(BlockKey start, Extent& extent, EpochReclaimer& grace) {
  if (2 * used_slots_ >= table_->size()) rebuild(grace);
  Slot& slot = slot_of(start, *table_);
  if (slot.key.exchange(start.bits()) == kFree) ++used_slots_;
  ++extents_;
  slot.extent = &extent;
}

Extent& ExtentIndex::extract(BlockKey start) {
  --extents_;
  return *slot_of(start, *table_).extent.exchange(nullptr);
}

void ExtentIndex::rebuild(EpochReclaimer& grace) {
  auto next = std::make_shared<Table>(std::bit_ceil(3 * extents_ + kLeastSlots));
  for (const Slot& old : *table_) {
    if (old.extent == nullptr) continue;
    Slot& slot = slot_of(BlockKey::from_bits(old.key), *next);
    slot.key.store(old.key, std::memory_order_relaxed);
    slot.extent.store(old.extent, std::memory_order_relaxed);
  }
  used_slots_ = extents_;
  current_ = next.get();
  grace.retire([old = std::exchange(table_, std::move(next))] {});
}

}  // namespace ff
