// Keeps a marked region's blocks as they were, by copying each before its first change.
#pragma once

#include <absl/container/flat_hash_map.h>

#include <map>

#include "server/block.h"

namespace ff {

class RegionMarks {
 public:
  struct Image {
    std::span<std::byte> data;  // Empty if the block had not been written.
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
    std::vector<std::byte> debts;  // What was owed to the region: see server/debts.h.
    std::vector<MemoryMap> memory;
    std::span<std::byte> unused;

    // Copies the bytes. Null if there is no memory for them.
    Image* add_image(std::uint32_t block, Bytes data, std::uint32_t crc, bool is_doubtful);
  };

  // Makes the mark if there is none. The reference lasts until it is erased.
  Mark& at(RegionId region, CutId cut) { return marks_[{region, cut}]; }
  void erase(RegionId region, CutId cut) { marks_.erase({region, cut}); }
  [[nodiscard]] bool empty() const { return marks_.empty(); }

  void before_change(ShardId shard, BlockKey key, const Block& block, const FramePool& frames,
                     std::uint64_t room);

 private:
  std::map<std::pair<RegionId, CutId>, Mark> marks_;
};

}  // namespace ff
