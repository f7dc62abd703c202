// What a program had to do on the last release without rows, whose library has neither of these calls.
#include <algorithm>
#include <cstring>
#include <vector>

// As that release's table.hint does.
static ff_status ff_hint_ranges(ff_region* region, const uint64_t* offsets, size_t count,
                                size_t length) {
  thread_local std::vector<uint64_t> blocks;
  blocks.clear();
  for (size_t i = 0; i < count; ++i) {
    const uint64_t last = (offsets[i] + length - 1) / FF_BLOCK_SIZE;
    for (uint64_t block = offsets[i] / FF_BLOCK_SIZE; block <= last; ++block) {
      if (blocks.empty() || blocks.back() != block) blocks.push_back(block);
    }
  }
  return ff_hint(region, blocks.data(), blocks.size());
}

// Rewrites each block once, in one batch. That is right only while the table has one writer.
static ff_status ff_scatter(ff_region* region, const uint64_t* offsets, size_t count, size_t length,
                            const void* data) {
  thread_local std::vector<uint64_t> blocks;
  thread_local std::vector<char> bytes;
  blocks.clear();
  for (size_t i = 0; i < count; ++i) blocks.push_back(offsets[i] / FF_BLOCK_SIZE);
  std::ranges::sort(blocks);
  blocks.erase(std::ranges::unique(blocks).begin(), blocks.end());
  bytes.resize(std::max(bytes.size(), blocks.size() * FF_BLOCK_SIZE));
  const ff_status status = ff_read_batch(region, blocks.data(), blocks.size(), bytes.data());
  if (status != FF_OK) return status;
  for (size_t i = 0; i < count; ++i) {
    const size_t place = std::ranges::lower_bound(blocks, offsets[i] / FF_BLOCK_SIZE) - blocks.begin();
    std::memcpy(&bytes[place * FF_BLOCK_SIZE + offsets[i] % FF_BLOCK_SIZE],
                static_cast<const char*>(data) + i * length, length);
  }
  return ff_write_batch(region, blocks.data(), blocks.size(), bytes.data());
}
