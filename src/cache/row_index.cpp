#include "cache/row_index.h"

namespace ff {
namespace {

bool points_to(RowCell cell, std::size_t address) {
  return !cell.is_empty() && cell.address() == address;
}

void extend_to(RowBucket& home, const RowSlot& slot) {
  const auto distance = static_cast<std::uint8_t>(
      (reinterpret_cast<const std::byte*>(&slot) - reinterpret_cast<std::byte*>(&home)) /
      sizeof home);
  std::uint8_t furthest = home.furthest;
  while (furthest < distance && !home.furthest.compare_exchange_weak(furthest, distance)) {
  }
}

}  // namespace

RowSlot* RowIndex::find(std::uint64_t hash, std::size_t address) const {
  if (RowSlot* likely = find(hash); likely != nullptr && points_to({*likely}, address)) {
    return likely;
  }
  const std::size_t reach = std::min<std::size_t>(home(hash).furthest + 1, kReach);
  for (RowBucket& bucket : std::span(&home(hash), reach)) {
    for (RowSlot& slot : bucket.slots) {
      if (points_to({slot}, address)) return &slot;
    }
  }
  return nullptr;
}

RowCell RowIndex::put(std::uint64_t hash, RowCell cell) const {
  constexpr std::uint64_t kTaken = RowCell::kInUse | RowCell::kOddSize;
  cell.bits = tagged(cell.bits);
  if (RowSlot* same = find(hash)) {
    extend_to(home(hash), *same);
    RowCell old{*same};
    if (old.has_tag_of(cell.bits) && same->compare_exchange_strong(old.bits, cell.bits)) return old;
  }
  RowBucket* const first = &home(hash);
  for (RowBucket& bucket : std::span(first, kReach)) {
    const unsigned all = (1U << bucket.slots.size()) - 1;
    unsigned empty = matches<RowCell::kInUse>(bucket, 0) & all;
    if (empty == 0) empty = ~matches<kTaken>(bucket, cell.bits) & all;
    for (; empty != 0; empty &= empty - 1) {
      RowSlot& slot = bucket.slots[std::countr_zero(empty)];
      extend_to(*first, slot);
      RowCell old{slot};
      if (!old.is_empty() && old.marks().hint != RowUsage::kNone) continue;
      if (((old.bits ^ cell.bits) & kTaken) == 0 ||
          !slot.compare_exchange_strong(old.bits, cell.bits))
        continue;
      for (RowBucket& full : std::span(first, &bucket)) ++full.passed;
      return {};
    }
  }
  return cell;
}

void RowIndex::erase(std::uint64_t hash, RowSlot& slot, std::size_t address) const {
  // Only a new mark makes the exchange fail for a cell that must go. A second try could fail too,
  // so the cell is then emptied whatever it holds, which at worst loses another row.
  RowCell cell{slot};
  if (!points_to(cell, address)) return;
  if (!slot.compare_exchange_strong(cell.bits, 0)) {
    if (!points_to(cell, address)) return;
    slot = 0;
  }
  for (RowBucket* full = &home(hash); &slot > &full->slots.back(); ++full) {
    if (full->passed != 0) --full->passed;
  }
}

}  // namespace ff
