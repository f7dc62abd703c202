// The reads of one batch. Hits are copied at once, and misses overlap. The predictor hears of
// consecutive blocks in one event.
#pragma once

#include "client/pending_reads.h"
#include "client/window.h"

namespace ff {

class BlockReads {
 public:
  BlockReads(Cursor& cursor, const std::shared_ptr<RegionHandle>& region, Nanos deadline = kNever)
      : cursor_(cursor), region_(region), deadline_(std::min(deadline, cursor.call_deadline())) {}
  ~BlockReads() {
    if (misses_ != nullptr) cursor_.pending_reads().end(*misses_);
  }
  BlockReads(const BlockReads&) = delete;
  BlockReads& operator=(const BlockReads&) = delete;

  // For a caller with a cache of its own. What misses is not offered to the job's.
  void pass_cache_by() { offers_ = false; }
  void add(std::uint64_t block, std::size_t offset, std::size_t size, std::byte* out);
  // Waits for all that were added. More may follow.
  void finish();

 private:
  void start_added(bool are_last);
  void miss(const CacheReader::Place& place, std::byte* out);

  Cursor& cursor_;
  const std::shared_ptr<RegionHandle>& region_;
  Nanos deadline_;
  // Lookups are faster several at a time.
  std::array<CacheReader::Place, kExtentBlocks> places_;
  std::array<std::byte*, kExtentBlocks> outs_;
  std::size_t count_ = 0;
  bool is_long_ = false;
  bool offers_ = true;
  PendingRead* misses_ = nullptr;
};

}  // namespace ff
