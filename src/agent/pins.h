// The regions that a job has pinned. The agent gives each block a page, and the job's programs fill
// and read those: see cache/row_layout.h.
#pragma once

#include <bitset>
#include <list>
#include <map>

#include "cache/block_cache.h"
#include "cache/row_cache.h"

namespace ff {

class Pins {
 public:
  Pins(BlockCache& blocks, const RowCache& rows) : blocks_(blocks), rows_(rows) {}

  // What those that have not ended will have once they are complete: all of them, and one.
  [[nodiscard]] std::size_t promised_pages() const { return promised_pages_; }
  [[nodiscard]] std::size_t promised_pages(RegionId region) const {
    return pins_.contains(region) ? pins_.at(region).blocks : 0;
  }

  [[nodiscard]] std::span<PinnedBlock> blocks_of(RegionId region) const {
    return rows_.pinned_blocks.subspan(pins_.at(region).first, pins_.at(region).blocks);
  }

  // Whether the tables have room for another. If not, `begin` throws.
  [[nodiscard]] bool can_begin(std::size_t blocks) const {
    return runs_.size() < kMaxPins && find_run(blocks) + blocks <= rows_.pinned_blocks.size();
  }
  // Throws unless they will have room for this one, once its present pin has been released.
  void require_room(RegionId region, std::size_t blocks) const;
  void begin(RegionId region, std::size_t blocks, bool is_kept = false);
  [[nodiscard]] std::size_t missing_pages(RegionId region) const;
  // The block cache has lent it. Programs see the pin once it has all its pages.
  void add(RegionId region, Page page);

  // Each must come just before the same event in the job's Stamps.
  void note_written(BlockKey key) const;
  void note_dropped(RegionId region) const;

  // Programs no longer see it. Its pages come back through `release_some`.
  void end(RegionId region);
  // Gives a few pages of ended pins to the block cache. False if it found none.
  bool release_some();

 private:
  struct Held {
    std::uint32_t block = 0;  // Among the PinnedBlocks.
    Page page = 0;
  };
  struct Pin {
    std::uint32_t first = 0;
    std::uint32_t blocks = 0;
    std::uint32_t place = 0;  // Among the RowPins.
    bool is_kept = false;
    std::vector<Held> pages;
  };

  [[nodiscard]] std::uint32_t find_run(std::size_t blocks, const Pin* without = nullptr) const;

  BlockCache& blocks_;
  const RowCache& rows_;
  std::map<RegionId, Pin> pins_;
  std::list<Pin> ended_;
  std::map<std::uint32_t, std::uint32_t> runs_;  // The first and the end of each of those.
  std::bitset<kMaxPins> places_;
  std::size_t promised_pages_ = 0;
};

}  // namespace ff
