// The agent's own record of which pages the row cache's segments have.
//
// The program can write anything into the segments. That can keep pages from its own blocks, or
// spoil its own data, but which page is whose is only ever taken from this record.
#pragma once

#include "cache/block_cache.h"
#include "cache/row_segment.h"

namespace ff {

class RowLoans {
 public:
  RowLoans(BlockCache& blocks, const RowCache& rows)
      : blocks_(blocks), rows_(rows), unclaimed_(rows.layout.segments()) {}

  [[nodiscard]] std::size_t pages() const {
    return (rows_.segments.size() - unclaimed_ - retired_.size()) * rows_.layout.segment_pages();
  }
  // Comes before the block cache takes a frame. Rows take untouched pages without asking, so each
  // segment's must be claimed before a block gets one.
  void claim_untouched();
  // Counts the untouched pages that are not claimed yet as the rows'.
  void yield_untouched();

  [[nodiscard]] bool can_lend() const { return !retired_.empty(); }
  // A segment's worth, which the block cache has lent.
  void lend(std::vector<Page> pages);
  // Drops the rows of a segment of that kind, and gives its pages to the block cache. False if
  // there is none that is not held.
  bool take_back(SegmentKind kind);

 private:
  struct Loan {
    bool is_retired = false;
    std::vector<Page> pages;  // Empty if it has those that it started with.
  };

  Loan& loan(SegmentId id);
  void retire(HeldSegment segment);

  BlockCache& blocks_;
  const RowCache& rows_;
  SegmentId unclaimed_;  // The block cache counts the pages of those below as untouched.
  std::vector<Loan> loans_;
  std::vector<SegmentId> retired_;
  std::vector<RowRecord> records_;  // Kept for its capacity.
};

}  // namespace ff
