#include "protocol/patches.h"

namespace ff {

bool BlockPatches::is_intact(RegionId region, PatchOp op, std::size_t block_bytes) const {
  for (Bytes rest = patches; !rest.empty();) {
    if (rest.size() < sizeof(PatchHead)) return false;
    const auto [offset, length, crc] = read_head<PatchHead>(rest);
    rest = rest.subspan(sizeof(PatchHead));
    const std::size_t end =
        offset + (op == PatchOp::kStep ? 1 : length);  // The terms give a row's.
    if (length > rest.size() || end > block_bytes || (length & (element_bytes(op) - 1)) != 0 ||
        patch_checksum({region, head.block}, op, offset, rest.first(length)) != crc) {
      return false;
    }
    rest = rest.subspan(length);
  }
  return true;
}

std::size_t put_heads(std::span<std::byte> write, std::span<const BlockHead> heads) {
  PatchReader reader(write, heads);
  std::size_t blocks = 0;
  for (std::size_t at = 0; const auto block = reader.next(); ++blocks) {
    std::memcpy(&write[at], &block->head, sizeof(BlockHead));
    at += sizeof(BlockHead) + block->head.bytes;
  }
  return reader.has_read_all() ? blocks : 0;
}

void append_patch(std::vector<std::byte>& write, std::uint32_t block, std::size_t offset,
                  Bytes bytes, std::uint32_t crc) {
  const auto length = static_cast<std::uint16_t>(bytes.size());
  append_head(write, BlockHead{.block = block,
                               .bytes = static_cast<std::uint16_t>(sizeof(PatchHead) + length)});
  append_head(write, PatchHead{static_cast<std::uint16_t>(offset), length, crc});
  write.insert(write.end(), bytes.begin(), bytes.end());
}

std::size_t unshortened_bytes(Bytes write, std::size_t block_bytes) {
  std::size_t bytes = write.size();
  for (PatchReader reader(block_bytes == kBlockBytes ? Bytes{} : write);
       const auto block = reader.next();) {
    if (block->replaces_block(PatchOp::kSet, block_bytes)) bytes += kBlockBytes - block_bytes;
  }
  return bytes;
}

}  // namespace ff
