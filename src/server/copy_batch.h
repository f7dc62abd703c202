// One write that a primary makes for a snapshot or a restore, while it is being packed.
#pragma once

#include "server/replica.h"

namespace ff {

struct CopyBatch {
  CopyBatch() = default;
  explicit CopyBatch(const RegionCopy& copy);

  // For one more block, in the write and in the time that packing may hold the lock.
  [[nodiscard]] bool has_room() const;
  // `crc` is the one that the bytes have in the source.
  void add_copy(RegionId source, const BlockHead& head, Bytes data, std::uint32_t crc);
  // The source's block is sound and settled. If it can, the target shares its frame.
  void add_block(Replica& replica, RegionId source, const BlockHead& head, Block& block,
                 bool may_share);

  RegionId target = 0;
  RegionShape shape;
  std::vector<Stepping> stepping;  // As in Write.
  std::vector<std::byte> patches;
  std::vector<BlockStore::FrameHold> holds;  // Of the frames that they share.
  std::size_t compared_blocks = 0;
};

}  // namespace ff
