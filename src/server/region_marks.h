// Keeps a marked region's blocks as they were, by copying each before its first change.
#pragma once

#include <absl/container/flat_hash_map.h>

#include <map>

#include "server/block.h"

namespace ff {

class RegionMarks {
 public:
  struct Image {
    std::vector<std::byte> data;  // Empty if the block had not been written.
    std::uint32_t crc = 0;
    bool was_doubtful = false;
  };
  struct Mark {
    std::vector<ShardId> shards;  // Sorted. It leaves out those that the server only backs.
    std::uint64_t changes = 0;
    bool keeps_images = false;
    bool has_missed_one = false;  // For want of room.
    std::uint64_t copied_below = 0;
    absl::flat_hash_map<std::uint32_t, Image> images;
  };

  // Makes the mark if there is none. The reference lasts until it is erased.
  Mark& at(RegionId region, CutId cut) { return marks_[{region, cut}]; }
  void erase(RegionId region, CutId cut) { marks_.erase({region, cut}); }
  [[nodiscard]] bool empty() const { return marks_.empty(); }

  void before_change(ShardId shard, BlockKey key, const Block& block, const FramePool& frames,
                     std::uint64_t room) {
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
      const Bytes data = block.written() ? frames.at(block.frame) : Bytes{};
      mark.images[key.block] = {{data.begin(), data.end()}, block.crc, block.doubtful};
    }
  }

 private:
  std::map<std::pair<RegionId, CutId>, Mark> marks_;
};

}  // namespace ff
