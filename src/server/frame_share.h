// A patch that gives a snapshot's block the frame of the block that it copies. Neither changes that
// frame again: the next write of either takes a new one. So a snapshot moves no bytes, in memory or
// to the backup, which shares its own copy of the source or else asks for the block whole.
#pragma once

#include "protocol/replication_messages.h"
#include "server/frame_pool.h"

namespace ff {

struct FrameShare {
  // It lies outside every block, so from a program such a patch is refused as any other would be.
  static constexpr std::uint16_t kOffset = 0xffff;

  std::uint64_t sequence = 0;  // These three are of the source's block.
  Epoch epoch = 0;
  std::uint32_t crc = 0;
  RegionId source = 0;
  FramePool::Id frame = 0;  // Only the primary, which holds it, may use this.

  // The writer's checksum moves to the new key, so that no damage on the way can get a sound one.
  [[nodiscard]] std::uint32_t checksum_at(BlockKey key, std::size_t block_bytes) const {
    const std::uint32_t seeds = checksum_seed({source, key.block}) ^ checksum_seed(key);
    return crc ^ shift_checksum(seeds, block_bytes);
  }

  // Empty unless the patches are one intact share.
  static std::optional<FrameShare> in(RegionId region, const BlockPatches& patches) {
    const auto [offset, length, crc] = read_head<PatchHead>(patches.patches);
    const Bytes bytes = patches.patches.subspan(sizeof(PatchHead));
    if (offset != kOffset || bytes.size() != sizeof(FrameShare) ||
        crc != patch_checksum({region, patches.head.block}, PatchOp::kSet, kOffset, bytes)) {
      return std::nullopt;
    }
    return read_head<FrameShare>(bytes);
  }
};

}  // namespace ff
