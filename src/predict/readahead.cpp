// Linux 6.12's file readahead, with a region as the file: windows of 4 to 32 blocks, the next
// fetched when a marked block is read.
#include "predict/readahead.h"

#include <algorithm>

namespace ff {
namespace {

constexpr std::uint32_t kFirstWindow = 4;
constexpr std::uint32_t kMaxWindow = 32;

std::uint32_t grown(std::uint32_t size) { return std::min(2 * size, kMaxWindow); }

}  // namespace

void Readahead::observe(const Access& access, const Conditions& /*conditions*/,
                        const Residency& residency, std::vector<BlockKey>& proposals) {
  if (access.write) return;
  // Linux drops a mark with its page. Here marks of evicted blocks linger until this bound.
  if (marks_.size() > max_entries_) marks_.clear();
  if (files_.size() > max_entries_) files_.clear();

  const BlockKey key = access.key;
  File& file = files_[key.region];
  const bool marked = marks_.erase(key) != 0;
  Window window;
  if (access.outcome == Outcome::kMiss) {
    window = after_miss(key, file, residency);
  } else if (marked) {
    window = after_mark(key, file, residency);
  }
  file.last_read = key.block;
  if (window.size == 0) return;

  file.window = window;
  marks_.insert({key.region, window.mark});
  for (std::uint32_t i = 0; i < window.size; ++i) {
    if (window.start + i != key.block) proposals.push_back({key.region, window.start + i});
  }
}

Readahead::Window Readahead::after_miss(BlockKey key, const File& file,
                                        const Residency& residency) {
  if (key.block == 0 || key.block - file.last_read <= 1) {
    return {key.block, kFirstWindow, key.block + 1};
  }
  // A stream that shares the file with others leaves cached blocks behind it.
  std::uint32_t cached = 0;
  while (cached < std::min(key.block, kMaxWindow) &&
         residency.contains({key.region, key.block - cached - 1})) {
    ++cached;
  }
  if (cached <= 1) return {};
  const std::uint32_t size = std::min(cached + 1, kMaxWindow);
  return {key.block, size, key.block + size - 1};
}

Readahead::Window Readahead::after_mark(BlockKey key, const File& file,
                                        const Residency& residency) {
  if (key.block == file.window.mark) {
    const std::uint32_t start = file.window.start + file.window.size;
    return {start, grown(file.window.size), start};
  }
  for (std::uint32_t distance = 1; distance <= kMaxWindow; ++distance) {
    const std::uint32_t start = key.block + distance;
    if (!residency.contains({key.region, start})) return {start, grown(distance + 1), start};
  }
  return {};
}

std::size_t Readahead::memory_bytes() const {
  return sizeof *this + marks_.capacity() * (sizeof(BlockKey) + 1) +
         files_.capacity() * (sizeof(RegionId) + sizeof(File) + 1);
}

}  // namespace ff
