#include "cache/block_cache.h"

#include "base/block_copy.h"
#include "base/expect.h"
#include "base/invariant.h"

namespace ff {

BlockCache::BlockCache(const CacheLayout& layout, std::byte* memory,
                       std::unique_ptr<Eviction> eviction)
    : layout_(layout),
      reader_(layout, memory),
      memory_(memory),
      index_(reinterpret_cast<IndexCell*>(memory + layout.index_offset())),
      entries_(reinterpret_cast<CacheEntry*>(memory + layout.entries_offset())),
      flags_(reinterpret_cast<CacheFlags*>(memory + layout.flag_offset())),
      eviction_(std::move(eviction)) {
  holders_.reserve(layout.capacity());
  pages_.reserve(layout.capacity());
  frames_.reserve(layout.entries());
  lent_frames_.reserve(layout.capacity());
}

EntryId BlockCache::reserve(BlockKey key) {
  FF_ASSERT(reader_.find(key) == kNoEntry);
  FF_ASSERT(frames_.size() - free_entries_.size() < layout_.entries());
  if (free_entries_.size() == frames_.size())
    flags_->has_any.store(true, std::memory_order_relaxed);
  if (free_entries_.empty()) {
    free_entries_.push_back(static_cast<EntryId>(frames_.size()));
    frames_.emplace_back();
  }
  const EntryId id = free_entries_.back();
  free_entries_.pop_back();
  entries_[id].page.store(kNoPage, std::memory_order_relaxed);
  entries_[id].key.store(key.bits(), std::memory_order_relaxed);

  const std::size_t mask = layout_.cells() - 1;
  const std::uint64_t tag = CacheReader::hash(key);
  std::size_t at = tag & mask;
  while (index_[at].load(std::memory_order_relaxed) != 0) at = (at + 1) & mask;
  index_[at].store(tag << 32 | (id + 1), std::memory_order_release);
  return id;
}

std::span<const EntryId> BlockCache::make_room(Origin incoming,
                                               const std::function<bool(EntryId)>& wanted) {
  if (!free_frames_.empty()) return {};
  if (untouched_ != untouched_end_) {
    add_frame(untouched_++);
    return {};
  }
  // Erasing a victim is a chain of three cache misses. Those of several victims can overlap.
  const std::size_t batch = std::clamp<std::size_t>(layout_.capacity() / 256, 1, 8);
  victims_.resize(incoming == Origin::kPrefetch ? batch : 1);
  const auto is_wanted = [&](Frame frame) { return wanted(holders_[frame]); };
  for (EntryId& victim : victims_) {
    victim = holders_[wanted ? eviction_->evict_sparing(incoming, is_wanted)
                             : eviction_->evict(incoming)];
    FF_ASSERT(victim != kNoEntry);
    expect_write(&entries_[victim]);
  }
  for (const EntryId victim : victims_) reader_.expect(key(victim));
  for (const EntryId victim : victims_) release(victim);
  return victims_;
}

void BlockCache::fill(EntryId id, Content content, Lessors lessors, Origin origin) {
  FF_ASSERT(!is_filled(id) && !free_frames_.empty() && holders_[free_frames_.back()] == kNoEntry);
  const Frame frame = free_frames_.back();
  free_frames_.pop_back();
  if (content.spare != nullptr) {
    std::swap(pages_[frame], *content.spare);
  } else {
    copy_for_other_core(memory_ + pages_[frame] * layout_.block_bytes(), content.data);
  }
  frames_[id] = frame;
  holders_[frame] = id;
  eviction_->admit(frame, key(id), origin);
  entries_[id].lessors.store(std::bit_cast<std::uint32_t>(lessors), std::memory_order_relaxed);
  entries_[id].page.store(pages_[frame], std::memory_order_release);
}

Page BlockCache::lend_page() {
  FF_ASSERT(!free_frames_.empty());
  lent_frames_.push_back(free_frames_.back());
  free_frames_.pop_back();
  return pages_[lent_frames_.back()];
}

void BlockCache::lend_untouched(std::size_t count) {
  FF_ASSERT(count <= untouched_end_ - untouched_);
  untouched_end_ -= count;
  lent_untouched_ += count;
}

void BlockCache::add_frame(Page page) {
  free_frames_.push_back(static_cast<Frame>(holders_.size()));
  pages_.push_back(page);
  holders_.push_back(kNoEntry);
}

void BlockCache::take_back(Page page) {
  FF_ASSERT(lent_pages() != 0);
  if (lent_frames_.empty()) {
    --lent_untouched_;
    return add_frame(page);
  }
  free_frames_.push_back(lent_frames_.back());
  lent_frames_.pop_back();
  pages_[free_frames_.back()] = page;
}

void BlockCache::erase(EntryId id) {
  if (is_filled(id)) eviction_->remove(frames_[id]);
  release(id);
}

void BlockCache::release(EntryId id) {
  CacheEntry& entry = entries_[id];
  if (is_filled(id)) {
    FF_ASSERT(holders_[frames_[id]] == id);
    holders_[frames_[id]] = kNoEntry;
    free_frames_.push_back(frames_[id]);
    entry.page.store(kNoPage, std::memory_order_relaxed);
  }
  // A reader that sees the new generation sees no page. One that sees the page or the entry used
  // again sees the new generation.
  entry.generation.store(entry.generation.load(std::memory_order_relaxed) + 1,
                         std::memory_order_release);
  std::atomic_thread_fence(std::memory_order_release);
  unindex(id);
  free_entries_.push_back(id);
  if (free_entries_.size() == frames_.size())
    flags_->has_any.store(false, std::memory_order_relaxed);
}

// Closes the gap by moving later cells back, so that the index needs no tombstones.
void BlockCache::unindex(EntryId id) {
  const std::size_t mask = layout_.cells() - 1;
  const auto cell_at = [&](std::size_t at) { return index_[at].load(std::memory_order_relaxed); };
  std::size_t gap = CacheReader::hash(key(id)) & mask;
  while (static_cast<EntryId>(cell_at(gap)) != id + 1) gap = (gap + 1) & mask;
  for (std::size_t at = (gap + 1) & mask; cell_at(at) != 0; at = (at + 1) & mask) {
    const std::size_t home = cell_at(at) >> 32 & mask;
    if (((at - home) & mask) >= ((at - gap) & mask)) {
      index_[gap].store(cell_at(at), std::memory_order_release);
      gap = at;
    }
  }
  index_[gap].store(0, std::memory_order_release);
}

}  // namespace ff
