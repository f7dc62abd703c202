// The memory of blocks' records. Every row that is read or written touches one, and on small pages
// each would cost a walk of the page tables.
#pragma once

#include <deque>
#include <vector>

#include "base/memory_map.h"
#include "server/block.h"

namespace ff {

class ExtentPool {
 public:
  explicit ExtentPool(std::uint64_t capacity_blocks);
  ~ExtentPool();
  ExtentPool(const ExtentPool&) = delete;
  ExtentPool& operator=(const ExtentPool&) = delete;

  // Its blocks are unwritten. It lasts until it is released, or as long as the pool.
  Extent& take();
  void release(Extent& extent);

  [[nodiscard]] const MemoryMap& memory() const { return memory_; }
  [[nodiscard]] std::span<std::byte> never_used() const { return unused_; }

 private:
  MemoryMap memory_;
  std::span<std::byte> unused_ = memory_.bytes();
  std::deque<Extent> overflow_;  // For a store whose extents are mostly empty.
  std::vector<Extent*> free_;
};

}  // namespace ff
