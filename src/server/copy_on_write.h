// Keeps a marked region's blocks as they were, by copying each sector before its first change.
//
// Each block that is kept stands for one of the copy, so all marks together keep no more than the
// store has room for. If they would, the tenant that keeps the most loses its largest cut.
#pragma once

#include <absl/container/flat_hash_map.h>

#include <map>

#include "server/block.h"

namespace ff {

class CopyOnWrite {
 public:
  struct Image {
    std::vector<std::byte> data;  // Empty if the block had not been written.
    std::uint32_t crc = 0;
    bool was_doubtful = false;
  };
  struct Sector {
    const Sector* earlier = nullptr;  // Of the same block.
    std::size_t offset = 0;
    std::array<std::byte, kSectorBytes> bytes{};
  };
  // What makes a block's image from its present bytes. For a row it is a sixteenth of the memory,
  // which the write must wait for the kernel to provide.
  struct Undo {
    const Sector* last = nullptr;
    SectorSums::Sectors kept = 0;
    std::uint32_t crc = 0;
    bool was_doubtful = false;
  };
  struct Mark {
    std::vector<ShardId> shards;  // Sorted. It leaves out those that the server only backs.
    std::uint64_t changes = 0;
    TenantId tenant = 0;
    bool has_copy = false;  // Which its tenant's quota has been charged for.
    bool keeps_images = false;
    bool has_missed_one = false;  // For want of room.
    std::uint64_t copied_below = 0;
    absl::flat_hash_map<std::uint32_t, Image> images;
    absl::flat_hash_map<std::uint32_t, Undo> undos;  // Of blocks that have no image.
    std::vector<std::byte> debts;  // What was owed to the region: see server/debts.h.
    std::vector<MemoryMap> memory;
    std::span<std::byte> unused;

    [[nodiscard]] std::uint64_t kept_blocks() const { return images.size() + undos.size(); }
    void keep(Undo& undo, Bytes present, SectorSums::Sectors sectors);
    // Turns the block's Undo, if it has one, into its image.
    void undo(std::uint32_t block, Bytes present);
    Image* add_image(std::uint32_t block, Bytes data, std::uint32_t crc, bool is_doubtful);
  };

  // Makes the mark if there is none. The reference lasts until it is erased.
  Mark& at(RegionId region, CutId cut) { return marks_[{region, cut}]; }
  void erase(RegionId region, CutId cut) { marks_.erase({region, cut}); }
  [[nodiscard]] bool empty() const { return marks_.empty(); }
  [[nodiscard]] bool has(RegionId region) const {
    return marks_.lower_bound({region, 0}) != marks_.lower_bound({region + 1, 0});
  }

  void before_change(ShardId shard, BlockKey key, const Block& block, Bytes present,
                     SectorSums::Sectors touched, std::uint64_t room);
  // Gives cuts up until the rest fit in so many blocks.
  void fit(std::uint64_t room);

 private:
  void give_up(CutId cut);

  std::uint64_t most_weight_ = 0;  // That the marks can have reached since they were last weighed.
  std::map<std::pair<RegionId, CutId>, Mark> marks_;
};

}  // namespace ff
