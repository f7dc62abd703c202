// What patches do to a block's bytes and to its checksum.
#pragma once

#include "protocol/patches.h"

namespace ff {

// Applies intact patches, and returns the block's new checksum. That follows from the old one and
// from what has changed, and never from the rest of the block: so a damaged block stays damaged,
// by the same bits, until it is replaced.
std::uint32_t apply_patches(BlockKey key, const BlockPatches& patches, PatchOp op,
                            std::span<std::byte> block, std::uint32_t crc);

// Whether intact patches set every one of the block's first `bytes`.
bool sets_all(const BlockPatches& patches, PatchOp op, std::size_t bytes);
// One patch, in `buffer`, that replaces the block with what these would make of zeros.
BlockPatches as_whole_block(BlockKey key, const BlockPatches& patches, std::size_t block_bytes,
                            std::vector<std::byte>& buffer);

}  // namespace ff
