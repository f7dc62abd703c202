#include "server/region_marks.h"

namespace ff {
namespace {

// All but the first few images lie on huge pages, or a write would wait for a fault at each block.
constexpr std::size_t kFirstBytes = std::size_t{256} << 10;
constexpr std::size_t kLaterBytes = std::size_t{32} << 20;

}  // namespace

RegionMarks::Image* RegionMarks::Mark::add_image(std::uint32_t block, Bytes data, std::uint32_t crc,
                                                 bool is_doubtful) try {
  if (unused.size() < data.size()) {
    unused = memory.emplace_back(memory.empty() ? kFirstBytes : kLaterBytes).bytes();
    memory.back().advise(MADV_HUGEPAGE);
  }
  const std::span place = std::exchange(unused, unused.subspan(data.size())).first(data.size());
  std::ranges::copy(data, place.begin());
  return &(images[block] = {place, crc, is_doubtful});
} catch (const Error&) {
  has_missed_one = true;
  return nullptr;
}

void RegionMarks::before_change(ShardId shard, BlockKey key, const Block& block,
                                const FramePool& frames, std::uint64_t room) {
  for (auto entry = marks_.lower_bound({key.region, 0});
       entry != marks_.end() && entry->first.first == key.region; ++entry) {
    Mark& mark = entry->second;
    if (!std::ranges::binary_search(mark.shards, shard)) continue;
    ++mark.changes;
    if (!mark.keeps_images || key.block < mark.copied_below || mark.images.contains(key.block)) {
      continue;
    }
    // An image stands for a block of the copy, which would find no room either.
    if (mark.images.size() >= room) {
      mark.has_missed_one = true;
      continue;
    }
    mark.add_image(key.block, block.written() ? frames.at(block.frame) : Bytes{}, block.crc,
                   block.doubtful);
  }
}

}  // namespace ff
