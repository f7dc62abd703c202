// The writing side of a job's cache. One thread at a time.
#pragma once

#include <functional>
#include <vector>

#include "cache/cache_reader.h"

namespace ff {

// A block on its way into a cache.
struct Content {
  Bytes data;
  // Set if the block is in that spare page. The cache then keeps the page, and leaves a free one
  // here.
  Page* spare = nullptr;
};

class BlockCache {
 public:
  // `memory` holds layout.bytes() zeros, and outlives the cache.
  BlockCache(const CacheLayout& layout, std::byte* memory, std::unique_ptr<Eviction> eviction);

  [[nodiscard]] const CacheLayout& layout() const { return layout_; }
  [[nodiscard]] std::byte* memory() const { return memory_; }
  [[nodiscard]] const CacheReader& reader() const { return reader_; }
  [[nodiscard]] std::size_t probation_blocks() const { return eviction_->probation_blocks(); }
  [[nodiscard]] std::size_t most_wanted_blocks() const { return eviction_->most_wanted_blocks(); }

  // Adds an absent key, with no frame. The caller keeps within the layout's number of entries.
  EntryId reserve(BlockKey key);
  void expect(BlockKey key) const { eviction_->expect(key); }
  void mark_due(EntryId id, Nanos due) {
    entries_[id].lessors.store(DueTime::at(due).micros, std::memory_order_relaxed);
    entries_[id].page.store(kPageDue, std::memory_order_release);
  }
  // Frees a frame if none is free. Returns the entries that were erased, until the next call.
  // It tries to keep the prefetched entries that are `wanted`.
  std::span<const EntryId> make_room(Origin incoming,
                                     const std::function<bool(EntryId)>& wanted = {});
  // Needs a free frame.
  void fill(EntryId id, Content content, Lessors lessors, Origin origin);
  void erase(EntryId id);
  // From now on no reader is served, whatever the entries say.
  void end() { flags_->has_ended = true; }
  // The same for one region, until each of its bars has been lifted.
  void bar(RegionId region) {
    new_bars_.push_back(region);
    ++flags_->bars[region % flags_->bars.size()];
  }
  std::vector<RegionId> take_new_bars() { return std::exchange(new_bars_, {}); }
  void lift_bar(RegionId region) { --flags_->bars[region % flags_->bars.size()]; }
  // Takes a free frame out of use, and its page with it, until some page is given back.
  Page lend_page();
  void take_back(Page page);
  [[nodiscard]] std::size_t lent_pages() const { return lent_frames_.size() + lent_untouched_; }
  // Lends the highest of the pages that were never used. The others are used from the lowest up.
  void lend_untouched(std::size_t count);
  // With those that were never used.
  [[nodiscard]] std::size_t free_frames() const {
    return free_frames_.size() + untouched_end_ - untouched_;
  }
  void take_due(std::vector<BlockKey>& keys) { eviction_->take_due(keys); }
  void touch(EntryId id) { eviction_->touch(frames_[id]); }

  [[nodiscard]] bool is_filled(EntryId id) const { return page(id) < kPageDue; }
  [[nodiscard]] BlockKey key(EntryId id) const {
    return BlockKey::from_bits(entries_[id].key.load(std::memory_order_relaxed));
  }
  [[nodiscard]] Lessors lessors(EntryId id) const {
    return std::bit_cast<Lessors>(entries_[id].lessors.load(std::memory_order_relaxed));
  }
  [[nodiscard]] Bytes data(EntryId id) const {
    return {memory_ + page(id) * layout_.block_bytes(), layout_.block_bytes()};
  }
  // The filled entry that holds each frame used so far, or kNoEntry.
  [[nodiscard]] const std::vector<EntryId>& holders() const { return holders_; }

 private:
  [[nodiscard]] Page page(EntryId id) const {
    return entries_[id].page.load(std::memory_order_relaxed);
  }
  void add_frame(Page page);
  void release(EntryId id);
  void unindex(EntryId id);

  CacheLayout layout_;
  CacheReader reader_;
  std::byte* memory_;
  IndexCell* index_;
  CacheEntry* entries_;
  CacheFlags* flags_;
  std::vector<RegionId> new_bars_;
  std::unique_ptr<Eviction> eviction_;
  std::vector<EntryId> holders_;
  std::vector<Page> pages_;    // By frame.
  std::vector<Frame> frames_;  // By entry, while it is filled.
  std::vector<Frame> free_frames_;
  std::vector<Frame> lent_frames_;
  Page untouched_ = 0;
  Page untouched_end_ = static_cast<Page>(layout_.capacity());
  std::size_t lent_untouched_ = 0;  // These have no frames yet.
  std::vector<EntryId> free_entries_;
  std::vector<EntryId> victims_;
};

}  // namespace ff
