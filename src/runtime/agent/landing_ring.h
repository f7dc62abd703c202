// Carries a job's blocks from the threads that read the bulk lane to the one that runs the agent.
//
// Each cell owns a spare page of the job's cache memory. A bulk thread checks a block and stores it
// there with no lock, and the cache then takes the page in exchange for a free one. So the blocks'
// bytes never pass through the agent's thread, nor its state through a bulk thread.
#pragma once

#include "base/block_copy.h"
#include "cache/cache_layout.h"
#include "protocol/machine.h"

namespace ff {

class LandingRing {
 public:
  struct alignas(kCacheLine) Cell {
    // Twice the next position that falls on this cell, plus one once a block is in it.
    std::atomic<std::uint64_t> turn;
    LinkId link = kNoLink;
    std::uint64_t id = 0;
    BlockKey key;
    JobId job = 0;
    std::uint32_t waited_us = 0;
    Page page = 0;
  };

  LandingRing(const CacheLayout& layout, std::byte* cache_memory);

  // Thread-safe. Stores the block, which holds up those behind it until its cell is published.
  // Null if the ring is full, or the block is damaged.
  [[nodiscard]] Cell* store(LinkId link, const Data& data);
  [[nodiscard]] bool is_full();
  // Spins briefly for the thread that empties it, unless that has just been in vain.
  void await_room();
  // On the thread that stored them.
  static void publish(std::span<Cell* const> cells);

  // For one thread. Null if nothing has landed.
  [[nodiscard]] Cell* front() { return peek(0); }
  [[nodiscard]] Cell* peek(std::size_t behind_front);
  // The cell's message. Its block stays in the cell's page.
  [[nodiscard]] Data data(const Cell& cell) const;
  void pop();

 private:
  [[nodiscard]] Cell& at(std::uint64_t position) { return cells_[position & (cells_.size() - 1)]; }
  [[nodiscard]] std::byte* bytes(Page page) const { return memory_ + page * kBlockBytes; }

  std::byte* const memory_;
  std::vector<Cell> cells_;  // A power of two.
  alignas(kCacheLine) std::atomic<std::uint64_t> pushed_ = 0;
  std::atomic<std::uint64_t> stuck_at_ = 0;  // The position for which no room came.
  alignas(kCacheLine) std::uint64_t popped_ = 0;
};

}  // namespace ff
