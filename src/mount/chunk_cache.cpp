#include "mount/chunk_cache.h"

#include <algorithm>
#include <cmath>

namespace ff::mount {
namespace {

// Many threads each read several extents at once.
constexpr std::uint64_t kLeastExtentsInCache = 64;
constexpr std::uint64_t kLeastLongExtentBytes = 64 << 10;
constexpr std::uint64_t kMostExtentBytes = 1 << 20;
// A longer period keeps more of repeated scans, and is slower to notice that others have begun.
constexpr std::uint64_t kCachesInPeriod = 8;
// This part of the room is for extents that may have yet to be read, as after a program's advice.
constexpr std::uint64_t kRecentShare = 3;
// A shorter extent has no sentinel, so only its misses count. They cost a round trip for few bytes,
// so it ranks as if it had eight times as many.
constexpr std::uint64_t kLeastPagesForSentinel = 4;
constexpr double kBonusWithoutSentinel = 3;
// The uses of files that have no pages are forgotten once so many extents are known: 28 MiB.
constexpr std::size_t kLeastKnownExtents = 1 << 18;

}  // namespace

ChunkCache::ChunkCache(std::uint64_t local_bytes, std::uint64_t page_bytes)
    : page_bytes_(page_bytes),
      most_extent_pages_(
          std::clamp(local_bytes / kLeastExtentsInCache, kLeastLongExtentBytes, kMostExtentBytes) /
          page_bytes),
      period_bytes_(local_bytes * kCachesInPeriod) {}

void ChunkCache::add_file(FileId id, std::uint64_t size_bytes,
                          std::span<const std::uint64_t> cuts) {
  auto file = std::make_shared<File>(File{id, size_bytes});
  std::uint64_t first = 0;
  const auto cut_at = [&](std::uint64_t offset) {
    const std::uint64_t last = offset / page_bytes_;
    while (first < last) {
      const std::uint64_t parts = (last - first + most_extent_pages_ - 1) / most_extent_pages_;
      const std::uint64_t next = first + (last - first) / parts;
      file->extents.push_back({file.get(), std::exchange(first, next), next + 1});
    }
  };
  for (const std::uint64_t offset : cuts) cut_at(offset);
  const bool has_footer_in_last_page = first == (size_bytes - 1) / page_bytes_;
  cut_at(size_bytes - 1);
  if (has_footer_in_last_page) file->extents.push_back({file.get(), first, first + 1});

  const std::scoped_lock lock(mutex_);
  if (extents_ > std::max(kLeastKnownExtents, 2 * extents_after_forgetting_)) forget_absent_files();
  if (files_.try_emplace(id, file).second) extents_ += file->extents.size();
}

void ChunkCache::forget_absent_files() {
  const auto is_absent = [](const Extent& each) { return each.state == State::kAbsent; };
  std::erase_if(files_, [&](const auto& each) {
    const bool goes = std::ranges::all_of(each.second->extents, is_absent);
    if (goes) extents_ -= each.second->extents.size();
    return goes;
  });
  extents_after_forgetting_ = extents_;
}

void ChunkCache::remove_file(FileId id) {
  const std::scoped_lock lock(mutex_);
  const auto found = files_.extract(id);
  if (!found) return;
  for (Extent& extent : found.mapped()->extents) evict(extent);
  extents_ -= found.mapped()->extents.size();
}

std::optional<ChunkCache::Fill> ChunkCache::begin_fill(Range asked, std::uint64_t least_bytes) {
  const std::scoped_lock lock(mutex_);
  const auto found = files_.find(asked.file);
  if (found == files_.end()) return std::nullopt;
  Fill fill{.range = asked, .file = found->second};
  std::vector<Extent>& extents = fill.file->extents;
  const std::uint64_t first = asked.begin / page_bytes_;
  const std::uint64_t last = (asked.end - 1) / page_bytes_;
  const auto extents_up_to = [&](std::uint64_t page) -> std::size_t {
    return std::ranges::upper_bound(extents, page, {}, &Extent::first_page) - extents.begin();
  };
  fill.first_extent = extents_up_to(first) - 1;
  if (first == last) {
    plan_miss(fill, first, least_bytes);
  } else {  // It is a program's advice, and the kernel asks for any more of that by itself.
    fill.end_extent = extents_up_to(last - 1);
    for (std::size_t at = fill.first_extent; at < fill.end_extent; ++at)
      use(extents[at], std::max(first, extents[at].first_page));
  }
  for (std::size_t at = fill.first_extent; at < fill.end_extent; ++at) ++extents[at].fills;
  fill.range.end = std::min(fill.range.end, fill.file->size_bytes);
  return fill;
}

// A push waits for any page that the kernel is asking for. Fills only go forward from their own
// page, so no two wait for each other.
void ChunkCache::plan_miss(Fill& fill, std::uint64_t page, std::uint64_t least_bytes) {
  std::vector<Extent>& extents = fill.file->extents;
  Extent& extent = extents[fill.first_extent];
  fill.end_extent = fill.first_extent + 1;
  std::uint64_t end_page = extent.end_page;
  if (extent.state == State::kWatched && page == extent.sentinel_page())
    fill.copy = extent.sentinel;
  if (extent.fills != 0 || !fill.copy.empty()) {
    end_page = page + 1;
  } else if (extent.state != State::kAbsent && page < extent.first_held_page) {
    end_page = extent.first_held_page;
  }
  use(extent, page);
  while (end_page == extents[fill.end_extent - 1].end_page && fill.end_extent < extents.size() &&
         extents[fill.end_extent].state == State::kAbsent &&
         (end_page - page) * page_bytes_ <
             std::min(least_bytes, most_extent_pages_ * page_bytes_)) {
    Extent& next = extents[fill.end_extent++];
    use(next, next.first_page);
    end_page = next.end_page;
  }
  const bool ends_in_held_page = fill.end_extent < extents.size() &&
                                 extents[fill.end_extent].state != State::kAbsent &&
                                 extents[fill.end_extent].first_held_page + 1 == end_page;
  fill.range.end = std::max(page + 1, end_page - (ends_in_held_page ? 1 : 0)) * page_bytes_;
}

void ChunkCache::end_fill(const Fill& fill, Bytes bytes) {
  const std::scoped_lock lock(mutex_);
  for (std::size_t at = fill.first_extent; at < fill.end_extent; ++at) {
    Extent& extent = fill.file->extents[at];
    --extent.fills;
    const std::uint64_t begin = extent.sentinel_page() * page_bytes_;
    const bool wants_one = extent.state == State::kRecent && extent.sentinel.empty() &&
                           extent.end_page - extent.first_page >= kLeastPagesForSentinel;
    const bool has_it =
        fill.range.begin <= begin && begin + page_bytes_ <= fill.range.begin + bytes.size();
    if (!wants_one || !has_it) continue;
    const Bytes page = bytes.subspan(begin - fill.range.begin, page_bytes_);
    extent.sentinel.assign(page.begin(), page.end());
    recent_bytes_ += page_bytes_;
    held_bytes_ += page_bytes_;
  }
}

// Misses that come while it is recent belong to the same use.
void ChunkCache::use(Extent& extent, std::uint64_t first_page) {
  const State before = extent.state;
  if (before != State::kAbsent) first_page = std::min(first_page, extent.first_held_page);
  unlist(extent);
  extent.state = State::kRecent;
  extent.first_held_page = first_page;
  extent.among_recent = recent_.insert(recent_.end(), &extent);
  recent_bytes_ += bytes_of(extent);
  held_bytes_ += bytes_of(extent);
  if (before == State::kRecent) return;
  const std::uint64_t period = used_bytes_ / period_bytes_;
  const auto weight = static_cast<double>(period);
  extent.uses = weight + std::log2(1 + std::exp2(extent.uses - weight));
  used_bytes_ += bytes_of(extent);
}

void ChunkCache::watch(Extent& extent) {
  unlist(extent);
  extent.state = State::kWatched;
  const bool is_short = extent.end_page - extent.first_held_page < kLeastPagesForSentinel;
  extent.rank = {extent.uses + (is_short ? kBonusWithoutSentinel : 0), -++watchings_};
  watched_.emplace(extent.rank, &extent);
  held_bytes_ += bytes_of(extent);
}

void ChunkCache::evict(Extent& extent) {
  unlist(extent);
  extent.sentinel = std::vector<std::byte>();
}

void ChunkCache::unlist(Extent& extent) {
  if (extent.state == State::kAbsent) return;
  held_bytes_ -= bytes_of(extent);
  if (std::exchange(extent.state, State::kAbsent) == State::kWatched) {
    watched_.erase(extent.rank);
  } else {
    recent_.erase(extent.among_recent);
    recent_bytes_ -= bytes_of(extent);
  }
}

std::uint64_t ChunkCache::bytes_of(const Extent& extent) const {
  return (extent.end_page - extent.first_held_page) * page_bytes_ + extent.sentinel.size();
}

ChunkCache::Range ChunkCache::pages_to_drop(const Extent& extent) const {
  const std::vector<Extent>& all = extent.file->extents;
  const std::size_t at = &extent - all.data();
  const bool keeps_first = at > 0 && all[at - 1].state != State::kAbsent;
  const bool keeps_last = at + 1 < all.size() && all[at + 1].state != State::kAbsent &&
                          all[at + 1].first_held_page == all[at + 1].first_page;
  return {extent.file->id, (extent.first_page + (keeps_first ? 1 : 0)) * page_bytes_,
          (extent.end_page - (keeps_last ? 1 : 0)) * page_bytes_};
}

std::vector<ChunkCache::Range> ChunkCache::shrink_to(std::uint64_t most_bytes) {
  std::vector<Range> drops;
  if (held_bytes_ <= most_bytes) return drops;
  const std::scoped_lock lock(mutex_);
  std::vector<Extent*> newly_watched;
  for (auto next = recent_.begin();
       next != recent_.end() && recent_bytes_ > most_bytes / kRecentShare;) {
    if (Extent& extent = **next++; extent.fills == 0) watch(*newly_watched.emplace_back(&extent));
  }
  while (held_bytes_ > most_bytes && !watched_.empty()) {
    Extent& victim = *watched_.begin()->second;
    evict(victim);
    if (const Range pages = pages_to_drop(victim); pages.begin < pages.end) drops.push_back(pages);
  }
  for (const Extent* extent : newly_watched) {
    if (extent->sentinel.empty()) continue;
    const std::uint64_t begin = extent->sentinel_page() * page_bytes_;
    drops.push_back({extent->file->id, begin, begin + page_bytes_});
  }
  return drops;
}

}  // namespace ff::mount
