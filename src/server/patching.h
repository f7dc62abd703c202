// What patches do to a block's bytes and to its checksum.
#pragma once

#include "protocol/patches.h"

namespace ff {

// Applies intact patches, and returns the block's new checksum. That follows from the old one and
// from what has changed, and never from the rest of the block: so a damaged block stays damaged,
// by the same bits, until it is replaced. With kStep they are those that a step has made.
std::uint32_t apply_patches(BlockKey key, const BlockPatches& patches, PatchOp op,
                            std::span<std::byte> block, std::uint32_t crc);

// A row's state is often one number, which is not worth a call.
inline void copy_patch(std::byte* to, Bytes bytes) {
  if (bytes.size() == sizeof(float)) {
    std::memcpy(to, bytes.data(), sizeof(float));
  } else {
    std::memcpy(to, bytes.data(), bytes.size());
  }
}

// The patches that a step makes have no checksums of their own. The first has this in its place.
inline std::uint32_t outcome_check(BlockKey key, std::uint32_t old_crc, std::uint32_t new_crc) {
  return checksum_seed(key) ^ old_crc ^ new_crc;
}

// Of one block's patches. Empty unless they fill their bytes exactly.
inline std::optional<std::size_t> count_patches(Bytes patches) {
  std::size_t count = 0;
  std::size_t at = 0;
  for (; at + sizeof(PatchHead) <= patches.size(); ++count) {
    at += sizeof(PatchHead) + read_head<PatchHead>(patches.subspan(at)).length;
  }
  return at == patches.size() ? std::optional(count) : std::nullopt;
}

// Whether intact patches set every one of the block's first `bytes`.
bool sets_all(const BlockPatches& patches, PatchOp op, std::size_t bytes);
// One patch, in `buffer`, that replaces the block with what these would make of zeros.
BlockPatches as_whole_block(BlockKey key, const BlockPatches& patches, std::size_t block_bytes,
                            std::vector<std::byte>& buffer);

}  // namespace ff
