// Finds a shard's extents. One thread changes it, while any number search it without a lock.
#pragma once

#include <vector>

#include "base/expect.h"
#include "server/block.h"
#include "server/epoch_reclaimer.h"

namespace ff {

// A table with open addressing. A slot never changes its key, so an erased one stays in use until
// the table is replaced. Searches need an EpochReclaimer::Visit. Extents are named by their first
// blocks.
class ExtentIndex {
 public:
  void expect(BlockKey start) const {
    const Table& table = *current_;
    expect_read(&table[home_of(start, table)]);
  }
  [[nodiscard]] Extent* find(BlockKey start) const {
    const Table& table = *current_;
    for (std::size_t at = home_of(start, table);; at = (at + 1) & (table.size() - 1)) {
      const std::uint64_t key = table[at].key;
      if (key == start.bits()) return table[at].extent;
      if (key == kFree) return nullptr;
    }
  }
  // Its shard has been dropped, so an extent that it lacks may have been written.
  [[nodiscard]] bool is_closed() const { return is_closed_; }

  // It must not be there yet.
  void add(BlockKey start, Extent& extent, EpochReclaimer& grace);
  // Readers may still be in it.
  Extent& extract(BlockKey start);
  void close() { is_closed_ = true; }
  [[nodiscard]] std::size_t table_bytes() const { return table_->size() * sizeof(Slot); }

 private:
  static constexpr std::uint64_t kFree = 1;  // No extent starts there.
  static constexpr std::size_t kLeastSlots = 4;

  struct Slot {
    std::atomic<std::uint64_t> key = kFree;
    std::atomic<Extent*> extent = nullptr;
  };
  using Table = std::vector<Slot>;

  static std::size_t home_of(BlockKey start, const Table& table) {
    return (start.bits() * 0x9e3779b97f4a7c15 >> 32) * table.size() >> 32;
  }
  // The key's slot, or else the free one where it belongs.
  static Slot& slot_of(BlockKey start, Table& table);
  void rebuild(EpochReclaimer& grace);

  std::shared_ptr<Table> table_ = std::make_shared<Table>(kLeastSlots);
  std::atomic<const Table*> current_ = table_.get();
  std::atomic<bool> is_closed_ = false;
  std::size_t extents_ = 0;
  std::size_t used_slots_ = 0;
};

}  // namespace ff
